package tables

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

// tenants is a store with a database for each hundred tables. Those have a hundred shapes, of 3.5 KB each.
type tenants struct {
	commenter
	shapes  [100]string
	commits chan *pullerv1.ReadResponse
	service *Service
	now     uint64
}

func startTenants(tb testing.TB, tables int) *tenants {
	s := &tenants{commenter: commenter{tables: tables}, commits: make(chan *pullerv1.ReadResponse), now: 1}
	for i := range s.shapes {
		var columns []string
		for c := range 8 {
			columns = append(columns, fmt.Sprintf(`{"id":%d,"name":{"O":"c%d_%d","L":"c%[2]d_%[3]d"},"offset":%[3]d,"origin_default":null,"origin_default_bit":null,`+
				`"default":null,"default_bit":null,"default_is_expr":false,"generated_expr_string":"","generated_stored":false,"dependences":null,`+
				`"type":{"Tp":8,"Flag":0,"Flen":20,"Decimal":0,"Charset":"binary","Collate":"binary","Elems":null,"ElemsIsBinaryLit":null,"Array":false},`+
				`"state":5,"comment":"","hidden":false,"change_state_info":null,"version":2}`, c+1, i, c))
		}
		s.shapes[i] = strings.Join(columns, ",")
	}
	s.service = New(Config{
		Catalog: s, Read: s.read, Now: func() uint64 { return 1 }, Upcoming: func(keys.Set, uint64) {}, MemoryBytes: 1 << 40, Logger: slog.New(slog.DiscardHandler),
	})
	s.service.findTiDB = func() {} // so it asks for no imports
	tb.Cleanup(s.service.stop)
	s.await(tb)
	return s
}

func (s *tenants) await(tb testing.TB) {
	if _, err := s.service.Definitions(tb.Context(), nil, s.now); err != nil {
		tb.Fatal(err)
	}
}

func (s *tenants) define(encoded []byte, table int, ts uint64) []byte {
	value := fmt.Appendf(nil, `{"id":%d,"name":{"O":"t%d"},"cols":[%s],"state":5,"comment":"%d"}`, 1_000_000+table, table%100, s.shapes[table%100], ts)
	return change.Append(encoded, &change.Change{Key: field(fmt.Sprint("DB:", 1+table/100), fmt.Sprint("Table:", 1_000_000+table)), Value: value, CommitTS: ts})
}

