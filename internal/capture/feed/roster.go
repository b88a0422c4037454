package feed

import (
	"iter"
	"math/bits"
)

const minRosterPlaces = 16

// roster holds a node's registered shards by id. Every resolved round looks all of them up, from
// a cold cache. So what a round needs lies close together here, and few shards are visited at all.
type roster struct {
	members []member
	// places is an open-addressed index, at most half full, whose length is a power
	// of two. It holds 1 for the first member, and 0 where it is free.
	places []uint32
	// awaited counts the members that are on the clock, and not listed.
	awaited int
}

// member is valid until the roster next gains or loses one.
type member struct {
	id    uint64
	shard *shard
	// resolved is as of its last listing, and round is the stream's round in which that came.
	resolved uint64
	round    uint16
	// resting says that the shard has no rows in flight. A round then raises only this entry's resolved, and the shard's own copy falls behind.
	resting bool
	// onClock says that the table resolves it by its node's clock, and listed that a round has listed it since the last was shown.
	onClock, listed bool
}

// wake returns the shard, brought up to date. Rounds visit it until it has come to rest again.
func (m *member) wake() *shard {
	m.resting, m.shard.resolved = false, max(m.shard.resolved, m.resolved)
	return m.shard
}

func newRoster() roster { return roster{places: make([]uint32, minRosterPlaces)} }

// home is where the search for id begins. The multiplier spreads ids that are evenly spaced.
func (r *roster) home(id uint64) int {
	at, _ := bits.Mul64(id*0x9E3779B97F4A7C15, uint64(len(r.places)))
	return int(at)
}

// place returns the index in places that holds id, or else the free one where id belongs.
func (r *roster) place(id uint64) int {
	at := r.home(id)
	for r.places[at] != 0 && r.members[r.places[at]-1].id != id {
		at = (at + 1) & (len(r.places) - 1)
	}
	return at
}

// find returns nil if id is not there.
func (r *roster) find(id uint64) *member {
	if number := r.places[r.place(id)]; number != 0 {
		return &r.members[number-1]
	}
	return nil
}

// has reports whether s is registered here.
func (r *roster) has(s *shard) bool {
	m := r.find(s.route.Name())
	return m != nil && m.shard == s
}

// add takes an id that is not there.
func (r *roster) add(id uint64, s *shard) {
	if len(r.members) == len(r.places)/2 {
		r.places = make([]uint32, 2*len(r.places))
		for i := range r.members {
			r.places[r.place(r.members[i].id)] = uint32(i + 1)
		}
	}
	r.members = append(r.members, member{id: id, shard: s})
	r.places[r.place(id)] = uint32(len(r.members))
}

// remove takes an id that is there.
func (r *roster) remove(id uint64) {
	hole, mask := r.place(id), len(r.places)-1
	gone, last := &r.members[r.places[hole]-1], len(r.members)-1
	gone.wake()
	r.list(gone)
	r.places[r.place(r.members[last].id)] = r.places[hole]
	*gone = r.members[last]
	r.members[last], r.members = member{}, r.members[:last]

	// Whatever was pushed past the hole moves back into it, so that no search stops short.
	for at := (hole + 1) & mask; r.places[at] != 0; at = (at + 1) & mask {
		if (at-r.home(r.members[r.places[at]-1].id))&mask >= (at-hole)&mask {
			r.places[hole], hole = r.places[at], at
		}
	}
	r.places[hole] = 0
	if last == 0 {
		*r = newRoster()
	}
}

func (r *roster) list(m *member) {
	if m.onClock && !m.listed {
		r.awaited--
	}
	m.listed = true
}

func (r *roster) count() int { return len(r.members) }

// all yields the shards in no order of theirs, so the first few are a fair sample. None may be added or removed meanwhile.
func (r *roster) all() iter.Seq[*shard] {
	return func(yield func(*shard) bool) {
		for _, number := range r.places {
			if number != 0 && !yield(r.members[number-1].shard) {
				return
			}
		}
	}
}
