package check

import (
	"cmp"
	"hash/maphash"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

// digest stands for a key or a value. That of no row is 0, and that of an empty value is not.
type digest uint64

var seed = maphash.MakeSeed()

func digestOf(data []byte) digest { return digest(maphash.Bytes(seed, data) | 1) }

// noted is a change, without its values.
type noted struct {
	key             string
	ts              uint64
	value, previous digest
	// bytes is the size in which a subscription would get it.
	bytes int
}

// notedBytes is the memory of one, besides its key.
const notedBytes = 64

// record has every change of the sample above from, and at or below to, by shard.
// When they would take over maxBytes, it lowers to, which was until.
type record struct {
	sample          sample
	from, to, until uint64
	maxBytes, bytes int
	shards          [][]noted
}

func newRecord(s sample, from, to uint64, maxBytes int) *record {
	return &record{sample: s, from: from, to: to, until: to, maxBytes: maxBytes, shards: make([][]noted, len(s.shards))}
}

// add takes changes in any order, and any number of times.
func (r *record) add(c change.Change) {
	if c.CommitTS <= r.from || c.CommitTS > r.to {
		return
	}
	n := noted{key: string(c.Key), ts: c.CommitTS, value: digestOf(c.Value), previous: digestOf(c.PreviousValue)}
	if c.Op == fairfeedv1.Change_DELETE {
		n.value = 0
	}
	c.Keep(change.NoPrevious)
	n.bytes = change.Size(&c)
	i := r.sample.find(n.key)
	r.shards[i], r.bytes = append(r.shards[i], n), r.bytes+notedBytes+len(n.key)
	for r.bytes > r.maxBytes {
		r.shorten()
	}
}

// shorten forgets the last quarter of the time.
func (r *record) shorten() {
	r.to, r.bytes = r.from+(r.to-r.from)*3/4, 0
	for i, changes := range r.shards {
		r.shards[i] = slices.Clone(slices.DeleteFunc(changes, func(n noted) bool { return n.ts > r.to }))
		for _, n := range r.shards[i] {
			r.bytes += notedBytes + len(n.key)
		}
	}
}

// settle puts each shard's changes in the order of their commits, and drops repeats.
func (r *record) settle() {
	for i, changes := range r.shards {
		slices.SortFunc(changes, func(a, b noted) int { return cmp.Or(cmp.Compare(a.ts, b.ts), cmp.Compare(a.key, b.key)) })
		r.shards[i] = slices.Compact(changes)
	}
}

// tally is the outcome of comparisons.
type tally struct {
	// rows were in the later snapshot, and changes were applied to the earlier one.
	rows, changes int
	// The copy lacks missing rows of the later snapshot, has extra ones besides, and has other values for wrong ones.
	missing, extra, wrong int
	// breaks counts the changes whose previous value is not the value that the key was last seen to have.
	breaks int
	// decoded rows were tried against their table's definition, and undecodable ones did not fit.
	decoded, undecodable int
	// partial counts the shards of which only a part was read.
	partial int
}

func (t *tally) add(o tally) {
	t.rows, t.changes, t.partial = t.rows+o.rows, t.changes+o.changes, t.partial+o.partial
	t.missing, t.extra, t.wrong, t.breaks = t.missing+o.missing, t.extra+o.extra, t.wrong+o.wrong, t.breaks+o.breaks
	t.decoded, t.undecodable = t.decoded+o.decoded, t.undecodable+o.undecodable
}

func (t tally) differences() int { return t.missing + t.extra + t.wrong + t.breaks }

// rowCopy is a consumer's copy of some keys, as the digests of their values.
type rowCopy map[digest]digest

// apply takes one shard's settled changes. The copy has the keys that covers accepts; the changes of
// other keys can still be checked against each other.
func (c rowCopy) apply(changes []noted, covers func(key string) bool, t *tally) {
	others := rowCopy{}
	for _, n := range changes {
		key, into := digestOf([]byte(n.key)), others
		had, known := others[key]
		if covers(n.key) {
			had, known, into = c[key], true, c
			t.changes++
		}
		if known && cmp.Or(had, digestOf(nil)) != n.previous { // TiKV sends no previous value as an empty one.
			t.breaks++
		}
		into[key] = n.value
	}
}

// match takes a row of the later snapshot out of the copy.
func (c rowCopy) match(row *change.Change, t *tally) {
	key := digestOf(row.Key)
	switch t.rows++; c[key] {
	case digestOf(row.Value):
	case 0:
		t.missing++
	default:
		t.wrong++
	}
	delete(c, key)
}

// finish counts the rows that match has left.
func (c rowCopy) finish(t *tally) {
	for _, value := range c {
		if value != 0 {
			t.extra++
		}
	}
}
