package sink

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// A destination must have had all that a part has acknowledged. This file holds the tests of that, which come before any write.

// checkIdentity fails unless a writer has found the destination that the earlier ones wrote to.
// The failure is retried, because a missing mount or a wrong name in DNS can be mended.
func checkIdentity(known, found destination.Identity) error {
	if known == (destination.Identity{}) {
		return nil
	}
	if known.Mark = cmp.Or(known.Mark, found.Mark); known == found {
		return nil
	}
	if known.Place == found.Place && known.Mark != found.Mark {
		found.Place = "another of that name"
	}
	if known.Place == found.Place {
		return fmt.Errorf("the sink began with %+v, and now finds %+v", known, found)
	}
	return fmt.Errorf("the sink has been writing to %s, and this process finds %s. Bring the first back, or mount it. "+
		"If it is gone for good, `update` the sink with the same URI, which fills the new one", known.Place, found.Place)
}

const refillRemedy = "`fairfeed subscription seek` with --snapshot=rolling fills it again"

// restoreRemedy is for a destination that is behind, as it also is until its restore is over.
const restoreRemedy = "if a restore is under way, `resume` the subscription after it; otherwise " + refillRemedy

var (
	errLacksRows = destination.Permanentf("the destination lacks rows that the sink has delivered, as if it were restored from a backup, emptied or replaced; %s", restoreRemedy)
	errUndone    = destination.Permanentf("the subscription was imported from an export that is older than its last change or seek, so the destination may lack rows; %s", refillRemedy)
)

// committerStart returns the checkpoint from which a committer's stream begins, or a zero one for the acknowledged position.
//
// The committer's own is right whether it is ahead of the acknowledged one, because its writer died in between, or behind,
// because it was idle or restored from a backup. historyGone says that a stream has failed to begin there.
// The acknowledged position is right only if the committer holds what is due.
func (t Turn) committerStart(committer destination.Committer, historyGone bool) (destination.Checkpoint, error) {
	stored, acknowledged := committer.Last(), destination.Checkpoint{}
	// A part that has stored a position of this epoch has been through that already.
	if reader, _, _ := position.Decode(stored.Position); reader.GetEpoch() != t.Epoch {
		held, err := committer.Held()
		if err == nil {
			err = t.examine(held, committer.IdleInterval())
		}
		if err != nil {
			return acknowledged, err
		}
	}
	switch resumes := t.resumes(t.Part, stored.Position); {
	case resumes && !historyGone:
		return stored, nil
	case !resumes && t.ImportUndid(stored.Position):
		return acknowledged, errUndone
	case t.holdsOwn(committer):
		return acknowledged, nil
	case !resumes:
		return acknowledged, errLacksRows
	}
	return acknowledged, destination.Permanentf("the destination lacks the changes from %s to %s, and the store no longer has them; %s",
		tso.Time(stored.ResumeTS).UTC().Format(time.RFC3339), tso.Time(t.AckedTS).UTC().Format(time.RFC3339), restoreRemedy)
}

// resumes reports whether a part can begin at a stored position. Earlier releases gave a table's parts each other's.
func (t Turn) resumes(part int, stored []byte) bool {
	reader, _, _ := position.Decode(stored)
	return t.Resumes(stored) && int(reader.GetPart()) == part
}

// examine fails unless each part number, past or present, holds its due or can catch up by itself.
// A part's keys may have been any other's, and its writes would cover the traces.
func (t Turn) examine(held destination.Holdings, idleInterval time.Duration) error {
	newest := held.Epoch()
	if t.ImportedAfter(newest) && slices.ContainsFunc(slices.Collect(maps.Values(held.Positions)), t.ImportUndid) {
		return errUndone
	}
	for part, due := range t.Dues {
		stored, present := held.Positions[part]
		if !present && held.Together && newest > due.Base.Epoch {
			continue // The destination has been divided anew since.
		}
		if !t.resumes(part, stored) && !holds(stored, due, idleInterval) {
			return errLacksRows
		}
	}
	return nil
}

func (t Turn) holdsOwn(committer destination.Committer) bool {
	return holds(committer.Last().Position, t.Dues[t.Part], committer.IdleInterval())
}

// holds reports whether a part that has stored a position has had all that is due.
func holds(stored []byte, due position.Due, idleInterval time.Duration) bool {
	reader, at, err := position.Decode(stored)
	switch {
	case err != nil:
		return due.Generation == 0 && !(position.Receipt{}).Before(due.Receipt)
	case due.Generation == 0:
		receipt, _ := position.ReceiptOf(stored)
		return !position.Receipt{Base: receipt.Base, TS: at.TS}.Before(due.Receipt)
	case reader.Generation != due.Generation:
		return reader.Generation > due.Generation
	}
	// An earlier release recorded only the position, which it acknowledged for an idle committer without storing it.
	reached := at.TS >= due.TS || tso.Sub(due.TS, at.TS) < idleInterval
	return reader.Part == noPart || reader.Division > due.Base.Epoch || reader.Edition >= due.Base.Epoch && reached
}

// noPart is the part of a voucher, at which no stream can therefore begin.
const noPart = math.MaxUint32

// voucher returns a position that says only that a destination held all that was due in t's epoch.
func (t Turn) voucher(source destination.Source, held destination.Holdings) ([]byte, error) {
	if err := t.examine(held, 0); err != nil {
		return nil, err
	}
	return position.Encode(&pullerv1.Reader{
		Name: source.Name, SubscriptionId: source.ID, Generation: t.Generation, Part: noPart, Edition: t.Edition, Division: t.Division, Epoch: t.Epoch,
	}, position.Position{})
}
