package keyspace

import (
	"fmt"
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Until it has its route, each table is an entry, and so is each gap between two. Later each has one shard.
func BenchmarkQueriesOfManyTables(b *testing.B) {
	for name, cuts := range map[string][]string{"starting": {"_r", "_s"}, "live": {""}} {
		last := &entry{keys: keys.Everything}
		table, set := New(last), keys.Set(nil)
		for id := range 300_000 {
			prefix := fmt.Sprintf("t%08d", id)
			set = append(set, span(prefix+"_r", prefix+"_s"))
			for _, cut := range cuts {
				right := &entry{keys: span(prefix+cut, keys.Infinity)}
				last.keys.End = right.keys.Start
				table.Split(last, right)
				last = right
				last.Publish(map[string]uint64{"_r": 0, "_s": Never, "": 1}[cut])
			}
		}
		for query, run := range map[string]func(){"minimum": func() { table.LowestResolved(set) }, "count": func() { table.CountStates(set) }} {
			b.Run(name+"/"+query, func(b *testing.B) {
				for b.Loop() {
					run()
				}
			})
		}
	}
}

// A subscription with 500 pieces of 80 shards each, as Larkspur's risk teams have. No entry is in the cache.
func BenchmarkCountOfScatteredRanges(b *testing.B) {
	const shards, pieces, sets = 1_000_000, 500, 25
	key := func(i int) string { return fmt.Sprintf("k%08d", i) }
	last := &entry{keys: keys.Everything}
	table := New(last)
	for i := range shards {
		right := &struct {
			entry
			rest [256]byte
		}{entry: entry{keys: span(key(i), keys.Infinity)}}
		last.keys.End = right.keys.Start
		table.Split(last, &right.entry)
		last = &right.entry
	}
	var all [sets]keys.Set
	for i := 0; i < shards; i += 80 {
		all[i/80%sets] = append(all[i/80%sets], span(key(i), key(i+80)))
	}
	for i := 0; b.Loop(); i++ {
		if counted := table.CountStates(all[i%sets])[0]; counted != 80*pieces {
			b.Fatalf("counted %d", counted)
		}
	}
}
