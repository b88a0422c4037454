package pipeline

import (
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// concealer keeps the keys of withheld rows out of a narrowed stream's events.
type concealer struct {
	out  Output
	seal func([]byte) ([]byte, error)
	// reached is the last checkpoint, and newest the last commit that was sent.
	reached, newest uint64
	untold          []untoldRewind
}

// untoldRewind has a bound that may be the key of a withheld row. It is told in pieces, each just before a change
// that comes again, and bounded by that change's key. All of those have come by a checkpoint at until.
type untoldRewind struct {
	whole, told keys.Range
	ts, until   uint64
}

// concealing takes a stream whose changes have been narrowed.
func concealing(out Output, seal func([]byte) ([]byte, error)) Output {
	c := &concealer{out: out, seal: seal}
	return Output{Changes: c.changes, Event: c.event}
}

func (c *concealer) event(event *fairfeedv1.SubscribeResponse) (err error) {
	switch e := event.Event.(type) {
	case *fairfeedv1.SubscribeResponse_Checkpoint:
		c.reached = e.Checkpoint.ResumeTs
		c.untold = slices.DeleteFunc(c.untold, func(u untoldRewind) bool { return u.until <= c.reached })
		if e.Checkpoint.Position, err = c.seal(e.Checkpoint.Position); err != nil {
			return err
		}
	case *fairfeedv1.SubscribeResponse_Rewind:
		rewound := keys.SetFromProto(e.Rewind.Ranges)
		tables := row.WholeTables(rewound, keys.Set{keys.Everything})
		for _, r := range rewound.Subtract(tables) {
			c.untold = append(c.untold, untoldRewind{whole: r, ts: e.Rewind.Ts, until: c.newest})
		}
		return c.tell(tables, e.Rewind.Ts)
	}
	return c.out.Event(event)
}

func (c *concealer) changes(encoded []byte) error {
	var sent []keys.Range
	for one := range change.All(encoded) {
		if c.newest = max(c.newest, one.CommitTS); len(c.untold) > 0 {
			sent = append(sent, keys.Range{Start: string(one.Key), End: keys.Next(string(one.Key))})
		}
	}
	set := keys.NewSet(sent...)
	for i := range c.untold {
		u := &c.untold[i]
		if !set.Overlaps(u.whole) {
			continue
		}
		before := keys.NewSet(u.told)
		u.told = keys.NewSet(u.told, set.SpanIn(u.whole)).Span()
		if err := c.tell(keys.Set{u.told}.Subtract(before), max(u.ts, c.reached)); err != nil {
			return err
		}
	}
	return c.out.Changes(encoded)
}

func (c *concealer) tell(rewound keys.Set, ts uint64) error {
	if len(rewound) == 0 {
		return nil
	}
	return c.out.Event(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Rewind{Rewind: &fairfeedv1.Rewind{Ranges: rewound.Proto(), Ts: ts}}})
}
