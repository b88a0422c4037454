package verify

import (
	"fmt"
	"slices"

	"github.com/fairfeed/fairfeed/lab/history/record"
)

// sink is what the checks of every destination share.
type sink struct {
	*record.Sink
	history *record.History
	truth   *truth
	result  *Result
	epochs  []*epoch
	failed  map[Promise]bool
	// movedFrom is the destination that it had before this one, if any.
	movedFrom *sink
	// lastRows is what a table had in the end.
	lastRows map[string]record.Row
	// where names the delivery or the read that is being checked.
	where string
}

// epoch is what a sink promises between two calls.
type epoch struct {
	record.Epoch
	index int
	keys  map[string]owedKey
	// exact says that its only snapshot rows are as of StartTS.
	exact bool
	// division is the epoch that made its parts, and series the last one that was more than a rescan.
	division, series *epoch
	// unanswered marks the first try of a change of parts that was retried. Nobody was told which keys it gave each part.
	unanswered bool
	// refills says that it was imported from an outdated export, so that all its rows come again.
	refills bool
	// Since the last seek with a snapshot: mayLack says that it was asked to skip rows or changes,
	// and mayBeAhead that it was sought or moved with none, so that the copy may have more than the stream.
	mayLack, mayBeAhead bool
}

const unknownPart = -1

// owedKey is what a destination is owed for one followed key.
type owedKey struct {
	// part is unknownPart in an unanswered epoch.
	part int
	// since is the timestamp above which each of its changes must come.
	since uint64
	// addedBy is the epoch that added it with a scan, if any. Its row stands for its changes up to the next watermark.
	addedBy *epoch
	// whole says that a copy must have its row, and not just its changes.
	whole bool
	// skipped holds the changes that a seek with no snapshot may have passed over.
	skipped []span
	// elsewhere is the timestamp up to which its row may have gone to an earlier destination instead.
	elsewhere uint64
	// lostThrough ends the changes that a restored folder need not list, since an import has cleared it and sent every row again.
	lostThrough uint64
}

// span is the timestamps above after, up to and including through.
type span struct{ after, through uint64 }

func (o owedKey) wasSkipped(v version) bool {
	return slices.ContainsFunc(o.skipped, func(s span) bool { return s.after < v.ts && v.ts <= s.through })
}

// carriedOver returns what is owed after a seek or a move with no snapshot. That skips or repeats changes, and drops nothing else.
func (o owedKey) carriedOver(e *epoch) owedKey {
	o.skipped = slices.Clone(o.skipped)
	for i := range o.skipped {
		o.skipped[i].through = min(o.skipped[i].through, e.StartTS)
	}
	if e.Cause == record.Moved {
		o.elsewhere = e.StartTS
	} else {
		o.skipped, o.elsewhere = append(o.skipped, span{e.AckedTS, e.StartTS}), min(o.elsewhere, e.StartTS)
	}
	return o
}

// mayHave reports whether a key is followed, and is not known to be another part's.
func (e *epoch) mayHave(part int, key string) bool {
	owed, followed := e.keys[key]
	return followed && (owed.part == part || owed.part == unknownPart)
}

// checkSink is given the subscription's record before this one, if any.
func checkSink(h *record.History, recorded *record.Sink, earlier *sink, t *truth, result *Result) *sink {
	s := &sink{Sink: recorded, history: h, truth: t, result: result, failed: map[Promise]bool{}, movedFrom: earlier}
	if s.Reread && earlier != nil {
		s.movedFrom = earlier.movedFrom
	}
	for i, e := range s.Epochs {
		s.where = fmt.Sprint("epoch ", i)
		s.result.Counts.SinkEpochs++
		if e.Cause == record.Changed && e.Retried && len(e.Parts) != len(s.lastEpoch().Parts) {
			s.addEpoch(&epoch{Epoch: e, index: i, unanswered: true})
			e.Earliest = e.Edition
		}
		s.addEpoch(&epoch{Epoch: e, index: i})
	}
	if s.Destination == record.Postgres {
		s.checkReads()
		return s
	}
	for partition := range s.Partitions {
		s.checkPartition(partition)
	}
	return s
}

