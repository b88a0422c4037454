package tables

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// In each round the source is flashed back, and then runs several imports at once among its DDLs.
// The operators act while those run, and again behind their ends, which a seek may skip.
func TestCopiesAreRightAfterRandomOperationsBehindImports(t *testing.T) {
	const rounds, operationsInAPhase = 3, 2
	im := startImporter(t)
	source := newSource(t, im.store, *seed)
	loads := &loader{im: im, source: source, etcd: must(clientv3.NewFromURL(im.pd)), nextKey: 6}
	defer loads.etcd.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	var all crew
	for number := range *operators * 3 / 4 {
		start := []fairfeedv1.SubscriptionSpec_Start{fairfeedv1.SubscriptionSpec_ROLLING, fairfeedv1.SubscriptionSpec_NOW}[number/2%2]
		all = append(all, newOperator(ctx, im.lab, source, number, uint32(1+number%3), number%2 == 0, start))
	}
	source.steps(40)
	all.each(t, (*operator).catchUp)
	quietly := func(work func()) {
		from := source.now()
		work()
		to := source.now()
		source.steps(5)
		for _, o := range all {
			o.quietFrom, o.quietTo = from, to
		}
	}
	for range rounds {
		quietly(func() { source.alterAlone(3) })
		flashBack := source.mark()
		source.alterAlone(4)
		source.steps(10)
		flashBack()
		t.Logf("flashed back at %d", source.now())
		for range 12 {
			loads.step()
			source.step()
		}
		all.each(t, func(o *operator) error { return o.operate(operationsInAPhase) })
		quietly(func() {
			source.alterAlone(2)
			loads.finish()
		})
		all.each(t, func(o *operator) error { return o.play(operationsInAPhase) })
	}
}

func (s *source) steps(count int) {
	for range count {
		s.step()
	}
}

// loader plays BR and Lightning.
type loader struct {
	im      *importer
	source  *source
	etcd    *clientv3.Client
	running []*load
	// signs counts the tasks and labels so far. No transaction writes a row whose key is as high as nextKey.
	signs   int
	nextKey int64
}

// load fills one physical id.
type load struct {
	tool     string
	labels   bool
	physical int64
	ts       uint64
	signs    []func() error
}

func (l *loader) step() {
	if len(l.running) < 2 {
		l.begin()
		return
	}
	switch i := l.source.random.IntN(len(l.running)); l.source.random.IntN(4) {
	case 0:
		l.ingest(l.running[i])
	case 1: // It fails, and goes on from its checkpoint.
		l.end(l.running[i])
		l.register(l.running[i])
	case 2:
		l.end(l.running[i])
		l.running = slices.Delete(l.running, i, i+1)
	default:
		l.begin()
	}
}

func (l *loader) begin() {
	s, next := l.source, &load{tool: "restore", ts: backupTS}
	createsTable := s.random.IntN(3) == 0
	if createsTable {
		l.register(next)
	}
	s.create()
	s.commit()
	if next.physical = s.tables[len(s.tables)-1].physical()[0]; !createsTable {
		next.tool, next.labels, next.ts = "lightning", s.random.IntN(2) == 0, s.now()
		l.register(next)
	}
	l.running = append(l.running, next)
}

func (l *loader) register(run *load) {
	run.signs = []func() error{must(l.im.control.RegisterTask(l.im.Context(), run.tool))}
	if run.labels {
		run.signs = append(run.signs, l.im.label(tableKeys(run.physical)))
	}
	l.signs += len(run.signs)
}

// ingest does nothing once a DDL has taken its id away.
func (l *loader) ingest(run *load) {
	s := l.source
	i := slices.IndexFunc(s.tables, func(t *table) bool { return slices.Contains(t.physical(), run.physical) })
	if i < 0 {
		return
	}
	l.nextKey++
	values := make(map[int64]int64)
	for _, id := range s.tables[i].columns {
		values[id] = l.nextKey
	}
	s.put(s.tables[i], [2]int64{run.physical, l.nextKey}, values)
	check(l.im, l.im.control.Ingest(l.im.Context(), run.ts, s.writes))
	l.im.Logf("%s, with labels: %t, ingests row [%d %d] at %d", run.tool, run.labels, run.physical, l.nextKey, s.now())
	maps.Copy(s.committed, s.writes)
	clear(s.writes)
}

func (l *loader) end(run *load) {
	l.ingest(run)
	for _, remove := range slices.Backward(run.signs) {
		check(l.im, remove())
	}
}

// finish ends them all, and returns once the time has passed at which the pullers' records say that they are scanned.
func (l *loader) finish() {
	for _, run := range l.running {
		l.end(run)
	}
	l.running = nil
	l.im.await("the imports' ends", func() bool {
		now, past := l.source.now(), 0
		for _, kv := range must(l.etcd.Get(l.im.Context(), "/tidb-imports-seen-by-fairfeed/", clientv3.WithPrefix())).Kvs {
			var record struct {
				Until uint64 `json:"until,string"`
			}
			if check(l.im, json.Unmarshal(kv.Value, &record)); record.Until != 0 && record.Until < now {
				past++
			}
		}
		return past == l.signs
	})
}
