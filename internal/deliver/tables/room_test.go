package tables

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/tikv/client-go/v2/util/codec"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

const commentBytes, lastDDL = 10 << 10, 100

// commenter is a store whose tables get a long new comment at each timestamp up to lastDDL. Its history comes in key order.
type commenter struct {
	Catalog
	tables int
	reads  atomic.Int64
}

func (*commenter) All() []*catalog.Subscription { return nil }

func field(hash, name string) []byte {
	return codec.EncodeBytes(codec.EncodeUint(codec.EncodeBytes([]byte("m"), []byte(hash)), 'h'), []byte(name))
}

func comment(ts uint64) string { return fmt.Sprintf("%*d", commentBytes, ts) }

func (c *commenter) read(ctx context.Context, _ keys.Set, from uint64, snapshot bool, take func(*pullerv1.ReadResponse) error) error {
	first, last, end := from+1, uint64(lastDDL), &pullerv1.ReadResponse{ResolvedTs: lastDDL}
	if c.reads.Add(1); snapshot {
		first, last = from, from
		end.Changes = change.Append(nil, &change.Change{Key: field("DBs", "DB:1"), Value: []byte(`{"id":1,"db_name":{"O":"d"},"state":5}`)})
		end.Pages = []*pullerv1.Progress{{Range: keys.Everything.Proto()}}
	}
	for id := 2; id < 2+c.tables; id++ {
		for ts := first; ts <= last; ts++ {
			value := fmt.Appendf(nil, `{"id":%d,"name":{"O":"t%[1]d"},"state":5,"comment":%q,"cols":[{"id":1,"name":{"O":"c"},"state":5,"type":{"Tp":3}}]}`, id, comment(ts))
			if err := take(&pullerv1.ReadResponse{Changes: change.Append(nil, &change.Change{Key: field("DB:1", fmt.Sprint("Table:", id)), Value: value, CommitTS: ts})}); err != nil {
				return err
			}
		}
	}
	if err := take(end); err != nil {
		return err
	}
	<-ctx.Done()
	return ctx.Err()
}

// serve has memory for so many versions of a table.
func (c *commenter) serve(t *testing.T, versions int64) *Service {
	s := New(Config{Catalog: c, Read: c.read, Now: func() uint64 { return lastDDL }, Upcoming: func(keys.Set, uint64) {}, MemoryBytes: versions * commentBytes, Logger: slog.New(slog.DiscardHandler)})
	s.findTiDB = func() {} // so it asks for no imports
	t.Cleanup(s.stop)
	return s
}

func expectComments(t *testing.T, s *Service, ts uint64, count int) {
	t.Helper()
	tables, err := s.Definitions(t.Context(), []string{"*.*"}, ts)
	if err != nil || len(tables) != count {
		t.Fatalf("at %d it has %d tables (error: %v)", ts, len(tables), err)
	}
	for _, table := range tables {
		if table.Comment != comment(ts) {
			t.Fatalf("at %d, %s is as of %s", ts, table.Name, strings.TrimSpace(table.Comment))
		}
	}
	synctest.Wait()
}

func TestDefinitionsThatDoNotFitAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &commenter{tables: 20}
		s := store.serve(t, 10)
		for range 2 {
			if _, err := s.Keys(t.Context(), []string{"*.*"}); err == nil || !strings.Contains(err.Error(), "--memory-limit") || store.reads.Load() != 1 {
				t.Fatalf("after %d reads it says %v", store.reads.Load(), err)
			}
		}
		expectComments(t, store.serve(t, 30), lastDDL, store.tables)
	})
}

func TestUnresolvedDefinitionsThatDoNotFitAreReadAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &commenter{tables: 2}
		s := store.serve(t, 300)
		for ts := range uint64(lastDDL) {
			expectComments(t, s, ts+1, store.tables)
		}
		if store.reads.Load() < 5 || s.followers[0].unresolvedBytes != 0 {
			t.Errorf("it has read %d times, and counts %d bytes", store.reads.Load(), s.followers[0].unresolvedBytes)
		}
	})
}

func TestDDLsThatDoNotFitHoldUpOnlyThoseWhoAreBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := (&commenter{tables: 1}).serve(t, 40)
		expectComments(t, s, lastDDL, 1)
		expectTrail(t, s)
		expectComments(t, s, lastDDL, 1)
		expectComments(t, s, lastDDL-20, 1)
	})
}

