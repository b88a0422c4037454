package assembly

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/fairfeed/fairfeed/internal/tikv"
)

// commit gives a shard both steps of a put, and returns the verdict.
func commit(locks *Locks, s *Shard, values *LastValues, put tikv.Row) Verdict {
	prewrite := put
	prewrite.Kind, prewrite.CommitTS = tikv.Prewrite, 0
	locks.Prewrite(s, &prewrite, put.StartTS, true)
	return locks.Finish(s, &tikv.Row{Kind: tikv.Commit, Key: put.Key, StartTS: put.StartTS, CommitTS: put.CommitTS}, Wanted{Previous: values}, false)
}

// Transactions of every age write without locking, into a table that may be far too small, and that is sometimes not kept.
func TestNoStalePreviousValueIsPassedOn(t *testing.T) {
	for seed := range uint64(200) {
		random, roomy := rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
		table := NewLastValues(int64(random.IntN(512)))
		if roomy {
			table = NewLastValues(1 << 20)
		}
		var locks Locks
		var shards [3]Shard
		history := map[int][]tikv.Row{}
		for ts := uint64(100); ts < 600; ts++ {
			startTS, values := ts-1-random.Uint64N(40), table
			if !roomy && random.IntN(50) == 0 {
				values = nil
			}
			for _, key := range random.Perm(40)[:1+random.IntN(3)] {
				put, previous := tikv.Row{Key: []byte{byte(key)}, Value: fmt.Append(nil, ts), StartTS: startTS, CommitTS: ts}, []byte(nil)
				for _, earlier := range history[key] {
					if previous = earlier.Value; earlier.CommitTS <= startTS {
						put.OldValue = previous
					}
				}
				history[key] = append(history[key], put)
				s := &shards[key%len(shards)]
				verdict, right := commit(&locks, s, values, put), bytes.Equal(put.OldValue, previous)
				if values != nil && !right && verdict != Overtaken || roomy && right && verdict != Fresh {
					t.Fatalf("seed %d: verdict %d on %+v, whose previous value is %s", seed, verdict, put, previous)
				}
				if !roomy && random.IntN(20) == 0 { // The store repeats an old commit.
					commit(&locks, s, values, history[key][random.IntN(len(history[key]))])
				}
			}
		}
	}
}

func TestAPreviousValueFromBeforeWhatWasSeenIsDoubted(t *testing.T) {
	var locks Locks
	var missed, heir, late Shard
	values, put := NewLastValues(1<<10), tikv.Row{Key: []byte("k"), Value: []byte("v"), StartTS: 5, CommitTS: 20}
	missed.Miss(10)
	heir.Inherit(&missed, tikv.Route{}.Range)
	if commit(&locks, &heir, values, put) != Overtaken {
		t.Error("it was trusted after changes were missed")
	}
	locks.Prewrite(&late, &put, 0, true)
	if put.Kind = tikv.Commit; locks.Finish(&late, &put, Wanted{Start: 10, Checkpoint: 10, Previous: values}, false) != Overtaken {
		t.Error("it was trusted though its transaction is older than the feed")
	}
}

var warmth uint64

// 100,000 changes a second to uniform keys of 20,000 shards, by transactions of one age.
func BenchmarkPreviousValues(b *testing.B) {
	for _, c := range []struct{ mebibytes, ageMS uint64 }{{0, 20}, {28, 20}, {28, 1000}, {28, 5000}, {28, 30_000}} {
		b.Run(fmt.Sprintf("%dMiB/%dms", c.mebibytes, c.ageMS), func(b *testing.B) {
			var locks Locks
			var values *LastValues
			if c.mebibytes > 0 {
				values = NewLastValues(int64(c.mebibytes << 20))
			}
			shards, random, doubted := make([]Shard, 20_000), rand.New(rand.NewPCG(1, 0)), 0
			put, batch := tikv.Row{Value: make([]byte, 200), OldValue: make([]byte, 200), CommitTS: 1 << 40}, make([]tikv.Row, 32)
			for next := 0; b.Loop(); next = (next + 1) % len(batch) {
				if next == 0 {
					for i := range batch {
						batch[i] = tikv.Row{Key: binary.BigEndian.AppendUint64(batch[i].Key[:0], random.Uint64N(1<<30)), CommitTS: 1}
					}
					warmth += values.Warm([]tikv.Event{{Rows: batch}})
				}
				put.Key, put.CommitTS = batch[next].Key, put.CommitTS+1
				put.StartTS = put.CommitTS - 100*c.ageMS
				s := &shards[binary.BigEndian.Uint64(put.Key)%uint64(len(shards))]
				if commit(&locks, s, values, put) == Overtaken {
					doubted++
				}
				s.Forget(put.CommitTS)
			}
			b.ReportMetric(100*float64(doubted)/float64(b.N), "%doubted")
		})
	}
}
