package iceberg

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// placeProperty marks the tables that a sink at one place has created. It touches no others.
const placeProperty = "fairfeed.place"

// checkpointSummary is in each snapshot of the sink's. The table has every change up to then.
const checkpointSummary = "fairfeed.checkpoint"

// loadOwn returns nil if there is no such table.
func (l *lake) loadOwn(ctx context.Context, n name) (*metadata, error) {
	m, err := l.catalog.load(ctx, n)
	if m != nil && m.Properties[placeProperty] != l.identity.Place {
		return nil, destination.Permanentf("the catalog has a table %s that this sink has not created; drop that, or give the source's table another name with --route", n)
	}
	return m, err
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
	return m, err
}

func (w *writer) noteLost(t *table, reason error) {
	w.part.Report(fmt.Errorf("table %s will be filled again: %w", t.name, reason))
	t.lack()
	t.Published = 0
}

// publish has the catalog show the table's head, if that is to be shown, and expires snapshots. It returns the lists of those that stay.
func (w *writer) publish(ctx context.Context, t *table) (lists []string, _ error) {
	m, err := w.inspect(ctx, t)
	if err == nil && m == nil && t.isShown {
		m, err = w.catalog.create(ctx, t.name, w.uri(t.path()), map[string]string{
			placeProperty: w.identity.Place,
			// Other engines would take the files of a reload for orphans.
			"gc.enabled": "false",
			"write.metadata.delete-after-commit.enabled": "true", "write.metadata.previous-versions-max": strconv.Itoa(keptLinks),
		})
	}
	if err != nil || m == nil {
		return nil, err
	}
	u := update{lastColumnID: m.LastColumnID, refs: map[string]ref{}}
	if t.isShown {
		w.show(t, m, &u)
	} else if current := slices.IndexFunc(m.Schemas, func(s tableSchema) bool { return s.ID == m.CurrentSchema }); current >= 0 {
		u.schema = m.Schemas[current]
	}
	lists = u.expire(m, time.Now().Add(-w.retain))
	// An owner's first commit also mends a hint that the last one has not lived to write.
	if len(u.added)+len(u.expired) > 0 || t.isShown && t.inherited == t.Head.ID && !t.isSettled && w.rest == nil {
		if err := w.catalog.commit(ctx, t.name, m, u); err != nil {
			return nil, fmt.Errorf("table %s: %w", t.name, err)
		}
	}
	if t.isShown {
		t.Published, t.isSettled = t.Head.ID, true
	}
	return lists, nil
}

// show adds the table's schema and snapshots to an update.
func (w *writer) show(t *table, m *metadata, u *update) {
	u.schema, u.lastColumnID = t.layout.schema(), max(m.LastColumnID, t.layout.LastID, exactColumn.ID)
	for _, known := range m.Schemas {
		if slices.EqualFunc(u.schema.Fields, known.Fields, schemaField.equal) {
			u.schema.ID = known.ID
			break
		}
		u.schema.ID = max(u.schema.ID, known.ID+1)
	}
	if m.has(t.Head.ID) {
		return
	}
	sequence, now := m.LastSequence, max(time.Now().UnixMilli(), m.LastUpdated+1)
	add := func(v version) {
		sequence = max(sequence+1, v.Sequence)
		summary := map[string]string{"operation": "overwrite", checkpointSummary: strconv.FormatUint(v.ResumeTS, 10)}
		if v.Watermark != 0 {
			summary["fairfeed.watermark"] = strconv.FormatUint(v.Watermark, 10)
			summary["fairfeed.watermark-time"] = tso.Time(v.Watermark).UTC().Format(time.RFC3339Nano)
		}
		u.added = append(u.added, snapshot{v.ID, m.shown(), sequence, now, w.uri(v.List), summary, u.schema.ID})
	}
	if t.Compacted.ID != 0 && t.Compacted != t.Head && !m.has(t.Compacted.ID) {
		add(t.Compacted)
	}
	if add(t.Head); t.Compacted.ID != 0 {
		u.refs[compactedTag] = ref{t.Compacted.ID, "tag"}
	}
	u.refs[mainBranch] = ref{t.Head.ID, "branch"}
}

// expire takes away the snapshots that have no name, and that a later one had followed by the deadline. A reader of those has had its time.
func (u *update) expire(m *metadata, deadline time.Time) (lists []string) {
	isNamed := map[int64]bool{}
	for _, r := range m.Refs {
		isNamed[r.Snapshot] = true
	}
	all := slices.Concat(m.Snapshots, u.added)
	slices.SortFunc(all, func(a, b snapshot) int { return cmp.Compare(a.Sequence, b.Sequence) })
	for i, s := range all {
		if i+1 < len(m.Snapshots) && all[i+1].Time < deadline.UnixMilli() && !isNamed[s.ID] {
			u.expired = append(u.expired, s.ID)
		} else {
			lists = append(lists, s.List)
		}
	}
	return lists
}

// drop takes a table from the catalog, and then its files.
func (w *writer) drop(ctx context.Context, t *table) error {
	switch m, err := w.catalog.load(ctx, t.name); {
	case err != nil:
		return err
	case m != nil && m.Properties[placeProperty] == w.identity.Place:
		if err := w.catalog.drop(ctx, t.name); err != nil {
			return err
		}
	}
	if err := w.folderOf(t).sweep(ctx, nil, nil); err != nil {
		return err
	}
	for _, inside := range []string{dataFolder, metadataFolder, ""} {
		_ = w.place.Remove(ctx, t.path(inside)) // A folder with others' files stays.
	}
	return nil
}
