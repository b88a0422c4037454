package check

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	// maxShards bounds the shards that are followed, each of which is woken and has its locks scanned.
	maxShards = 512
	// maxLookups bounds the walk over the routes, at 2,048 each.
	maxLookups = 64
	// maxDefinitions bounds the tables whose definitions are kept, to decode their rows.
	maxDefinitions = 2000
)

// sample is the shards that stand for all of the wanted keys.
type sample struct {
	// shards ascend, and each has only its wanted keys.
	shards []keys.Set
	total  uint64
}

func (s sample) keys() keys.Set { return keys.NewSet(slices.Concat(s.shards...)...) }

// find returns the place of the shard that may have key.
func (s sample) find(key string) int {
	i, found := slices.BinarySearchFunc(s.shards, key, func(shard keys.Set, key string) int { return strings.Compare(shard[0].Start, key) })
	if found {
		return i
	}
	return max(i-1, 0)
}

// thinner picks evenly spaced items of a sequence whose length is not known, in memory for twice as many.
type thinner[T any] struct {
	most int
	// kept has every item whose place is a multiple of 1<<halvings.
	kept           []T
	seen, halvings int
}

func (t *thinner[T]) add(item T) {
	if t.seen%(1<<t.halvings) == 0 {
		t.kept = append(t.kept, item)
	}
	if t.seen++; len(t.kept) == 2*t.most {
		t.kept, t.halvings = t.picked(), t.halvings+1
	}
}

func (t *thinner[T]) picked() []T {
	picked := make([]T, min(len(t.kept), t.most))
	for i := range picked {
		picked[i] = t.kept[i*len(t.kept)/len(picked)]
	}
	return picked
}

// sampleShards spreads the sample over wanted. It always has the last shard, where the inserts into most tables go.
func (c *checker) sampleShards(ctx context.Context, wanted keys.Set) (sample, error) {
	shards := thinner[keys.Range]{most: maxShards - 1}
	rest := wanted
	for lookups := 0; lookups < maxLookups && len(rest) > 0; lookups++ {
		routes, after, err := c.store.Lookup(ctx, rest, tikv.MaxLookup)
		if err != nil {
			return sample{}, err
		}
		for _, route := range routes {
			if rest.Overlaps(route.Range) {
				shards.add(rest.SpanIn(route.Range))
			}
		}
		rest = after
	}
	s := sample{total: uint64(shards.seen)}
	if len(rest) > 0 {
		more, err := c.store.Count(ctx, rest.Span())
		if err != nil {
			return sample{}, err
		}
		s.total += more
	}
	last, _, err := c.store.Lookup(ctx, keys.Set{endOf(wanted[len(wanted)-1])}, 1)
	if err != nil || len(shards.kept) == 0 {
		return sample{}, errors.Join(errors.New("PD gives no route for the keys"), err)
	}
	spans := shards.picked()
	for _, span := range spans {
		s.shards = append(s.shards, wanted.Clip(span))
	}
	for _, route := range last {
		if tail := wanted.Clip(route.Range).After(spans[len(spans)-1].End); len(tail) > 0 {
			s.shards = append(s.shards, tail)
		}
	}
	return s, nil
}

// endOf returns the last keys of r.
func endOf(r keys.Range) keys.Range {
	const padding = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff"
	start := padding
	if end := strings.TrimRight(r.End, "\x00"); r.End != keys.Infinity && end != "" {
		start = end[:len(end)-1] + string([]byte{end[len(end)-1] - 1}) + padding
	}
	return keys.Range{Start: max(r.Start, start), End: r.End}
}

// tables is what the rules pick.
type tables struct {
	count, unreadable int
	keys              keys.Set
	// definitions has some of them, by physical id.
	definitions map[int64]*fairfeedv1.Table

	mu       sync.Mutex
	decoders map[int64]*row.Decoder
}

// findTables holds one definition at a time, but for those that it keeps, since a store may have millions.
func (p *proof) findTables() (*tables, error) {
	databases, matches := schema.New(), p.Tables.Matches
	err := p.scan(keys.Set{schema.DatabaseKeys}, p.from, func(c *change.Change) error {
		databases.Load(c.Key, c.Value)
		return nil
	})
	if err != nil {
		return nil, err
	}
	found := &tables{definitions: map[int64]*fairfeedv1.Table{}, decoders: map[int64]*row.Decoder{}}
	var ids []int64
	err = p.scan(keys.Set{schema.Keys}.Subtract(keys.Set{schema.DatabaseKeys}), p.from, func(c *change.Change) error {
		if _, isTable := schema.Defines(c.Key); !isTable {
			return nil
		}
		table := databases.Preview(c.Key, c.Value)
		if table == nil {
			if _, err := schema.ParseTable(c.Value); err != nil {
				found.unreadable++
			}
		} else if matches(table.Database, table.Name) {
			found.count++
			for _, id := range schema.PhysicalIDs(table) {
				if ids = append(ids, id); found.count <= maxDefinitions {
					found.definitions[id] = table
				}
			}
		}
		return nil
	})
	found.keys = row.Ranges(ids)
	return found, err
}

// alteredKeys returns the followed keys of the tables whose definitions differ between the record's ends, or were in the midst of a DDL.
func (p *proof) alteredKeys(r *record) (keys.Set, error) {
	var altered []keys.Range
	// A followed table's keys are kept under its definition's digest, until the same definition comes again.
	unmatched, followed := map[digest]keys.Set{}, r.sample.keys()
	for _, ts := range []uint64{r.from, r.to} {
		err := p.scan(keys.Set{schema.Keys}, ts, func(c *change.Change) error {
			if _, isTable := schema.Defines(c.Key); !isTable {
				return nil
			}
			all, changing := schema.KeysOfDefinition(c.Value)
			switch own, d := all.Intersect(followed), digestOf(c.Value); {
			case len(own) == 0:
			case changing:
				altered = append(altered, own...)
			case unmatched[d] != nil:
				delete(unmatched, d)
			default:
				unmatched[d] = own
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	for _, own := range unmatched {
		altered = append(altered, own...)
	}
	return keys.NewSet(altered...), nil
}

// decode reports whether c is a row of a table whose definition is kept, and whether that makes sense of it.
func (t *tables) decode(buffer *row.Buffer, c *change.Change) (tried, ok bool) {
	id, _, isRow := row.SplitKey(c.Key)
	if t == nil || !isRow || t.definitions[id] == nil {
		return false, false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	var err error
	if t.decoders[id] == nil {
		t.decoders[id], err = row.NewDecoder(t.definitions[id])
	}
	if err == nil {
		buffer.Reset()
		_, err = t.decoders[id].Decode(buffer, c.Key, c.Value)
	}
	return true, err == nil
}
