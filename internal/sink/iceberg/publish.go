package iceberg

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// placeProperty marks the tables that a sink at one place has created. It touches no others.
const placeProperty = "fairfeed.place"

const (
	// checkpointSummary is in each snapshot of the sink's. The table has every change up to then.
	checkpointSummary = "fairfeed.checkpoint"
	// subscriptionSummary has the name of the one that published it.
	subscriptionSummary = "fairfeed.subscription"
	// tagSummary has the id of the snapshot that the tag named while this one was current.
	tagSummary = "fairfeed.compacted-snapshot"
)

// loadOwn returns nil if there is no such table.
func (l *lake) loadOwn(ctx context.Context, n name) (*metadata, error) {
	switch m, err := l.catalog.load(ctx, n); {
	case m != nil && m.Properties[placeProperty] != l.identity.Place:
		return nil, destination.Permanentf("the catalog has a table %s that this sink has not created; drop that, or give the source's table another name with --route", n)
	case m != nil && m.FormatVersion != formatVersion:
		return nil, destination.Permanentf("somebody has given the table %s format %d, which the sink cannot write; drop the table, and the sink fills it again", n, m.FormatVersion)
	default:
		return m, err
	}
}

// isRefusal reports whether the error is the catalog's answer, and may concern only one table.
func isRefusal(err error) bool {
	return statusOf(err) != 0 && !isBusy(err) || destination.IsPermanent(err)
}

// confirm fails if a successor has claimed the place. It must come between the load of a table and a change to that table.
func (w *writer) confirm(ctx context.Context) error {
	numbers, err := w.states().numbers(ctx)
	if err == nil && lastOf(numbers) != w.number {
		return errDisplaced
	}
	return err
}

// inspect loads a table, and has it reloaded if somebody else has dropped it, written to it or restored it. Its files may be gone.
func (w *writer) inspect(ctx context.Context, t *table) (*metadata, error) {
	m, err := w.loadOwn(ctx, t.name)
	t.inspectedAt = time.Now()
	switch shown := m.shown(); {
	case err != nil:
	case shown != 0 && (shown == t.Head.ID || shown == t.inherited):
		t.Published = shown
	case t.Published != 0 && shown != t.Published:
		w.noteLost(t, fmt.Errorf("the catalog does not show the snapshot %d, which the sink last gave it", t.Published))
	}
	if m != nil { // Somebody may have added a column.
		t.layout.LastID = max(t.layout.LastID, m.LastColumnID)
	}
	return m, err
}

func (w *writer) noteLost(t *table, reason error) {
	w.part.Report(fmt.Errorf("table %s will be filled again: %w", t.name, reason))
	t.lack()
	t.Published = 0
}

// publish has the catalog show the table's head, if that is to be shown, and expires snapshots. It returns those that stay.
func (w *writer) publish(ctx context.Context, t *table) (kept []snapshot, _ error) {
	m, err := w.inspect(ctx, t)
	if err == nil && t.isShown && t.Published == 0 { // No snapshot would have told of a drop that took the files.
		if err = w.folderOf(t).checkFiles(ctx, t.manifests); errors.Is(err, fs.ErrNotExist) {
			w.noteLost(t, err)
			return nil, nil
		}
	}
	if err == nil && m == nil && t.isShown {
		m, err = w.catalog.stage(ctx, w.folderOf(t), map[string]string{
			placeProperty: w.identity.Place,
			// Other engines would take the files of a reload for orphans.
			"gc.enabled": "false",
			"write.metadata.delete-after-commit.enabled": "true", "write.metadata.previous-versions-max": strconv.Itoa(keptLinks),
		})
	}
	if err != nil || m == nil {
		return nil, err
	}
	u := update{schema: m.schema(m.CurrentSchema), lastColumnID: m.LastColumnID, refs: map[string]ref{}}
	if t.isShown {
		w.show(t, m, &u)
	}
	kept = u.expire(m, time.Now(), w.retain)
	// An owner's first commit also mends a hint that the last one has not lived to write.
	mendsHint := t.isShown && t.inherited == t.Head.ID && w.rest == nil
	if len(u.refs)+len(u.expiredRefs)+len(u.expired) > 0 || u.schema.ID != m.CurrentSchema || mendsHint {
		if err = w.confirm(ctx); err == nil {
			err = w.catalog.commit(ctx, t.name, m, u)
		}
		if err != nil {
			return nil, fmt.Errorf("table %s: %w", t.name, err)
		}
	}
	if t.isShown {
		t.Published, t.isSettled, t.inherited = t.Head.ID, true, 0
	}
	return kept, nil
}

