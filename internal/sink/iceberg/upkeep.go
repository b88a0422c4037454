package iceberg

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/internal/base/contain"
)

const (
	// A table is compacted before its time once it has so many manifests, or files of equality deletes.
	mostManifests, mostDeletes = 100, 64
	concurrentJobs             = 2
	// A compaction that is only for the tag's sake waits for so many times as long as the last one took.
	restFactor = 20
)

// jobBytes is about what a compaction may hold of its files. With less, it rewrites rows more often.
func (l *lake) jobBytes() int { return int(min(max(l.part.Memory.Limit()/8, 16<<20), 96<<20)) }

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
	// took is a compaction's time.
	took time.Duration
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
	switch t.job, t.compactionTook = nil, cmp.Or(j.took, t.compactionTook); {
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
	// The tag is missing or has rows that are void, or this flush has found the table idle.
	isTagDue := t.isShown && t.Compacted != t.Head && (t.Compacted.ID == 0 || t.Head.Sequence < w.state.Sequence) && since >= restFactor*t.compactionTook
	return !t.isCompact && !t.Lacking && len(t.manifests) > 0 && (since >= w.compactInterval || isTagDue || since >= w.flushInterval && isCrowded())
}

func (w *writer) startCompaction(t *table) {
	f, layout, columns, manifests, head, isShown := w.folderOf(t), t.layout, t.columns, t.manifests, t.Head, t.isShown
	t.isCompact, t.compactedAt = true, time.Now()
	w.startJob(t, func(ctx context.Context, j *job) error {
		began, held := time.Now(), int64(w.jobBytes())
		w.part.Memory.Add(held)
		defer func() {
			w.part.Memory.Add(-held)
			j.took = time.Since(began)
		}()
		before := filesOf(manifests)
		after, err := f.compact(ctx, before, columns, head.Sequence)
		if err != nil || len(manifests) <= 2 && len(after) == len(before) && !slices.ContainsFunc(after, func(f *file) bool { return !slices.Contains(before, f) }) {
			return err
		}
		head.ID, j.replaced = newSnapshotID(), len(manifests)
		if j.manifests, err = f.writeManifests(ctx, layout, after, head.ID, head.Sequence); err == nil && isShown {
			err = f.writeList(ctx, layout, j.manifests, &head)
			j.compacted = head
		}
		return err
	})
}

// startSweep takes the catalog's snapshots. It waits until the catalog has had the table for retain, since readers may have an
// earlier one that was dropped or renamed there, or is in another warehouse.
func (w *writer) startSweep(t *table, kept []snapshot) {
	t.sweptAt = time.Now()
	if !slices.ContainsFunc(kept, func(s snapshot) bool { return time.Since(time.UnixMilli(s.Time)) >= w.retain }) {
		return
	}
	f, manifests := w.folderOf(t), t.manifests
	var own, shown []string
	for _, v := range []version{t.Head, t.Compacted} {
		if v.List != "" {
			own = append(own, w.uri(v.List))
		}
	}
	for _, s := range kept {
		shown = append(shown, s.List)
	}
	w.startJob(t, func(ctx context.Context, _ *job) error {
		if err := f.sweep(ctx, own, shown); err != nil {
			return err
		}
		return f.checkFiles(ctx, manifests)
	})
}

// list returns the names in the place of the table's data and metadata.
func (f folder) list(ctx context.Context) (all []string, _ error) {
	for _, inside := range []string{dataFolder, metadataFolder} {
		names, err := f.place.List(ctx, f.table.path(inside), namePrefix)
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			all = append(all, f.table.path(inside, name))
		}
	}
	return all, nil
}

// checkFiles fails with fs.ErrNotExist unless the place has some manifests, and their files.
func (f folder) checkFiles(ctx context.Context, manifests []manifest) error {
	if len(manifests) == 0 {
		return nil
	}
	names, err := f.list(ctx)
	if err != nil {
		return err
	}
	exists := map[string]bool{}
	for _, name := range names {
		exists[f.uri(name)] = true
	}
	for _, m := range manifests {
		if !exists[m.Path] || slices.ContainsFunc(m.files, func(one *file) bool { return !exists[one.Path] }) {
			return fmt.Errorf("%s, or a file that it lists: %w", m.Path, fs.ErrNotExist)
		}
	}
	return nil
}

// sweep removes the sink's files to which no list leads, of the state's or of the catalog's. Even a former owner's is right, since it
// spares the files for later states, and those use no earlier ones that the state's lists lack. So these lists must be there.
// A file for a state beyond the next is from before the states were deleted.
func (f folder) sweep(ctx context.Context, own, shown []string) error {
	isUsed := map[string]bool{}
	for i, list := range slices.Concat(own, shown) {
		if err := f.mark(ctx, list, isUsed); err != nil && (i < len(own) || !errors.Is(err, fs.ErrNotExist)) {
			return err
		}
	}
	names, err := f.list(ctx)
	if err != nil {
		return err
	}
	numbers, err := f.states().numbers(ctx)
	last := lastOf(numbers)
	if err != nil || last+2 < f.state {
		return cmp.Or(err, errDisplaced)
	}
	var removals errgroup.Group
	removals.SetLimit(concurrentTables)
	for _, name := range names {
		var state uint64
		if _, err := fmt.Sscanf(path.Base(name), namePattern, &state); err == nil && (state < f.state || state > last+1) && !isUsed[path.Base(name)] {
			removals.Go(func() error { return f.place.Remove(ctx, name) })
		}
	}
	return removals.Wait()
}

// mark follows a list or a manifest, which may be another engine's. It goes by the last part of each path, since the place may have
// been reached by another. It fails with fs.ErrNotExist only for a file that no reader can find either.
func (f folder) mark(ctx context.Context, list string, isUsed map[string]bool) error {
	type listed struct {
		Path string `avro:"manifest_path"`
		File struct {
			Path string `avro:"file_path"`
		} `avro:"data_file"`
	}
	if isUsed[path.Base(list)] {
		return nil
	}
	isUsed[path.Base(list)] = true
	here := f.uri(f.table.path(metadataFolder, path.Base(list)))
	records, _, err := readAvro[listed](ctx, f.lake, here)
	if errors.Is(err, fs.ErrNotExist) && here != list {
		return fmt.Errorf("no file is removed while a snapshot has %s, which is not in the table's folder; drop its tag, if it has one", list)
	}
	for i := 0; i < len(records) && err == nil; i++ {
		if isUsed[path.Base(records[i].File.Path)] = true; records[i].Path != "" {
			err = f.mark(ctx, records[i].Path, isUsed)
		}
	}
	return err
}
