package check

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/capacity"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

var oneShard = sample{shards: []keys.Set{{keys.Everything}}, total: 1}

// history returns random changes at timestamps from 1 on, and the rows as of any timestamp.
func history(random *rand.Rand, count int) (changes []change.Change, rowsAt func(ts uint64) map[string][]byte) {
	rows := map[string][]byte{}
	for i := range count {
		key := fmt.Sprint("k", random.IntN(20))
		c := change.Change{Key: []byte(key), CommitTS: uint64(i + 1), PreviousValue: rows[key], Op: fairfeedv1.Change_DELETE}
		if rows[key] == nil || random.IntN(4) > 0 {
			c.Value, c.Op = fmt.Append(nil, "v", i), fairfeedv1.Change_PUT
		}
		changes, rows[key] = append(changes, c), c.Value
	}
	return changes, func(ts uint64) map[string][]byte {
		rows := map[string][]byte{}
		for _, c := range changes[:ts] {
			if rows[string(c.Key)] = c.Value; c.Value == nil {
				delete(rows, string(c.Key))
			}
		}
		return rows
	}
}

func compareAll(r *record, rowsAt func(uint64) map[string][]byte) (t tally) {
	r.settle()
	rows := rowCopy{}
	for key, value := range rowsAt(r.from) {
		rows[digestOf([]byte(key))] = digestOf(value)
	}
	rows.apply(r.shards[0], func(string) bool { return true }, &t)
	for key, value := range rowsAt(r.to) {
		rows.match(&change.Change{Key: []byte(key), Value: value}, &t)
	}
	rows.finish(&t)
	return t
}

func TestAWholeFeedAgreesInAnyOrderAndAnyMemory(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		changes, rowsAt := history(random, 300)
		sent := slices.Concat(changes, changes[random.IntN(300):])
		random.Shuffle(len(sent), func(i, j int) { sent[i], sent[j] = sent[j], sent[i] })
		r := newRecord(oneShard, 50, 250, 2000+random.IntN(40_000))
		for _, c := range sent {
			if r.add(c); r.bytes > r.maxBytes {
				t.Fatalf("seed %d: the record has %d bytes of %d", seed, r.bytes, r.maxBytes)
			}
		}
		if got := compareAll(r, rowsAt); got.differences() > 0 || got.changes != int(r.to-r.from) || got.changes == 0 {
			t.Fatalf("seed %d: up to %d, got %+v", seed, r.to, got)
		}
	}
}

// Snapshots alone would miss a change that a later one overwrites.
func TestAnyOneChangeThatIsDroppedOrAlteredIsFound(t *testing.T) {
	changes, rowsAt := history(rand.New(rand.NewPCG(1, 0)), 300)
	for name, spoil := range map[string]func(c *change.Change){
		"dropped":                func(c *change.Change) { c.CommitTS = 0 },
		"another value":          func(c *change.Change) { c.Value, c.Op = []byte("wrong"), fairfeedv1.Change_PUT },
		"another previous value": func(c *change.Change) { c.PreviousValue = []byte("wrong") },
		"another key":            func(c *change.Change) { c.Key = []byte("wrong") },
	} {
		for spoilt := 50; spoilt < 250; spoilt++ {
			r := newRecord(oneShard, 50, 250, 1<<20)
			for i, c := range changes {
				if i == spoilt {
					spoil(&c)
				}
				r.add(c)
			}
			if got := compareAll(r, rowsAt); got.differences() == 0 {
				t.Fatalf("change %d, %s, went unnoticed: %+v", spoilt, name, got)
			}
		}
	}
}

