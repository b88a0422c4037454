package changelog

import (
	"slices"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Stretch is a promise that a log has each key's changes above Since and up to Until, all of them and in order.
// It has only the keys of Until.
type Stretch struct {
	Since, Until keys.Timeline
	// The changes above PreviousSince have so much of their previous values.
	PreviousSince [change.AllPrevious + 1]uint64
}

// Keys returns those that s has.
func (s Stretch) Keys() keys.Set { return s.Until.Reached(1) }

// Start returns the lowest Since. The stretch must have keys.
func (s Stretch) Start() uint64 { return s.Since.Min(s.Keys()) }

// After returns the part of s with which a reader at progress can go on, if it needs so much of the previous values.
func (s Stretch) After(progress keys.Timeline, previous change.Previous) Stretch {
	reached := progress.Combine(s.Since, func(at, since uint64) uint64 { return ifTrue(at >= max(since, s.PreviousSince[previous]), at) })
	s.Until = reached.Combine(s.Until, func(at, until uint64) uint64 { return ifTrue(at != 0 && until > at, until) })
	s.Since = progress.Only(s.Keys())
	return s
}

// Before returns the part of s that leads up to a log which begins at start. If it can, it goes on to where Level may say that this begins.
func (s Stretch) Before(start keys.Timeline) Stretch {
	lacked := start.Combine(s.Since, func(at, since uint64) uint64 { return ifTrue(since < at, at) })
	s.Until = lacked.Combine(s.Until, func(at, until uint64) uint64 { return ifTrue(at != 0 && until >= at, min(until, at|fineBits)) })
	s.Since = s.Since.Only(s.Keys())
	return s
}

// Above returns s without the changes at or below floor.
func (s Stretch) Above(floor keys.Timeline) Stretch {
	s.Since = s.Since.Join(floor)
	return s.Before(s.Until)
}

func (s Stretch) within(set keys.Set, floor uint64) Stretch {
	s.Until = s.Until.Only(set)
	return s.Above(keys.Timeline{{Range: keys.Everything, TS: floor}})
}

// proves returns the keys for which s has all that wanted has.
func (s Stretch) proves(wanted Stretch) keys.Set {
	for previous, since := range s.PreviousSince {
		if since > wanted.PreviousSince[previous] {
			return nil
		}
	}
	until := s.After(wanted.Since, change.NoPrevious).Until
	return until.Combine(wanted.Until, func(has, wants uint64) uint64 { return ifTrue(has >= wants, has) }).Reached(1)
}

func ifTrue(condition bool, ts uint64) uint64 {
	if condition {
		return ts
	}
	return 0
}

// Proto is undone by StretchFromProto.
func (s Stretch) Proto() *pullerv1.Stretch {
	return &pullerv1.Stretch{Since: s.Since.Proto(), Until: s.Until.Proto(), PreviousSince: s.PreviousSince[:]}
}

// StretchFromProto returns a stretch with no keys for a message that is malformed.
func StretchFromProto(message *pullerv1.Stretch) (s Stretch) {
	s.Since, s.Until = keys.TimelineFromProto(message.GetSince()), keys.TimelineFromProto(message.GetUntil())
	if copy(s.PreviousSince[:], message.GetPreviousSince()) < len(s.PreviousSince) || len(s.Since) == 0 {
		return Stretch{}
	}
	return s
}

// Each shard of a second copy begins at a time of its own. The timestamps that differ only in these bits, about four seconds, may be treated as one.
const fineBits = 1<<30 - 1

// Level shortens a stretch's Since: neighbours that begin at about the same time get the latest of those times.
func Level(since keys.Timeline) (joined keys.Timeline) {
	for _, step := range since {
		if last := len(joined) - 1; last >= 0 && joined[last].End == step.Start && joined[last].TS|fineBits == step.TS|fineBits {
			joined[last].End, joined[last].TS = step.End, max(joined[last].TS, step.TS)
		} else {
			joined = append(joined, step)
		}
	}
	return joined
}

// Given is what a log's appender has given it. All of that is within the first Blocks blocks.
type Given struct {
	Stretches []Stretch
	Blocks    uint64
}

// Stretches returns what can be read of set above from, in the log and in its annexes.
func (l *Log) Stretches(given Given, set keys.Set, from uint64) (stretches []Stretch) {
	add := func(s Stretch, of *Log) {
		floor := max(from, of.FloorOf(set))
		s.Since = Level(slices.DeleteFunc(slices.Clone(s.Since), func(step keys.Step) bool { return step.TS <= floor }))
		if s = s.within(set, floor); len(s.Until) > 0 {
			stretches = append(stretches, s)
		}
	}
	for _, s := range given.Stretches {
		add(s, l)
	}
	for _, a := range l.listAnnexes() {
		if a.whole.Load() {
			add(a.stretch, a.log)
		}
	}
	return stretches
}

// Open returns a cursor that has seen all of wanted once it has passed end, with other changes of its keys among them.
// It fails with ErrTruncated unless the log or one of its annexes is proved to have all that.
func (l *Log) Open(given Given, wanted Stretch) (_ *Cursor, end uint64, _ error) {
	set, source := wanted.Keys(), l
	unproved := set
	for _, s := range given.Stretches {
		unproved = unproved.Subtract(s.within(set, l.FloorOf(set)).proves(wanted))
	}
	end = given.Blocks
	for _, a := range l.listAnnexes() {
		if len(unproved) > 0 && a.whole.Load() && len(set.Subtract(a.stretch.within(set, a.log.FloorOf(set)).proves(wanted))) == 0 {
			source, end, unproved = a.log, a.log.length(), nil
		}
	}
	if len(set) == 0 || len(unproved) > 0 {
		return nil, 0, ErrTruncated
	}
	c := source.NewCursor()
	c.Above = wanted.Start()
	return c, end, c.Add(set, c.Above)
}
