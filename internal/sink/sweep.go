package sink

import (
	"slices"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// sweeper has a reload overwrite first and clear afterwards, for readers who go by versions and a destination that stores
// nothing of ours. Such a clear spares the new rows, so it may come at any time before the next watermark.
//
// Nothing records the clears that wait, so two rules keep a crash from losing one:
//
//  1. A key is cleared before any position is acknowledged that no longer owes its row.
//  2. A new owner takes every key that is owed to await a clear (Turn.Unswept). The stream's start will do for its
//     timestamp, since each row that is owed comes as of then or later.
//
// A nil sweeper postpones nothing.
type sweeper struct {
	// postponable returns the keys whose clears may wait, and the part's territory.
	postponable func() (keys.Set, keys.Share, error)
	waiting     []clearing
	// told is how many of the waiting clears came before the latest checkpoint. That says nothing of the others.
	told int
}

// clearing voids the rows of some keys whose version is below the stream's epoch and beforeTS.
type clearing struct {
	cleared  keys.Share
	beforeTS uint64
}

func newSweeper(of *scope) *sweeper {
	return &sweeper{postponable: func() (keys.Set, keys.Share, error) {
		err := of.readEtcd()
		scope := of.get()
		if err != nil || scope.WithholdsRows {
			return nil, scope.Territory, err
		}
		return scope.Followed.Subtract(scope.Narrowed), scope.Territory, nil
	}}
}

// postpone returns what is left of a clear, which must be made at once.
func (s *sweeper) postpone(cleared keys.Share, beforeTS uint64) (keys.Share, error) {
	if s == nil {
		return cleared, nil
	}
	late, _, err := s.postponable()
	s.add(cleared.Intersect(late), beforeTS)
	return cleared.Subtract(late), err
}

func (s *sweeper) add(cleared keys.Share, beforeTS uint64) {
	if len(cleared.Bounds()) == 0 {
		return
	}
	for i, earlier := range s.waiting {
		if earlier.beforeTS <= beforeTS {
			s.waiting[i].cleared = earlier.cleared.Subtract(cleared.Bounds())
		}
	}
	s.waiting = append(s.waiting, clearing{cleared, beforeTS})
}

// postponeReloads returns the changes at ts as readers are to get them: a table that keeps its keys is not emptied for a reload.
func (s *sweeper) postponeReloads(ts uint64, changes []*fairfeedv1.TableChange) ([]*fairfeedv1.TableChange, error) {
	if s == nil {
		return changes, nil
	}
	var reloaded []int64
	spared := slices.Clone(changes)
	for i, c := range changes {
		if c.Before.GetId() != c.After.GetId() { // Readers find a table by its id.
			continue
		}
		emptied, scanned := schema.Emptied(c), row.Ranges(schema.Scanned(c))
		gone := slices.DeleteFunc(slices.Clone(emptied), func(id int64) bool { return scanned.Overlaps(row.Range(id)) })
		if len(gone) < len(emptied) {
			reloaded, spared[i] = append(reloaded, emptied...), proto.CloneOf(c)
			spared[i].Emptied, spared[i].Replaced, spared[i].EmptiedPartitions = false, false, gone
		}
	}
	if len(reloaded) == 0 {
		return changes, nil
	}
	late, territory, err := s.postponable()
	if err != nil || len(row.Ranges(reloaded).Subtract(late)) > 0 {
		return changes, err
	}
	s.add(territory.Intersect(row.Ranges(reloaded)), ts)
	return spared, nil
}

// begin follows the last flush of an epoch. The rows that are still owed come in the next, as of ts or later.
func (s *sweeper) begin(ts uint64) {
	for i := 0; s != nil && i < len(s.waiting); i++ {
		s.waiting[i].beforeTS = ts
	}
}

// reach follows each checkpoint.
func (s *sweeper) reach() {
	if s != nil {
		s.told = len(s.waiting)
	}
}

// sweep makes the clears that must precede the acknowledgement of the latest checkpoint.
func (s *sweeper) sweep(checkpoint destination.Checkpoint, makeClear func(keys.Share, uint64) error) error {
	if s == nil || s.told == 0 {
		return nil
	}
	owed := checkpoint.Owed()
	var left []clearing
	for _, c := range s.waiting[:s.told] {
		if done := c.cleared.Subtract(owed); len(done.Bounds()) > 0 {
			if err := makeClear(done, c.beforeTS); err != nil {
				return err
			}
		}
		if c.cleared = c.cleared.Intersect(owed); len(c.cleared.Bounds()) > 0 {
			left = append(left, c)
		}
	}
	s.waiting, s.told = append(left, s.waiting[s.told:]...), len(left)
	return nil
}