func TestAnEmptyValueIsNotAMissingRow(t *testing.T) {
	none, empty := map[string][]byte{}, map[string][]byte{"k": {}}
	const put, remove = fairfeedv1.Change_PUT, fairfeedv1.Change_DELETE
	for name, c := range map[string]struct {
		before, after map[string][]byte
		sent          []fairfeedv1.Change_Op
		differences   int
	}{
		"a put":                  {none, empty, []fairfeedv1.Change_Op{put}, 0},
		"a put and a delete":     {empty, none, []fairfeedv1.Change_Op{put, remove}, 0},
		"a dropped put":          {none, empty, nil, 1},
		"a dropped delete":       {empty, none, nil, 1},
		"a put sent as a delete": {none, empty, []fairfeedv1.Change_Op{remove}, 1},
		"a delete sent as a put": {empty, none, []fairfeedv1.Change_Op{put}, 1},
	} {
		r := newRecord(oneShard, 0, 10, 1<<20)
		for i, op := range c.sent {
			r.add(change.Change{Key: []byte("k"), CommitTS: uint64(i + 1), Op: op})
		}
		got := compareAll(r, func(ts uint64) map[string][]byte { return map[uint64]map[string][]byte{0: c.before, 10: c.after}[ts] })
		if got.differences() != c.differences {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestTheSampleIsSpreadEvenly(t *testing.T) {
	const most = 100
	for _, count := range []int{1, most, most + 1, 2 * most, 777, 123_456} {
		thin := thinner[int]{most: most}
		for i := range count {
			if thin.add(i); len(thin.kept) > 2*most {
				t.Fatalf("%d are kept", len(thin.kept))
			}
		}
		picked := append(thin.picked(), count)
		for i := range len(picked) - 1 {
			if gap := picked[i+1] - picked[i]; len(picked)-1 != min(count, most) || gap < 1 || gap > 2*count/most+1 {
				t.Fatalf("of %d, it picked %v", count, picked)
			}
		}
	}
}

func TestTheLoadIsScaledUpButForTheLastShard(t *testing.T) {
	r := newRecord(sample{shards: make([]keys.Set, 3), total: 1001}, 1<<40, tso.Add(1<<40, 10*time.Second), 0)
	changes := func(count int) []noted { return slices.Repeat([]noted{{bytes: 200}}, count) }
	r.shards = [][]noted{changes(10), changes(30), changes(5000)}
	if got, want := estimateLoad(r), (load{2000 + 500, 200 * 2500, 1001}); math.Abs(got.bytesPerSecond-want.bytesPerSecond) > 1 ||
		math.Abs(got.changesPerSecond-want.changesPerSecond) > 1 || got.shards != want.shards {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestPullersAreCountedByWhatFillsFirst(t *testing.T) {
	for _, test := range []struct {
		load      load
		linkSpeed float64
		count     int
		fullest   capacity.Kind
	}{
		{load{1000, 1e5, 10}, 1e9, 2, capacity.CPU},
		{load{400_000, 72e6, 500_000}, 1.25e9, 4, capacity.CPU},
		{load{100_000, 100e6, 1000}, 125e6, 5, capacity.InboundLink},
		{load{10, 1000, 3_000_000}, 1e9, 4, capacity.Memory},
	} {
		if count, fullest := test.load.pullers(test.linkSpeed); count != test.count || fullest != test.fullest {
			t.Errorf("%+v: got %d, for the %s", test, count, fullest)
		}
	}
}

func TestTimeThatDidNotFitInMemoryIsNotPassed(t *testing.T) {
	r := newRecord(oneShard, 0, tso.Add(0, time.Minute), 10*notedBytes)
	var got Finding
	p := &proof{checker: &checker{ctx: t.Context(), Config: Config{Report: func(f Finding) { got = f }}}}
	for second := range 60 {
		p.reportComparison(tally{rows: 1}, r, false)
		if cut := r.to < r.until; (got.Verdict == Warned && strings.Contains(got.Detail, "the last")) != cut || second == 59 && !cut {
			t.Fatalf("after %d changes it says %+v", second, got)
		}
		r.add(change.Change{Key: []byte("k"), CommitTS: tso.Add(1, time.Duration(second)*time.Second)})
	}
}
