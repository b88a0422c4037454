package tables

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/tikv/client-go/v2/util/codec"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

func hashField(hash, field string) []byte {
	return codec.EncodeBytes(codec.EncodeUint(codec.EncodeBytes([]byte("m"), []byte(hash)), 'h'), []byte(field))
}

// modelStore has TiKV's rules for locks and timestamps, with each key on a node of its own, which is the worst case.
type modelStore struct {
	random *rand.Rand
	now    uint64
	// maxTS is the highest read of each key since its leader was elected, at electedTS.
	maxTS     map[string]uint64
	electedTS uint64
	locks     map[string]uint64
	stored    map[string][]change.Change
	// open has the start of each transaction that may yet commit, and unshown the commits that the feed has yet to bring.
	open    map[uint64]bool
	unshown []change.Change
	// concerned has the names that each commit concerns, or "" if all.
	concerned map[uint64][]string
	tables    map[uint64][]int64
	// turn lets another actor take a step.
	turn func()
}

func (m *modelStore) timestamp() uint64 {
	m.now = tso.Add(m.now, 1e6)
	return m.now
}

// commit yields between its steps. An async or one-phase commit takes no timestamp from the placement server.
func (m *modelStore) commit(yield func(struct{}) bool, writes map[string]string, names ...string) bool {
	start := m.timestamp()
	m.open[start] = true
	defer delete(m.open, start)
	ts, order := start+1, slices.Sorted(maps.Keys(writes))
	m.random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	for _, key := range order {
		yield(struct{}{})
		m.locks[key], ts = start, max(ts, m.maxTS[key]+1, m.electedTS+1)
	}
	if m.random.IntN(2) == 0 {
		yield(struct{}{})
		ts = m.timestamp()
	}
	committed := m.random.IntN(8) > 0
	for _, key := range order {
		yield(struct{}{})
		if delete(m.locks, key); committed {
			m.write(key, writes[key], ts, names)
		}
	}
	return committed
}

func (m *modelStore) write(key, value string, ts uint64, names []string) {
	c := change.Change{Key: []byte(key), Value: []byte(value), CommitTS: ts}
	if m.stored[key] = append(m.stored[key], c); schema.Keys.Contains(key) {
		m.unshown, m.concerned[ts], m.tables[ts] = append(m.unshown, c), names, append(m.tables[ts], schema.TableAt(key))
	}
}

func (m *modelStore) get(_ context.Context, wanted []string, ts uint64) (map[string][]byte, uint64, error) {
	values := make(map[string][]byte)
	for _, key := range wanted {
		if m.turn(); m.random.IntN(200) == 0 {
			m.maxTS, m.electedTS = make(map[string]uint64), m.timestamp()
			return nil, 0, errors.New("not the leader")
		}
		if m.maxTS[key] = max(m.maxTS[key], ts); m.locks[key] != 0 && m.locks[key] <= ts {
			return nil, m.locks[key], nil
		}
		for _, c := range m.stored[key] {
			if c.CommitTS <= ts {
				values[key] = c.Value
			}
		}
	}
	return values, 0, nil
}

// isAmong reports whether altered has each table that was written at ts, until then at least.
func (m *modelStore) isAmong(ts uint64, altered map[int64]uint64) bool {
	return !slices.ContainsFunc(m.tables[ts], func(id int64) bool { return altered[id] < ts })
}

// resolved is as far as a feed could say.
func (m *modelStore) resolved() uint64 {
	ts := m.timestamp()
	for start := range m.open {
		ts = min(ts, start)
	}
	for _, c := range m.unshown {
		ts = min(ts, c.CommitTS-1)
	}
	return ts
}

// runDDLs is TiDB's owner. It creates, alters, renames, truncates and drops tables of five names, and flashes back.
func (m *modelStore) runDDLs(yield func(struct{}) bool) {
	ids, lastID, version := make(map[string]int64), int64(10), int64(1000)
	key := func(id int64) string { return string(hashField("DB:2", fmt.Sprint("Table:", id))) }
	define := func(id int64, name string) string {
		return fmt.Sprintf(`{"id":%d,"name":{"O":%q},"state":5,"comment":"%d"}`, id, name, version)
	}
	step := func(diff string, writes map[string]string, names ...string) bool {
		for version++; !m.commit(yield, map[string]string{schema.VersionKey: fmt.Sprint(version)}); {
		}
		writes[schema.DiffKey(version)] = diff
		return m.commit(yield, writes, names...)
	}
	for yield(struct{}{}) {
		name, other := fmt.Sprint(m.random.IntN(5)), fmt.Sprint(m.random.IntN(5))
		old, id, next := ids[name], ids[name], name
		switch kind := m.random.IntN(40); {
		case old == 0 || kind < 8:
			lastID++
			id = lastID
		case kind < 20 && ids[other] == 0:
			next = other
		case kind < 26:
			next = ""
		case kind == 39:
			for !step(`{"type":62,"table_id":-1}`, map[string]string{}) {
			}
			for m.random.IntN(100) > 0 {
				yield(struct{}{})
			}
			m.write(key(id), define(id, name), m.timestamp(), []string{""})
			for !step(`{"type":62,"table_id":-1,"regenerate_schema_map":true}`, map[string]string{}) {
			}
			continue
		}
		writes := map[string]string{key(id): ""}
		if old != 0 {
			writes[key(old)] = ""
		}
		if next != "" {
			writes[key(id)] = define(id, next)
		}
		names := slices.DeleteFunc([]string{name, next}, func(n string) bool { return n == "" })
		if step(fmt.Sprintf(`{"schema_id":2,"table_id":%d,"old_table_id":%d}`, id, old), writes, names...) {
			delete(ids, name)
			ids[next] = id
		}
	}
}

