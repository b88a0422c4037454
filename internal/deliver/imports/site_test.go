package imports

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// Only busy has a row at first. A backup's rows look older than anything.
const busy, target, lastID, backupTS = 5, 6, "8", 1

// site plays PD and the store for one watcher at a time. Its clock moves only when it is read, or told to.
type site struct {
	*testing.T
	*Watcher
	etcd             *clientv3.Client
	clock, safepoint atomic.Uint64
	dataDir          string
	stop             func()

	mu       sync.Mutex
	versions map[string][]version
	cutOff   keys.Set
	holds    atomic.Int32
}

type version struct {
	ts    uint64
	value string
}

func newSite(t *testing.T) *site {
	t.Parallel()
	s := &site{T: t, etcd: catalogtest.Etcd(t), dataDir: t.TempDir(), versions: make(map[string][]version)}
	s.write(schema.LastIDKey.Start, lastID, s.pass(time.Hour))
	s.fill(busy, s.pass(time.Hour))
	s.start()
	return s
}

func (*site) ClusterID() uint64                           { return 7 }
func (s *site) Now(context.Context) (uint64, error)       { return s.clock.Add(2), nil }
func (s *site) Safepoint(context.Context) (uint64, error) { return s.safepoint.Load(), nil }
func (s *site) pass(d time.Duration) uint64               { return s.clock.Add(tso.Add(2, d)) }

func (s *site) check(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

// start returns once the watcher knows the records, and has its witnesses.
func (s *site) start() {
	w := New(Config{Etcd: s.etcd, Placement: s, History: s, FirstRow: s.firstRow, Copy: scratch.Keep(filepath.Join(s.dataDir, "copy")), Logger: slog.New(slog.DiscardHandler)})
	ctx, cancel := context.WithTimeout(s.Context(), 5*time.Minute)
	var running sync.WaitGroup
	s.Watcher, s.stop = w, func() {
		cancel()
		running.Wait()
	}
	s.Cleanup(s.stop)
	s.check(w.findWitnesses(ctx))
	running.Go(func() { w.Run(ctx) })
	s.check(w.AwaitBegun(ctx, s.pass(0)))
}

// write deletes the key if value is empty.
func (s *site) write(key, value string, ts uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.versions[key] = append(s.versions[key], version{ts, value})
}

func rowOf(id int64) string              { return row.Range(id).Start + "1" }
func (s *site) fill(id int64, ts uint64) { s.write(rowOf(id), "row", ts) }

func (s *site) cut(ranges ...keys.Range) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cutOff = ranges
}

func (s *site) firstRow(_ context.Context, span keys.Range, ts uint64, _ bool) (key, value []byte, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, stored := range slices.Sorted(maps.Keys(s.versions)) {
		var latest string
		for _, v := range s.versions[stored] {
			if v.ts <= ts && span.Contains(stored) {
				latest = v.value
			}
		}
		if latest != "" {
			key, value, span.End = []byte(stored), []byte(latest), keys.Next(stored)
		}
	}
	if s.cutOff.Overlaps(span) {
		return nil, nil, errors.New("the shard is cut off")
	}
	return key, value, nil
}

func (s *site) await(what string, done func() bool) {
	s.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatal("gave up waiting for ", what)
		}
	}
}

func (s *site) put(key, value string) string {
	_, err := s.etcd.Put(s.Context(), key, value)
	s.check(err)
	return key
}

func (s *site) remove(prefix string) string {
	_, err := s.etcd.Delete(s.Context(), prefix, clientv3.WithPrefix())
	s.check(err)
	return prefix
}

// record waits for that of a key, with an end at or above until.
func (s *site) record(key string, until uint64) (found *Record) {
	s.Helper()
	s.await("the record of "+key, func() bool {
		return slices.ContainsFunc(s.Latest(), func(r *Record) bool {
			found = r
			return r.Source == key && r.Until >= until
		})
	})
	return found
}

// ends removes a task's key, and checks which tables are scanned for that.
func (s *site) ends(key string, filled ...int64) *Record {
	s.Helper()
	r := s.record(s.remove(key), 1)
	if !slices.Equal(r.Filled.ids(), filled) {
		s.Errorf("%s has filled %v, want %v", key, r.Filled.ids(), filled)
	}
	return r
}
