package imports

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tikv/client-go/v2/util/codec"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

func (s *site) Rows(ctx context.Context, set keys.Set, ts uint64, take func([]byte)) error {
	if ts < s.safepoint.Load() {
		return status.Error(codes.OutOfRange, "it is gone")
	}
	for span := set.Span(); ; {
		key, value, err := s.firstRow(ctx, span, ts, false)
		if key == nil {
			return err
		}
		take(change.Append(nil, &change.Change{Op: fairfeedv1.Change_SNAPSHOT, Key: key, Value: value}))
		span.Start = keys.Next(string(key))
	}
}

func (s *site) Versions(_ context.Context, set keys.Set, from, _ uint64, take func([]byte)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, versions := range s.versions {
		for _, v := range versions {
			if v.ts > from && set.Contains(key) {
				take(change.Append(nil, &change.Change{Op: fairfeedv1.Change_PUT, Key: []byte(key), Value: []byte(v.value), CommitTS: v.ts}))
			}
		}
	}
	return nil
}

func (s *site) Hold(ctx context.Context, _ uint64) {
	s.holds.Add(1)
	<-ctx.Done()
	s.holds.Add(-1)
}

// A table must be scanned just if a stream could have seen it under another name than its last, or under none.
func TestARestoreSparesOnlyTheTablesThatHadOneNameThroughout(t *testing.T) {
	databaseKey := string(codec.EncodeBytes(codec.EncodeUint(codec.EncodeBytes([]byte("m"), []byte("DBs")), 'h'), []byte("DB:2")))
	for seed := range uint64(2000) {
		random, s := rand.New(rand.NewPCG(seed, 0)), &site{T: t, versions: make(map[string][]version)}
		config, database, names, seen := &Config{History: s}, "shop", map[int64]string{5: "a5", 6: "a6", 7: "a7"}, map[int64][]string{}
		commit := func(ts uint64) {
			s.write(databaseKey, fmt.Sprintf(`{"id":2,"db_name":{"O":%q},"state":5}`, database), ts)
			for id, name := range names {
				key, value := definition(id, name)
				if seen[id] = append(seen[id], database+"."+name); name == "" {
					value = ""
				}
				s.write(key, value, ts)
			}
		}
		commit(s.pass(0))
		witnessed, r := make(schema.Homes), &Record{Source: restorePrefix + "a"}
		s.check(s.Rows(t.Context(), keys.Set{schema.Keys}, s.pass(0), func(encoded []byte) {
			for c := range change.All(encoded) {
				witnessed.Load(c.Key, c.Value)
			}
		}))
		for _, id := range slices.Sorted(maps.Keys(names)) {
			if proved := map[int64]uint32{id: witnessed.Mark(id)}; !r.addOccupied(proved) || r.addOccupied(proved) {
				t.Fatalf("seed %d: %d was not new just once", seed, id)
			}
		}
		backdated := s.pass(0)
		r.From = s.pass(0)
		for step := range random.IntN(6) {
			if id := 5 + random.Int64N(3); random.IntN(8) == 0 {
				database = []string{"shop", "old"}[random.IntN(2)]
			} else {
				names[id] = []string{fmt.Sprint("a", id), fmt.Sprint("b", id), ""}[random.IntN(3)]
			}
			if step == 0 && random.IntN(2) == 0 {
				commit(backdated)
			} else {
				commit(s.pass(0))
			}
		}
		isGone := random.IntN(10) == 0
		if isGone {
			s.safepoint.Store(s.pass(0))
		}
		isUnmarked := random.IntN(10) == 0 // as are the tables beyond maxMarks
		if isUnmarked {
			r.Marks = nil
		}
		want := slices.DeleteFunc(slices.Sorted(maps.Keys(names)), func(id int64) bool {
			return names[id] == "" || !isGone && !isUnmarked && len(slices.Compact(slices.Clone(seen[id]))) == 1
		})
		got, err := config.moved(t.Context(), r, s.pass(0))
		if slices.Sort(got); err != nil || !slices.Equal(got, want) {
			t.Fatalf("seed %d: %v are scanned (error: %v), want %v, after %v", seed, got, err, want, seen)
		}
	}
}

func TestARenameLongBeforeARestoreBringsNoScan(t *testing.T) {
	s := newSite(t)
	for _, name := range []string{"first", "second"} {
		key, value := definition(busy, name)
		s.write(key, value, s.pass(0))
		s.check(s.findWitnesses(t.Context()))
	}
	s.cut(schema.Keys)
	if s.findWitnesses(t.Context()) == nil {
		t.Error("it has not read the definitions")
	}
	s.cut()
	s.check(s.AwaitBegun(t.Context(), s.pass(0))) // The restore is then known to have begun after the rename.
	task := s.put(restorePrefix+"a", "")
	s.await("a GC hold", func() bool { return s.holds.Load() == 1 })
	if r := s.ends(task); len(r.Filled) > 0 {
		t.Errorf("%v are scanned", r.Filled.ids())
	}
	s.await("its release", func() bool { return s.holds.Load() == 0 })
}
