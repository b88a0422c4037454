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
}

// mayHave reports whether a key is followed, and is not known to be another part's.
func (e *epoch) mayHave(part int, key string) bool {
	owed, followed := e.keys[key]
	return followed && (owed.part == part || owed.part == unknownPart)
}

func checkSink(h *record.History, recorded *record.Sink, t *truth, result *Result) {
	s := &sink{Sink: recorded, history: h, truth: t, result: result, failed: map[Promise]bool{}}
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
		return
	}
	for partition := range s.Partitions {
		s.checkPartition(partition)
	}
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
	rescansAll := false
	switch e.Cause {
	case record.Changed:
		before, e.exact = s.lastEpoch().keys, false
	case record.Imported:
		exported := s.epochs[slices.IndexFunc(s.epochs, func(o *epoch) bool { return o.index == e.Restores && !o.unanswered })]
		// If the destination has heard of more than the export has, its rows must come again.
		rescansAll = exported != s.lastEpoch()
		before, e.exact = exported.keys, exported.exact && !rescansAll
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
		}
		owed.whole, owed.part = owed.whole || rescansAll || e.Rescan.Contain(key), s.partOf(e, key)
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
