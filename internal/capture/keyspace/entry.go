package keyspace

import (
	"math"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Never is the resolved and since timestamps of a range that is not followed,
// so that a minimum of the first ignores it and a maximum of the second reveals it.
const Never = math.MaxUint64

// State is an entry's. The table's owner gives meaning to those below Removed, and the table counts them.
type State uint8

// Removed is the state of an entry that a neighbour has absorbed.
const Removed State = 12

// Entry is a pointer to a struct that embeds Place.
type Entry[E any] interface {
	// Span may change only just before a call of Split or Absorb.
	Span() keys.Range
	place() *Place[E]
}

// Place is the table's part of an entry: its leaf and slot, and the values that the leaf sums up.
type Place[E any] struct {
	since uint64
	leaf  *leaf[E]
	slot  uint16
	state State
}

func (p *Place[E]) place() *Place[E] { return p }

// Published returns its resolved timestamp as the table's queries see it, which is 0 until the store has spoken.
func (p *Place[E]) Published() uint64 { return p.leaf.resolved(int(p.slot)) }

// Since returns the timestamp above which the log was given all of its changes.
func (p *Place[E]) Since() uint64 { return p.since }

func (p *Place[E]) State() State { return p.state }

// Publish gives it a resolved timestamp of its own, and takes it off any clock.
func (p *Place[E]) Publish(resolved uint64) {
	p.leaf.own[p.slot] = resolved
	p.PutOn(0)
}

// PutOn gives it the timestamp of clock, now and after each Advance, until the next Publish.
func (p *Place[E]) PutOn(clock Clock) {
	p.leaf.on[p.slot] = clock
	p.leaf.version++
}

func (p *Place[E]) SetSince(ts uint64) {
	c := p.leaf
	c.summaryKnown = c.summaryKnown && ts >= p.since
	p.since, c.summary.Since = ts, max(c.summary.Since, ts)
}

func (p *Place[E]) SetState(to State) {
	p.leaf.summary.States[p.state]--
	p.leaf.summary.States[to]++
	p.state = to
}