func TestNoStreamIsToldUnchangedOverAWriteThatConcernsIt(t *testing.T) {
	type claim struct {
		name      string
		after, to uint64
		altered   map[int64]uint64
	}
	pastOthers := 0
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := &modelStore{
			random: random, now: 1 << 50, maxTS: make(map[string]uint64), locks: make(map[string]uint64), open: make(map[uint64]bool),
			stored: make(map[string][]change.Change), concerned: make(map[uint64][]string), tables: make(map[uint64][]int64),
		}
		m.write(schema.VersionKey, "1000", 1, nil)
		f := &follower{service: New(Config{Now: func() uint64 { return m.now }}), schema: schema.New()}
		f.schema.Load(hashField("DBs", "DB:2"), []byte(`{"id":2,"db_name":{"O":"shop"},"state":5}`))
		next, stop := iter.Pull(m.runDDLs)
		resolved, shown := m.timestamp(), make(map[uint64][]change.Change)
		f.showWrites(resolved)
		m.turn = func() {
			switch chance := random.IntN(100); {
			case chance < 10+int(seed%40):
				next()
			case chance < 50+int(seed%7)*5 && random.IntN(1+int(seed%5)*10) == 0 && len(m.unshown) > 0:
				i := random.IntN(len(m.unshown))
				c := m.unshown[i]
				m.unshown, shown[c.CommitTS] = slices.Delete(m.unshown, i, i+1), append(shown[c.CommitTS], c)
				for range 1 + random.IntN(2) { // A leg may repeat a change.
					f.noteWrite(c)
				}
				f.showWrites(resolved)
			case chance == 99 && random.IntN(3) == 0:
				resolved = max(resolved, m.resolved())
				for _, ts := range slices.Sorted(maps.Keys(shown)) {
					if ts <= resolved {
						f.schema.Apply(schema.Update{TS: ts, Writes: shown[ts]})
						delete(shown, ts)
					}
				}
				f.showWrites(resolved)
			}
		}
		var claims []claim
		v, sent := &versions{get: m.get}, make(map[string]uint64)
		altered := map[string]map[int64]uint64{"0": nil, "1": {}} // The second is ordered by table.
		for range 300 / (1 + seed%3*2) {
			for range random.IntN(1 + int(seed%3)*150) { // Several steps may pass between two reads.
				m.turn()
			}
			if v.read(t.Context(), m.timestamp(), resolved) != nil {
				continue
			}
			r := &round{recentWrites: *f.recent.Load()}
			r.completeTo = v.completeTo(r.resolved, r.writes)
			for _, name := range []string{"0", "1"} {
				if to := r.unchangedTo(audience{wanted: func(_, table string) bool { return table == name }}, sent[name], altered[name]); to > sent[name] {
					claims, sent[name] = append(claims, claim{name, r.resolved, to, maps.Clone(altered[name])}), to
				}
			}
		}
		stop() // The open DDL goes on to its end.
		for _, c := range claims {
			for ts, names := range m.concerned {
				if ts <= c.after || ts > c.to {
					continue
				}
				if pastOthers++; (slices.Contains(names, c.name) || slices.Contains(names, "")) && !m.isAmong(ts, c.altered) {
					t.Fatalf("seed %d: table %s was said to be unchanged over a write of %q", seed, c.name, names)
				}
			}
		}
	}
	if pastOthers < 1000 {
		t.Errorf("streams went past the unresolved DDLs of other tables only %d times", pastOthers)
	}
}

func TestOnlyStreamsWithRowsWaitingAreToldOfRoundsAndSlowThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, demands := &Service{ahead: newLookahead()}, []*wait.Demand{wait.NewDemand(), wait.NewDemand()}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var told [2]atomic.Uint64
		for i, demand := range demands {
			go s.sendUnchanged(demand.Attach(ctx), audience{}, false, func(message *pullerv1.ReadResponse) error {
				told[i].Store(message.Unchanged.ToTs)
				return nil
			})
		}
		want := func(first, second uint64, busy int64) {
			t.Helper()
			if synctest.Wait(); told[0].Load() != first || told[1].Load() != second || s.ahead.busy.Load() != busy {
				t.Errorf("they have been told of %d and %d, and %d count as busy", told[0].Load(), told[1].Load(), s.ahead.busy.Load())
			}
		}
		play := func(to uint64) {
			close(s.ahead.latest.Swap(&round{completeTo: to, replaced: make(chan struct{})}).replaced)
		}
		play(10)
		want(0, 0, 0)
		demands[0].Raise(25)
		want(10, 0, 1)
		play(30)
		want(30, 0, 0)
		play(40)
		demands[1].Raise(35)
		want(30, 40, 0)
	})
}
