package feed

import (
	"iter"
	"math/bits"
)

const minRosterPlaces = 16

// roster holds a node's registered shards by id. Every resolved round looks all of
// them up, from a cold cache. A map takes those misses one after another, and cost
// a fifteenth of a puller's time; this open-addressed table lets them overlap.
type roster struct {
	// places has a length that is a power of two, and is at most three quarters full.
	places []place
	count  int
}

// place is free if its shard is nil.
type place struct {
	id    uint64
	shard *shard
}

func newRoster() roster { return roster{places: make([]place, minRosterPlaces)} }

// home is where the search for id begins. The multiplier spreads ids that are evenly spaced.
func (r *roster) home(id uint64) int {
	at, _ := bits.Mul64(id*0x9E3779B97F4A7C15, uint64(len(r.places)))
	return int(at)
}

// find returns the place of id, or else the free one where it belongs.
func (r *roster) find(id uint64) int {
	at := r.home(id)
	for r.places[at].id != id && r.places[at].shard != nil {
		at = (at + 1) & (len(r.places) - 1)
	}
	return at
}

func (r *roster) get(id uint64) *shard { return r.places[r.find(id)].shard }

// add takes an id that is not there.
func (r *roster) add(id uint64, s *shard) {
	r.count++
	if r.count > len(r.places)/4*3 {
		r.resize(2 * len(r.places))
	}
	r.places[r.find(id)] = place{id, s}
}

// remove takes an id that is there.
func (r *roster) remove(id uint64) {
	hole, mask := r.find(id), len(r.places)-1
	// Whatever was pushed past the hole moves back into it, so that no search stops short.
	for at := (hole + 1) & mask; r.places[at].shard != nil; at = (at + 1) & mask {
		if (at-r.home(r.places[at].id))&mask >= (at-hole)&mask {
			r.places[hole], hole = r.places[at], at
		}
	}
	r.places[hole] = place{}
	r.count--
	if r.count == 0 {
		*r = newRoster()
	}
}

func (r *roster) resize(places int) {
	old := r.places
	r.places = make([]place, places)
	for _, p := range old {
		if p.shard != nil {
			r.places[r.find(p.id)] = p
		}
	}
}

// all yields the shards, none of which may be added or removed meanwhile.
func (r *roster) all() iter.Seq[*shard] {
	return func(yield func(*shard) bool) {
		for _, p := range r.places {
			if p.shard != nil && !yield(p.shard) {
				return
			}
		}
	}
}