func TestTheFurthestFollowerForgetsWhatDoesNotFit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := (&commenter{tables: 1}).serve(t, 40)
		expectComments(t, s, 1, 1)
		synctest.Wait()
		if history := s.furthest().history; history.To != lastDDL || len(history.After(0)) > 40 {
			t.Errorf("it has %d DDLs, up to %d", len(history.After(0)), history.To)
		}
	})
}

func TestRulesAreComparedAcrossMoreDDLsThanFit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := (&commenter{tables: 1}).serve(t, 40)
		expectComments(t, s, lastDDL, 1)
		difference, err := s.Compare(t.Context(), &catalog.Subscription{Tables: []string{"*.*"}}, catalog.Rules{Tables: []string{"other.*"}}, 1)
		if err != nil || !slices.Equal(difference.Added, row.Ranges([]int64{2})) {
			t.Fatalf("it finds %+v (error: %v)", difference, err)
		}
	})
}

// expectTrail wants every version of a commenter's one table.
func expectTrail(t *testing.T, s *Service) {
	t.Helper()
	trail, err := s.Trail(t.Context(), []string{"*.*"}, 1, lastDDL)
	if err != nil || len(trail) != lastDDL+1 {
		t.Fatalf("the trail has %d steps (error: %v)", len(trail), err)
	}
	for i, makeStep := range trail[:lastDDL] {
		if step := makeStep(); step.TS != uint64(i+1) || step.Changes[0].After.Comment != comment(step.TS) {
			t.Fatalf("step %d is at %d, and as of %s", i, step.TS, strings.TrimSpace(step.Changes[0].After.Comment))
		}
	}
	synctest.Wait()
}

func TestALongTrailIsReadOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &commenter{tables: 1}
		s := store.serve(t, 40)
		expectTrail(t, s)
		reads := store.reads.Load()
		if expectTrail(t, s); store.reads.Load() != reads {
			t.Error("it has read the store again")
		}
	})
}

func TestATrailThatDoesNotEvenFitPackedIsRefusedAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, all, other := (&commenter{tables: 1}).serve(t, 10), []string{"*.*"}, []string{"other.*"}
		if _, err := s.Trail(t.Context(), all, 1, lastDDL); err == nil || !strings.Contains(err.Error(), "--memory-limit") {
			t.Fatalf("it gives %v", err)
		}
		if s.CheckRoom(all, 1) == nil || s.CheckRoom(other, 1) != nil {
			t.Errorf("its status says %v, and another's %v", s.CheckRoom(all, 1), s.CheckRoom(other, 1))
		}
		if _, err := s.Trail(t.Context(), other, 1, lastDDL); err != nil {
			t.Error(err)
		}
		expectComments(t, s, 1, 1)
		expectComments(t, s, lastDDL, 1)
	})
}

func TestReadersAtManyPositionsAllGetEveryDDL(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := (&commenter{tables: 2}).serve(t, 20)
		var readers sync.WaitGroup
		for from := uint64(1); from < lastDDL; from += 13 {
			readers.Go(func() {
				last := from
				err := s.when(t.Context(), from, lastDDL, func(k *known) {
					for _, commit := range k.between(k.from, k.to) {
						if last++; commit.TS != last || len(commit.Changes) != 2 {
							t.Errorf("in place of %d it has %d changes at %d", last, len(commit.Changes), commit.TS)
						}
					}
				})
				if err != nil || last != lastDDL {
					t.Errorf("from %d it has come to %d (error: %v)", from, last, err)
				}
			})
		}
		readers.Wait()
	})
}

func TestAnExpiredPositionFailsNobodyElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, answer := &commenter{tables: 1}, make(chan struct{})
		s := store.serve(t, 40)
		s.config.Read = func(ctx context.Context, set keys.Set, ts uint64, snapshot bool, take func(*pullerv1.ReadResponse) error) error {
			if <-answer; ts == 1 {
				return status.Error(codes.OutOfRange, "gone")
			}
			return store.read(ctx, set, ts, snapshot, take)
		}
		ask := func(ts uint64, want codes.Code) {
			if _, err := s.Definitions(t.Context(), []string{"*.*"}, ts); status.Code(err) != want {
				t.Errorf("at %d it says %v", ts, err)
			}
		}
		go ask(1, codes.OutOfRange)
		synctest.Wait()
		go ask(lastDDL, codes.OK)
		synctest.Wait()
		close(answer)
		synctest.Wait()
	})
}

func (*commenter) Progress(*catalog.Subscription) catalog.Progress { return nil }