// inherited returns the earlier destinations that this one goes on from, the oldest first.
func (s *sink) inherited() []*sink {
	if !s.Epochs[0].NoSnapshot {
		return nil
	}
	return append(s.movedFrom.inherited(), s.movedFrom)
}

func (s *sink) fail(p Promise, format string, args ...any) {
	if !s.failed[p] {
		s.failed[p] = true
		s.result.add(p, fmt.Sprintf("the sink %q since its %s at %s, %s", s.Subscription, s.Epochs[0].Cause, s.Epochs[0].Began, s.where), format, args...)
	}
}

func (s *sink) lastEpoch() *epoch { return s.epochs[len(s.epochs)-1] }

func (s *sink) addEpoch(e *epoch) {
	e.keys, e.exact, e.division, e.series = map[string]owedKey{}, !e.Rolling && !e.Retried && !s.repeatsRescan(e), e, e
	var before map[string]owedKey
	switch {
	case e.NoSnapshot && e.Cause == record.Moved:
		before, e.exact, e.mayLack, e.mayBeAhead = s.movedFrom.lastEpoch().keys, false, true, true
	case e.NoSnapshot:
		before, e.exact, e.mayLack, e.mayBeAhead = s.lastEpoch().keys, false, s.lastEpoch().mayLack || e.StartTS > e.AckedTS, true
	case e.Cause == record.Changed:
		addsUnscanned := e.ChangesOnly && len(e.Parts) == len(s.lastEpoch().Parts) && !s.lastEpoch().unanswered
		before, e.exact, e.mayLack, e.mayBeAhead = s.lastEpoch().keys, false, s.lastEpoch().mayLack || addsUnscanned, s.lastEpoch().mayBeAhead
	case e.Cause == record.Imported, e.Cause == record.Recovered:
		exported := s.epochs[slices.IndexFunc(s.epochs, func(o *epoch) bool { return o.index == e.Restores && !o.unanswered })]
		// If the destination has heard of more than the export has, its rows must come again.
		e.refills = exported != s.lastEpoch()
		if e.Cause == record.Recovered {
			e.refills = e.Edition > e.Earliest // If it should have and did not, the copies show that.
		}
		before, e.exact = exported.keys, exported.exact && !e.refills
		e.mayLack, e.mayBeAhead = exported.mayLack || s.lastEpoch().mayLack, exported.mayBeAhead || s.lastEpoch().mayBeAhead
	}
	if e.Cause == record.Changed && len(e.Parts) == len(s.lastEpoch().Parts) && !s.lastEpoch().unanswered {
		e.division = s.lastEpoch().division
		if len(e.Rescan) > 0 && !e.ChangesOnly {
			e.series = s.lastEpoch().series
		}
	}
	for _, key := range s.truth.keys {
		if !e.Keys.Contain(key) {
			continue
		}
		owed, was := before[key]
		switch {
		case before == nil:
			owed = owedKey{since: e.StartTS, whole: true}
		case !was && e.ChangesOnly:
			owed = owedKey{since: e.ReturnedTS}
		case !was:
			owed = owedKey{addedBy: e, whole: true}
		case e.NoSnapshot:
			owed = owed.carriedOver(e)
		}
		if e.refills || e.Rescan.Contain(key) {
			owed.whole, owed.skipped = true, nil
		}
		owed.part = s.partOf(e, key)
		if e.refills && s.Reread {
			owed.lostThrough = e.ExportedTS[owed.part]
		}
		e.keys[key] = owed
	}
	s.epochs = append(s.epochs, e)
}

func (s *sink) partOf(e *epoch, key string) (part int) {
	if e.unanswered {
		return unknownPart
	}
	owners := 0
	for i, share := range e.Parts {
		if share.Contains(key) {
			part, owners = i, owners+1
		}
	}
	if owners != 1 {
		s.fail(Parts, "%q is in %d parts", key, owners)
	}
	return part
}
