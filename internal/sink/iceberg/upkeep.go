package iceberg

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/internal/base/contain"
)

const (
	// A table is compacted before its time once it has so many manifests, or files of equality deletes.
	mostManifests, mostDeletes = 100, 64
	concurrentJobs             = 2
	// jobBytes is about what a compaction holds of its files.
	jobBytes = 16 << 20
)

// job is a table's compaction or sweep. It runs beside the stream, on what the table had at a commit. A table has one at a time.
type job struct {
	cancel context.CancelFunc
	// The rest is set before done is closed.
	done chan struct{}
	err  error
	// manifests takes the place of the table's first replaced ones. compacted, unless zero, has only those.
	manifests []manifest
	replaced  int
	compacted version
}

func (w *writer) startJob(t *table, run func(context.Context, *job) error) {
	ctx, cancel := context.WithCancel(w.ctx)
	j := &job{cancel: cancel, done: make(chan struct{})}
	t.job = j
	w.jobs.Go(func() {
		defer close(j.done)
		defer cancel()
		if j.err = w.jobSlots.Acquire(ctx, 1); j.err == nil {
			defer w.jobSlots.Release(1)
			j.err = contain.Run(func() error { return run(ctx, j) })
		}
	})
}

func (t *table) cancelJob() {
	if t.job != nil {
		t.job.cancel()
		<-t.job.done
		t.job = nil
	}
}

// adoptJob takes the result of a job that has ended. One that has failed is tried again at its next time.
func (w *writer) adoptJob(t *table) {
	j := t.job
	if j == nil {
		return
	}
	select {
	case <-j.done:
	default:
		return
	}
	switch t.job = nil; {
	case errors.Is(j.err, fs.ErrNotExist):
		w.noteLost(t, j.err)
	case j.err != nil:
		w.part.Report(fmt.Errorf("the upkeep of table %s: %w", t.name, j.err))
		t.isCompact = false
	case j.replaced > 0:
		t.manifests, t.Compacted, t.isChanged = slices.Concat(j.manifests, t.manifests[j.replaced:]), j.compacted, true
		if t.Compacted.Sequence <= t.reshapedAfter {
			t.Compacted = version{}
		}
	}
}

func (w *writer) isCompactionDue(t *table) bool {
	since := time.Since(t.compactedAt)
	isCrowded := func() bool { return len(t.manifests) >= mostManifests || t.deleteFiles() >= mostDeletes }
	return !t.isCompact && !t.Lacking && len(t.manifests) > 0 && (since >= w.compactInterval || since >= w.flushInterval && isCrowded())
}

func (w *writer) startCompaction(t *table) {
	f, layout, columns, manifests, head, isShown := w.folderOf(t), t.layout, t.columns, t.manifests, t.Head, t.isShown
	t.isCompact, t.compactedAt = true, time.Now()
	w.startJob(t, func(ctx context.Context, j *job) error {
		w.part.Memory.Add(jobBytes)
		defer w.part.Memory.Add(-jobBytes)
		before := filesOf(manifests)
		after, err := f.compact(ctx, before, columns, head.Sequence)
		if err != nil || len(manifests) <= 2 && len(after) == len(before) && !slices.ContainsFunc(after, func(f *file) bool { return !slices.Contains(before, f) }) {
			return err
		}
		head.ID, j.replaced = newSnapshotID(), len(manifests)
		if j.manifests, err = f.writeManifests(ctx, layout, after, statusExisting, head.ID, head.Sequence); err == nil && isShown {
			err = f.writeList(ctx, layout, j.manifests, &head)
			j.compacted = head
		}
		return err
	})
}

// startSweep takes the lists of the catalog's snapshots.
func (w *writer) startSweep(t *table, lists []string) {
	f := w.folderOf(t)
	var own []string
	for _, v := range []version{t.Head, t.Compacted} {
		if v.List != "" {
			own = append(own, w.uri(v.List))
		}
	}
	t.sweptAt = time.Now()
	w.startJob(t, func(ctx context.Context, _ *job) error { return f.sweep(ctx, own, lists) })
}

// sweep removes the sink's files to which no list leads, of the state's or of the catalog's. Even a former owner's is right, since it
// spares the files for later states, and those use no earlier ones that the state's lists lack. So these lists must be there.
func (f folder) sweep(ctx context.Context, own, shown []string) error {
	isUsed := map[string]bool{}
	for i, list := range slices.Concat(own, shown) {
		if err := f.mark(ctx, list, isUsed); err != nil && (i < len(own) || !errors.Is(err, fs.ErrNotExist)) {
			return err
		}
	}
	var removals errgroup.Group
	removals.SetLimit(concurrentTables)
	for _, inside := range []string{dataFolder, metadataFolder} {
		names, err := f.place.List(ctx, f.table.path(inside), "")
		if err != nil {
			return errors.Join(err, removals.Wait())
		}
		for _, name := range names {
			var state uint64
			if _, err := fmt.Sscanf(name, namePattern, &state); err == nil && state < f.state && !isUsed[f.uri(f.table.path(inside, name))] {
				removals.Go(func() error { return f.place.Remove(ctx, f.table.path(inside, name)) })
			}
		}
	}
	return removals.Wait()
}

// mark follows a list or a manifest, which may be another engine's.
func (f folder) mark(ctx context.Context, list string, isUsed map[string]bool) error {
	type listed struct {
		Path string `avro:"manifest_path"`
		File struct {
			Path string `avro:"file_path"`
		} `avro:"data_file"`
	}
	if isUsed[list] {
		return nil
	}
	isUsed[list] = true
	records, _, err := readAvro[listed](ctx, f.lake, list)
	for i := 0; i < len(records) && err == nil; i++ {
		if isUsed[records[i].File.Path] = true; records[i].Path != "" {
			err = f.mark(ctx, records[i].Path, isUsed)
		}
	}
	return err
}
