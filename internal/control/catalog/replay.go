package catalog

import (
	"context"
	"slices"
)

// A replay under a later epoch puts old changes over newer ones, and only its end makes the copy right again.
// So an import that brings no rows goes on from the replay's position, if the export's is later.

// openedEpoch returns the last in which a consumer took over, or 0.
func (s *Subscription) openedEpoch() uint64 {
	if s.HasHadConsumer() {
		return s.Epoch
	}
	return s.head.OpenedEpoch
}

// cutsReplay reports whether the import's positions would leave such a replay unfinished.
func (in *imported) cutsReplay() bool {
	last := in.deleted
	return last.Id == in.head.Id && last.OpenedEpoch > max(in.epoch, in.head.ExportedEpoch) && !in.needsRefill() &&
		slices.ContainsFunc(in.positions, func(p PartProgress) bool { return p.TS > last.AckedTs })
}

// carryReplayOn has in finish the replay that it would cut short, or send rows if that history is gone.
func (c *Catalog) carryReplayOn(ctx context.Context, in *imported) error {
	if in.deleted.Id == in.head.Id {
		in.head.OpenedEpoch = in.deleted.OpenedEpoch
	}
	if !in.cutsReplay() {
		return nil
	}
	from := in.deleted.AckedTs
	safepoint, err := c.safepoint(ctx)
	if err != nil {
		return err
	}
	if in.replayIsLost = from < safepoint; in.replayIsLost {
		return nil
	}
	in.head.StartTs = min(in.head.StartTs, from)
	for part, acked := range in.positions {
		at := acked.position(in.shape.parts[part].Ranges)
		at.TS = min(at.TS, from)
		in.positions[part] = in.shape.positionOwing(part, at, acked.edition)
	}
	in.shape.noteScansIn(in.head, in.positions)
	return nil
}
