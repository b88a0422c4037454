package merge

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func TestTheRecordKeepsEveryChangeAboveTheProgressAndFewOthers(t *testing.T) {
	random, d := rand.New(rand.NewPCG(1, 0)), delivered{memory: budget.New(plenty)}
	owed, progress := map[string]uint64{}, keys.Progress{}
	for step := range uint64(2000) {
		var encoded []byte
		for i := range random.IntN(20) {
			c := change.Change{Key: fmt.Append(nil, step, "/", i), CommitTS: step + 1 + random.Uint64N(1<<random.IntN(7))}
			encoded, owed[string(c.Key)] = change.Append(encoded, &c), c.CommitTS
		}
		if random.IntN(10) == 0 {
			progress.TS = step
		}
		if d.add(encoded, progress); random.IntN(100) == 0 {
			heir := delivered{memory: d.memory}
			heir.absorb(&d, keys.Everything)
			d = heir
		}
		maps.DeleteFunc(owed, func(_ string, ts uint64) bool { return ts <= progress.TS })
		kept, found := 0, 0
		for key, ts := range d.all() {
			if kept++; owed[string(key)] == ts {
				found++
			}
		}
		if found != len(owed) || kept > 4000 {
			t.Fatalf("at step %d it has %d of %d changes, and %d in all", step, found, len(owed), kept)
		}
	}
}

func BenchmarkRecord(b *testing.B) {
	const messages, rows = 200, 500
	var encoded [messages][]byte
	for i := range uint64(messages * rows) {
		c := change.Change{Key: binary.BigEndian.AppendUint64(make([]byte, 11), i), Value: make([]byte, 150), StartTS: 1, CommitTS: 15 + i/rows}
		encoded[i/rows] = change.Append(encoded[i/rows], &c)
	}
	for b.Loop() {
		d := delivered{memory: budget.New(plenty)}
		for i := range encoded {
			d.add(encoded[i], keys.Progress{TS: uint64(i)})
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*messages*rows), "ns/change")
}