// show adds to an update whatever the catalog lacks of the table: its schema, its snapshots and their names.
// So it also undoes what somebody has done to the columns or to the tag.
func (w *writer) show(t *table, m *metadata, u *update) {
	u.lastColumnID = max(m.LastColumnID, t.layout.LastID, exactColumn.ID)
	if wanted := t.layout.schema(); !u.schema.equal(wanted) {
		u.schema = wanted
		for _, known := range m.Schemas {
			if known.equal(wanted) {
				u.schema = known
				break
			}
			u.schema.ID = max(u.schema.ID, known.ID+1)
		}
	}
	sequence, now := m.LastSequence, max(time.Now().UnixMilli(), m.LastUpdated+1)
	add := func(v version, parent, at int64) (summary map[string]string) {
		sequence = max(sequence+1, v.Sequence)
		summary = map[string]string{"operation": "overwrite", subscriptionSummary: w.part.Name, checkpointSummary: strconv.FormatUint(v.ResumeTS, 10)}
		if v.Watermark != 0 {
			summary["fairfeed.watermark"] = strconv.FormatUint(v.Watermark, 10)
			summary["fairfeed.watermark-time"] = tso.Time(v.Watermark).UTC().Format(time.RFC3339Nano)
		}
		u.added = append(u.added, snapshot{v.ID, parent, sequence, at, w.uri(v.List), summary, u.schema.ID})
		return summary
	}
	tagged := m.Refs[compactedTag].Snapshot
	if t.Compacted.ID != 0 && t.Compacted.ID != tagged {
		if t.Compacted != t.Head && !m.has(t.Compacted.ID) {
			add(t.Compacted, 0, w.timeOf(t.Compacted, m, now))
		}
		tagged, u.refs[compactedTag] = t.Compacted.ID, ref{Snapshot: t.Compacted.ID, Type: "tag"}
	}
	if !m.has(t.Head.ID) {
		var parent int64
		if t.extends {
			parent = m.shown()
		}
		add(t.Head, parent, now)[tagSummary] = strconv.FormatInt(tagged, 10)
	}
	if m.shown() != t.Head.ID {
		u.refs[mainBranch] = ref{Snapshot: t.Head.ID, Type: "branch"}
	}
}

// mostBackdating is within the minute by which some REST catalogs let a snapshot precede the last.
const mostBackdating = 50 * time.Second

// timeOf dates a compacted version before the snapshots that have overtaken its compaction, so that time orders them as their rows do.
func (w *writer) timeOf(v version, m *metadata, now int64) int64 {
	at := now
	for _, s := range m.Snapshots {
		if checkpoint, _ := strconv.ParseUint(s.Summary[checkpointSummary], 10, 64); checkpoint > v.ResumeTS {
			at = min(at, s.Time-1)
		}
	}
	if w.rest != nil {
		return max(at, now-mostBackdating.Milliseconds())
	}
	return at
}

// expire takes away the names that are past their age, and the snapshots that have had no name for retain.
func (u *update) expire(m *metadata, now time.Time, retain time.Duration) (kept []snapshot) {
	stays := map[int64]bool{m.shown(): true}
	for name, r := range m.Refs {
		if r.MaxAge > 0 && name != mainBranch && name != compactedTag && now.UnixMilli()-m.snapshot(r.Snapshot).Time > r.MaxAge {
			u.expiredRefs = append(u.expiredRefs, name)
		} else {
			stays[r.Snapshot] = true
		}
	}
	for _, r := range u.refs {
		stays[r.Snapshot] = true
	}
	all := slices.Concat(m.Snapshots, u.added)
	slices.SortFunc(all, func(a, b snapshot) int {
		return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Sequence, b.Sequence))
	})
	for i, s := range all {
		if i+1 == len(all) || all[i+1].Time >= now.Add(-retain).UnixMilli() {
			tagged, _ := strconv.ParseInt(s.Summary[tagSummary], 10, 64)
			stays[s.ID], stays[tagged] = true, true
		}
	}
	for _, s := range all {
		if stays[s.ID] {
			kept = append(kept, s)
		} else {
			u.expired = append(u.expired, s.ID)
		}
	}
	return kept
}

// drop takes a table from the catalog, and then its files. It reports whether the table may be forgotten.
// One that the catalog has never been known to show holds up nothing while the catalog refuses its name.
func (w *writer) drop(ctx context.Context, t *table) (isGone bool, _ error) {
	m, err := w.catalog.load(ctx, t.name)
	if err != nil && (!isRefusal(err) || t.Published != 0) {
		return false, err
	}
	isGone = err == nil || statusOf(err) == http.StatusBadRequest
	if m != nil && m.Properties[placeProperty] == w.identity.Place {
		if err = w.confirm(ctx); err == nil {
			err = w.catalog.drop(ctx, t.name, m)
		}
		if err != nil {
			return false, err
		}
	}
	f := w.folderOf(t)
	f.state++ // This owner is writing no file, and a successor's claim would take a number.
	if err := f.sweep(ctx, nil, nil); err != nil {
		return false, err
	}
	for _, inside := range []string{dataFolder, metadataFolder, ""} {
		_ = w.direct.Remove(ctx, t.path(inside)) // A folder with others' files stays.
	}
	return isGone, nil
}