func (s *tenants) read(ctx context.Context, _ keys.Set, _ uint64, snapshot bool, take func(*pullerv1.ReadResponse) error) (err error) {
	if snapshot {
		last := &pullerv1.ReadResponse{Pages: []*pullerv1.Progress{{Range: keys.Everything.Proto()}}}
		for table := 0; table < s.tables && err == nil; table++ {
			if err = take(&pullerv1.ReadResponse{Changes: s.define(nil, table, 1)}); table%100 == 0 {
				value := fmt.Appendf(nil, `{"id":%d,"db_name":{"O":"tenant%d"},"state":5}`, 1+table/100, table/100)
				last.Changes = change.Append(last.Changes, &change.Change{Key: field("DBs", fmt.Sprint("DB:", 1+table/100)), Value: value})
			}
		}
		return take(last)
	}
	for err == nil {
		select {
		case message := <-s.commits:
			err = take(message)
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// alter commits a DDL of one table, and returns once that is resolved.
func (s *tenants) alter(tb testing.TB, table int) {
	s.now++
	s.commits <- &pullerv1.ReadResponse{Changes: s.define(nil, table, s.now), ResolvedTs: s.now}
	s.await(tb)
}

// work has jobs on a few tables, or on one table of many. None should cost more in a larger store.
func (s *tenants) work(tb testing.TB) map[string]func() {
	ctx, tenant := tb.Context(), 0
	check := func(_ any, err error) {
		if err != nil {
			tb.Fatal(err)
		}
	}
	every := []string{"*.*"}
	withholding := view.Spec{Tables: []string{"tenant1.*", "!tenant1.t1"}}
	kept := new(keptStatus)
	narrowing, _ := view.Parse(view.Spec{Tables: every, Columns: []string{"!c0_1"}})
	return map[string]func(){
		"new rules": func() {
			tenant++
			check(s.service.Keys(ctx, []string{"tenant2.t1*", "tenant3.t7", fmt.Sprint("later", tenant, ".*")}))
		},
		"a create that withholds": func() {
			rules, _ := view.Parse(withholding)
			trail, err := s.service.Trail(ctx, filter.EveryTable, s.now, s.now, rules)
			check(nil, err)
			check(rules.Resolve(trail, view.Command{Given: withholding}))
		},
		"a DDL and the keys of all tables": func() {
			s.alter(tb, 5)
			check(s.service.Keys(ctx, every))
		},
		"a DDL and a status of all tables": func() {
			s.alter(tb, 5)
			kept.follow(narrowing, s.service.furthest().selection(every))
		},
		"a stream of raw keys": func() {
			check(nil, s.service.when(ctx, 1, 1, func(k *known) {
				history, scope := k.concerning(&catalog.Subscription{}, keysOf(k.selection([]string{"tenant2.*"}).at(1)))
				history.List(1, scope)
			}))
		},
	}
}

func allocated(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestWorkOnAFewTablesTakesNoMemoryForTheOthers(t *testing.T) {
	small, large := startTenants(t, 400).work(t), startTenants(t, 10_000).work(t)
	for name := range small {
		small[name]()
		large[name]()
		if few, many := allocated(small[name]), allocated(large[name]); many > 2*few+10_000 {
			t.Errorf("%s takes %d bytes among 400 tables, and %d among 10,000", name, few, many)
		}
	}
}

func TestAStatusFollowsTheDDLsOfItsTables(t *testing.T) {
	s, tables := startTenants(t, 200), []string{"tenant1.*", "!tenant1.t1"}
	rules, _ := view.Parse(view.Spec{Tables: tables})
	trail, _ := s.service.Trail(t.Context(), filter.EveryTable, 1, 1, rules)
	resolved, _ := rules.Resolve(trail, view.Command{Given: view.Spec{Tables: tables}})
	rules, _ = view.Parse(view.Spec{Tables: tables, List: resolved.List})
	kept := new(keptStatus)
	for i, step := range []struct {
		id         int
		name, want string
	}{
		{1, "_extra_new", "waits _extra_new"}, {2, "extra", "waits extra, shadow tenant1._extra_new"}, {2, "", "waits _extra_new"},
		{1, "_t2_gho", "shadow tenant1._t2_gho"}, {1, "", ""},
	} {
		c := change.Change{Key: field("DB:2", fmt.Sprint("Table:", 5000+step.id)), CommitTS: s.now + 1}
		if s.now++; step.name != "" {
			c.Value = fmt.Appendf(nil, `{"id":%d,"name":{"O":%q},"cols":[%s],"state":5}`, 5000+step.id, step.name, s.shapes[2])
		}
		s.commits <- &pullerv1.ReadResponse{Changes: change.Append(nil, &c), ResolvedTs: s.now}
		s.await(t)
		var got []string
		status := kept.follow(rules, s.service.furthest().selection(tables))
		for _, table := range status.Waiting {
			got = append(got, "waits "+table.Name)
		}
		for _, name := range status.Shadows {
			got = append(got, "shadow "+name)
		}
		if strings.Join(got, ", ") != step.want {
			t.Errorf("after step %d it says %q, want %q", i, got, step.want)
		}
	}
}

func TestALegThatGoesFurtherBackSaysThatItWaitsForTheDefinitions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, resume := &commenter{tables: 3}, make(chan struct{})
		s := store.serve(t, 1000)
		expectComments(t, s, lastDDL, store.tables)
		s.config.Read = func(ctx context.Context, set keys.Set, ts uint64, snapshot bool, take func(*pullerv1.ReadResponse) error) error {
			return store.read(ctx, set, ts, snapshot, func(message *pullerv1.ReadResponse) error {
				if len(message.Pages) > 0 {
					<-resume
				}
				return take(message)
			})
		}
		go func() { _, _ = s.Definitions(t.Context(), nil, 1) }()
		synctest.Wait()
		early, late := &pullerv1.Leg{ProgressTs: 1}, &pullerv1.Leg{ProgressTs: lastDDL}
		if !strings.Contains(s.Loading(early), "it has 30 KiB") || s.Loading(late) != "" {
			t.Errorf("that leg waits for %q, and a later one for %q", s.Loading(early), s.Loading(late))
		}
		close(resume)
		if _, err := s.Definitions(t.Context(), nil, 1); err != nil || s.Loading(early) != "" {
			t.Errorf("it still waits for %q (%v)", s.Loading(early), err)
		}
	})
}

var storeSizes = []int{10_000, 100_000, 1_000_000}

func BenchmarkLoad(b *testing.B) {
	for _, tables := range storeSizes {
		b.Run(fmt.Sprint(tables), func(b *testing.B) {
			var s *tenants
			for b.Loop() {
				s = startTenants(b, tables)
			}
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			b.ReportMetric(float64(stats.HeapAlloc)/float64(b.N*s.tables), "kept-B/table")
		})
	}
}

func BenchmarkWork(b *testing.B) {
	for _, tables := range storeSizes {
		b.Run(fmt.Sprint(tables), func(b *testing.B) {
			for name, job := range startTenants(b, tables).work(b) {
				job()
				b.Run(name, func(b *testing.B) {
					for b.Loop() {
						job()
					}
				})
			}
		})
	}
}
