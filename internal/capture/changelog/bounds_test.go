package changelog

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func TestPickingByRowAgreesWithPickingByRange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	draw := func(prefix string) string { // Many are alike in eight bytes, or differ only in their last zeros.
		return prefix + []string{"", "\x00", "a", "b"}[random.IntN(4)] + []string{"", "........"}[random.IntN(2)] + []string{"", "\x00", "c", "d"}[random.IntN(4)]
	}
	var b bounds
	for range 5000 {
		var encoded, got, want []byte
		for range 1 + random.IntN(20) {
			encoded = change.Append(encoded, &change.Change{Key: []byte(draw("tu"[random.IntN(2):])), CommitTS: 1 + random.Uint64N(3)<<30})
		}
		var ranges []keys.Range
		for range random.IntN(12) {
			start := draw("tu")
			ranges = append(ranges, keys.Range{Start: start, End: []string{start + "c", keys.Next(start), draw("tu")}[random.IntN(3)]})
		}
		r, set, ts := new(sorter).newBlock([][]byte{encoded}, noSpare).rows, keys.NewSet(ranges...), random.Uint64N(2)<<31
		b.pick(r, set, ts, func(run []byte) { got = append(got, run...) })
		if r.pick(set, ts, func(run []byte) { want = append(want, run...) }); !bytes.Equal(got, want) {
			t.Fatalf("above %d in %v, picked %q and not %q", ts, set, got, want)
		}
	}
}

// Each of 300 readers has 1,000 tables, and a block has a definition among 4,000 rows.
func BenchmarkPickAmongManyTables(b *testing.B) {
	const readers, tables, count = 300, 1000, 4000
	table := func(id int) string { return string(binary.BigEndian.AppendUint64([]byte("t"), 1<<63+uint64(id))) }
	sets, all := make([]keys.Set, readers), make([]bounds, readers)
	for id := range readers * tables {
		sets[id/tables] = append(sets[id/tables], keys.Range{Start: table(id) + "_r", End: table(id) + "_s"})
	}
	random := rand.New(rand.NewPCG(1, 0))
	blocks := make([]rows, 50)
	for i := range blocks {
		encoded := change.Append(nil, &change.Change{Key: []byte("m")})
		for range count {
			encoded = change.Append(encoded, &change.Change{Key: []byte(table(random.IntN(readers*tables)) + "_r\x80......."), Value: make([]byte, 150)})
		}
		blocks[i] = new(sorter).newBlock([][]byte{encoded}, noSpare).rows
	}
	for name, pick := range map[string]func(rows, int){
		"by range": func(r rows, i int) { r.pick(sets[i], 0, func([]byte) {}) },
		"by row":   func(r rows, i int) { all[i].pick(r, sets[i], 0, func([]byte) {}) },
	} {
		b.Run(name, func(b *testing.B) {
			for n := 0; b.Loop(); n++ {
				for i := range sets {
					pick(blocks[n%len(blocks)], i)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/change")
		})
	}
}

func TestALargeBlocksRunsComeInOrderAndItsLargeOnesUncopied(t *testing.T) {
	f := New(Config{MemoryBytes: 1 << 30})
	var encoded, want []byte
	var set keys.Set
	for i, size := range []int{10, 20, maxJoinedBytes, 30, 40, BatchBytes, 50} {
		c := &change.Change{Key: []byte{byte(i), 1}, CommitTS: 5, Value: make([]byte, size)}
		want, set = change.Append(want, c), append(set, keys.Prefix(c.Key))
		encoded = change.Append(change.Append(encoded, c), &change.Change{Key: []byte{byte(i), 3}, CommitTS: 5})
	}
	f.Append(encoded)
	c, _ := f.cursorAt(set, 1)
	batch, err := c.Read()
	if got := bytes.Join(append(batch.Earlier, batch.Changes), nil); err != nil || !bytes.Equal(got, want) || len(batch.buffers) != 2 {
		t.Errorf("read %d of %d bytes, with %d copies: %v", len(got), len(want), len(batch.buffers), err)
	}
}
