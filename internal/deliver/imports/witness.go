package imports

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

const (
	// The witnesses are read again after leastRest, or after restFactor times as long as they took.
	leastRest, restFactor = 30 * time.Second, 50
	// No table is emptied, and filled by an import, within proofStep. A task whose start is less sure than longestDoubt gets no proof.
	proofStep, longestDoubt = time.Second, time.Minute
	// proofReads is how many tables a proof reads at once.
	proofReads = 4
)

// witness is a row that was in the store before PD's etcd passed revision.
//
// An import fills only empty tables, so such a row can spare its table a scan. It must have been read
// before the task began: ingested rows can have any timestamp, so no later read tells them from old ones.
// The same goes for its table's name, of which it has the mark.
type witness struct {
	key      string
	mark     uint32
	revision int64
}

// KeepWitnesses notes one row of each table until ctx ends.
func (w *Watcher) KeepWitnesses(ctx context.Context) {
	for more, told := true, false; more; {
		began := time.Now()
		switch err := w.findWitnesses(ctx); {
		case ctx.Err() != nil:
		case err != nil:
			w.config.Logger.Warn("cannot tell which tables have rows, so an import may have more of them scanned", "error", err)
		case !told:
			told = true
			w.config.Logger.Info("knows which tables have rows", "tables", len(*w.witnesses.Load()), "took", time.Since(began))
		}
		more = wait.Sleep(ctx, max(leastRest, restFactor*time.Since(began)))
	}
}

// findWitnesses keeps the former ones of the tables that it cannot read.
func (w *Watcher) findWitnesses(ctx context.Context) error {
	now, err := w.config.now(ctx)
	if err != nil {
		return err
	}
	// The names come first, since the rows of many tables can take longer than the store keeps them.
	homes, unread := w.config.homes(ctx, now)
	rows, unreadID := map[int64]string(nil), int64(leastID)
	if unread == nil {
		rows, unreadID, unread = w.config.someRows(ctx, now, *w.witnesses.Load())
	}
	call, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	response, err := w.config.Etcd.Get(call, cursorKey)
	if err != nil {
		return err
	}
	next := maps.Clone(*w.witnesses.Load())
	maps.DeleteFunc(next, func(id int64, former witness) bool {
		return id < unreadID && (rows[id] != former.key || homes.Mark(id) != former.mark) || former.revision > response.Header.Revision
	})
	for id, key := range rows {
		if next[id].key == "" {
			next[id] = witness{key, homes.Mark(id), response.Header.Revision}
		}
	}
	w.witnesses.Store(&next)
	return unread
}

// someRows is firstRows, but reads on from each table's former witness. The store steps over
// every deleted row before the first, and the head of a queue or of a table with a TTL has millions.
func (c *Config) someRows(ctx context.Context, ts uint64, former map[int64]witness) (rows map[int64]string, unreadID int64, err error) {
	rows, from := make(map[int64]string, len(former)), int64(leastID)
	for _, id := range slices.Sorted(maps.Keys(former)) {
		if unreadID, err = c.addFirstRows(ctx, rows, ts, from, id-1, nil); err != nil {
			return rows, unreadID, err
		}
		key, _, err := c.FirstRow(ctx, keys.Range{Start: former[id].key, End: row.Range(id).End}, ts, true)
		if err != nil {
			return rows, id, err
		}
		if from = id; key != nil { // Otherwise it may still have earlier rows.
			rows[id], from = string(key), id+1
		}
	}
	unreadID, err = c.addFirstRows(ctx, rows, ts, from, schema.MaxGivenID, nil)
	return rows, unreadID, err
}

// homes reads the definitions as of ts.
func (c *Config) homes(ctx context.Context, ts uint64) (schema.Homes, error) {
	homes := make(schema.Homes)
	return homes, c.History.Rows(ctx, keys.Set{schema.Keys}, ts, each(homes.Load))
}

// proof finds the tables that a task has left alone, as far as this puller's witnesses show.
type proof struct {
	*job[map[int64]uint32]
	// goneTS is from after the task's key went, or 0.
	goneTS atomic.Uint64
	// release ends the GC hold of a restore.
	release func()
}

// occupied returns the ids whose witnesses were there when r began, with their marks. Once r has gone, it waits for no shard.
func (w *Watcher) occupied(ctx context.Context, r *Record, goneTS *atomic.Uint64) (map[int64]uint32, error) {
	witnesses := *w.witnesses.Load()
	now, err := w.config.now(ctx)
	if err != nil || r.Found || tso.Sub(now, r.From) > longestDoubt {
		return nil, err
	}
	marks := make(map[int64]uint32)
	queue := slices.DeleteFunc(slices.Sorted(maps.Keys(witnesses)), func(id int64) bool { return witnesses[id].revision >= r.Revision })
	for len(queue) > 0 && ctx.Err() == nil {
		var reading sync.WaitGroup
		var stayed [proofReads]bool
		var errs [proofReads]error
		some := queue[:min(len(queue), proofReads)]
		for i, id := range some {
			reading.Go(func() { stayed[i], errs[i] = w.config.stayed(ctx, witnesses[id].key, r.From, now) })
		}
		reading.Wait()
		for i, id := range some {
			if stayed[i] {
				marks[id] = witnesses[id].mark
			} else if errs[i] != nil {
				queue = append(queue, id)
			}
		}
		if queue = queue[len(some):]; errors.Join(errs[:]...) != nil && goneTS.Load() != 0 {
			break
		}
	}
	return marks, ctx.Err()
}

// stayed reports whether a row was there from one timestamp to another.
func (c *Config) stayed(ctx context.Context, key string, from, to uint64) (bool, error) {
	for ts := from; ; ts = min(tso.Add(ts, proofStep), to) {
		found, _, err := c.FirstRow(ctx, keys.Range{Start: key, End: keys.Next(key)}, ts, true)
		if found == nil || ts >= to {
			return found != nil, err
		}
	}
}
