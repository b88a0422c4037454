package assembly

import (
	"cmp"

	"github.com/fairfeed/fairfeed/internal/model/seen"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// Shed frees all of the shard's memory. It then passes nothing on until Resolve ends that.
// locks is its node's, and may be nil if it is not registered.
func (s *Shard) Shed(locks *Locks) {
	r := s.needRare()
	r.shedding, r.shedCommitTS = true, max(r.shedCommitTS, s.seen.MaxTS())
	for l := s.locks; l != nil; l = l.next {
		r.noteShedLock(l.id.startTS)
	}
	for _, row := range r.held {
		r.shedCommitTS = max(r.shedCommitTS, row.CommitTS)
		if row.Kind != tikv.Committed { // its prewrite may be still to come, and nothing would end it
			r.noteShedLock(row.StartTS)
		}
	}
	s.TakeHeld(nil)
	locks.Drop(s)
	s.seen = seen.Set{}
}

func (r *rarities) noteShedLock(startTS uint64) {
	r.firstShedTS, r.shedLockTS = min(cmp.Or(r.firstShedTS, startTS), startTS), max(r.shedLockTS, startTS)
}

// Shedding reports whether it drops its changes, after Shed.
func (s *Shard) Shedding() bool { return s.rare != nil && s.rare.shedding }

// Resolve follows a resolved timestamp of a shard that is shedding. The changes that were passed on have a gap up to gapTS,
// which the caller must declare before it raises the shard. The shedding ends once no shed transaction holds the shard.
//
// A shed lock can be open even then, since a lock that comes late does not lower a resolved timestamp. So the node
// remembers shedTS, and Prewrite distrusts a blank value from any transaction that old.
func (t *Locks) Resolve(s *Shard, ts uint64) (gapTS uint64) {
	r := s.rare
	gapTS, r.shedCommitTS = r.shedCommitTS, 0
	s.Miss(gapTS)
	r.firstShedTS = max(r.firstShedTS, ts)
	if ts > r.shedLockTS {
		t.shedTS = max(t.shedTS, r.shedLockTS)
		*r = rarities{floors: r.floors}
	}
	return gapTS
}
