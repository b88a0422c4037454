package merge

import (
	"context"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// beginReplay prepares for the changes of ranges to come again from the piece's progress.
// The consumer sees nothing of that, but for the keys whose delivered changes there was no memory to remember.
func (p *piece) beginReplay(ctx context.Context, ranges keys.Set) error {
	forgotten := p.progress.Behind(ranges, p.delivered.lostTS)
	for ts, set := range p.progress.Within(p.span).Only(forgotten).ByTS() {
		if err := p.rewind(ctx, set, ts); err != nil {
			return err
		}
	}
	if len(p.ranges.Subtract(ranges)) == 0 {
		p.delivered.lostTS = 0
	}
	p.delivered.expectReplay(p.progress.Progress)
	return nil
}

// rewind tells the consumer that the changes of set above ts will come again, and so forgets having delivered them.
func (p *piece) rewind(ctx context.Context, set keys.Set, ts uint64) error {
	for _, some := range set.EventSized() {
		if err := p.hand(ctx, report{rewind: &fairfeedv1.Rewind{Ranges: some.Proto(), Ts: ts}}); err != nil {
			return err
		}
	}
	p.delivered.forget(func(key []byte, at uint64) bool { return at > ts && set.Contains(string(key)) })
	return nil
}

// dropRepeats takes out of message the changes that the consumer has had. If the store gave a key's commits out of
// order, one may belong before those. That key alone is then rewound, after the changes that precede it in the message.
func (p *piece) dropRepeats(ctx context.Context, message *pullerv1.ReadResponse) error {
	for {
		fresh, rest := p.delivered.strip(message.Changes)
		if len(rest) == 0 {
			message.Changes = fresh
			return nil
		}
		if err := p.pass(ctx, &pullerv1.ReadResponse{Changes: fresh, ProbeRestMs: message.ProbeRestMs}); err != nil {
			return err
		}
		var late change.Change
		change.Next(rest, &late)
		key := string(late.Key)
		if err := p.rewind(ctx, keys.Set{{Start: key, End: keys.Next(key)}}, late.CommitTS-1); err != nil {
			return err
		}
		p.delivered.expectReplay(p.progress.Progress)
		message.Changes = rest
	}
}
