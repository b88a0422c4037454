package iceberg

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/fairfeed/fairfeed/internal/sink/files"
)

// folderCatalog is what Iceberg calls a Hadoop catalog: each table's metadata is a chain in its folder.
type folderCatalog struct{ place files.Place }

const hintFile = "version-hint.text"

func (c folderCatalog) chain(n name) chain {
	return chain{c.place, n.path(metadataFolder), "v", ".metadata.json"}
}

func (c folderCatalog) load(ctx context.Context, n name) (*metadata, error) {
	number, data, err := c.chain(n).last(ctx)
	if err != nil || number == 0 {
		return nil, err
	}
	m := &metadata{whole: data, version: number}
	if err := json.Unmarshal(data, m); err != nil {
		return nil, fmt.Errorf("%s: %w", c.chain(n).name(number), err)
	}
	return m, nil
}

// stage begins the chain at the state's number. A table has one commit for each state, so whatever a former owner has yet to
// add or remove for an earlier table of this name has a lower number.
func (folderCatalog) stage(_ context.Context, f folder, properties map[string]string) (*metadata, error) {
	return &metadata{isStaged: true, version: f.state, whole: toJSON(object{
		"format-version": formatVersion, "table-uuid": uuid.NewString(), "properties": properties, "last-partition-id": 999,
		"partition-specs": []object{noPartitions}, "default-spec-id": 0, "sort-orders": []object{noOrder}, "default-sort-order-id": 0,
	})}, nil
}

func (c folderCatalog) commit(ctx context.Context, n name, base *metadata, u update) error {
	next, err := u.apply(base, c.place.URI()+"/"+n.path())
	if err != nil {
		return err
	}
	number := base.version + 1
	previous, err := c.chain(n).add(ctx, number, next)
	if err != nil {
		return err
	}
	if base.isStaged && previous != 0 || !base.isStaged && previous != base.version { // The table has been created or dropped meanwhile.
		return cmp.Or(c.chain(n).remove(ctx, []uint64{number}), errDisplaced)
	}
	return c.pointHint(ctx, n, number)
}

// apply returns the next metadata. It keeps as they are the fields that other engines have set.
func (u update) apply(base *metadata, location string) ([]byte, error) {
	var fields map[string]json.RawMessage
	var parts struct {
		Snapshots, Schemas []json.RawMessage
		Refs               map[string]json.RawMessage
	}
	if err := cmp.Or(json.Unmarshal(base.whole, &fields), json.Unmarshal(base.whole, &parts)); err != nil {
		return nil, err
	}
	isExpired, isInUse := map[int64]bool{}, map[int]bool{u.schema.ID: true}
	for _, id := range u.expired {
		isExpired[id] = true
	}
	snapshots, schemas, refs := []any{}, []any{}, object{}
	for i, s := range base.Snapshots {
		if !isExpired[s.ID] {
			snapshots, isInUse[s.Schema] = append(snapshots, parts.Snapshots[i]), true
		}
	}
	sequence, now := base.LastSequence, max(base.LastUpdated, time.Now().UnixMilli())
	for _, s := range u.added {
		snapshots, sequence, now = append(snapshots, s), s.Sequence, max(now, s.Time)
	}
	for i, s := range base.Schemas {
		if isInUse[s.ID] {
			schemas = append(schemas, parts.Schemas[i])
		}
	}
	if !base.hasSchema(u.schema.ID) {
		schemas = append(schemas, u.schema)
	}
	for name, r := range parts.Refs {
		if !slices.Contains(u.expiredRefs, name) {
			refs[name] = r
		}
	}
	for name, r := range u.refs {
		refs[name] = r
	}
	// An entry before a gap would seem to have been current throughout the gap.
	log := []logEntry{}
	for _, e := range base.Log {
		if log = append(log, e); isExpired[e.Snapshot] {
			log = log[:0]
		}
	}
	if current, moves := u.refs[mainBranch]; moves {
		fields["current-snapshot-id"], log = toJSON(current.Snapshot), append(log, logEntry{current.Snapshot, now})
	}
	for key, value := range (object{
		"location": location, "last-sequence-number": sequence, "last-updated-ms": now, "last-column-id": u.lastColumnID,
		"current-schema-id": u.schema.ID, "schemas": schemas, "snapshots": snapshots, "refs": refs, "snapshot-log": log,
	}) {
		fields[key] = toJSON(value)
	}
	for _, key := range []string{"statistics", "partition-statistics"} {
		var all []json.RawMessage
		if json.Unmarshal(fields[key], &all) == nil {
			fields[key] = toJSON(slices.DeleteFunc(all, func(one json.RawMessage) bool {
				var of logEntry
				return json.Unmarshal(one, &of) == nil && isExpired[of.Snapshot]
			}))
		}
	}
	delete(fields, "metadata-log") // The chain removes the files that it names.
	return json.Marshal(fields)
}

// pointHint looks again afterwards, since it may have slept and overwritten a successor's. Some readers trust the hint.
func (c folderCatalog) pointHint(ctx context.Context, n name, number uint64) (err error) {
	for hint := n.path(metadataFolder, hintFile); ; {
		if number == 0 {
			err = c.place.Remove(ctx, hint)
		} else {
			err = c.place.Replace(ctx, hint, toJSON(number))
		}
		if err != nil {
			return err
		}
		numbers, err := c.chain(n).numbers(ctx)
		if err != nil || lastOf(numbers) == number {
			return err
		}
		number = lastOf(numbers)
	}
}

// drop removes the newest metadata last, so that no reader falls back to an older snapshot.
// The hint goes before that, since the next owner would find no table to drop.
func (c folderCatalog) drop(ctx context.Context, n name, base *metadata) error {
	numbers, err := c.chain(n).numbers(ctx)
	if err != nil || lastOf(numbers) != base.version {
		return cmp.Or(err, errDisplaced)
	}
	if err := c.place.Remove(ctx, n.path(metadataFolder, hintFile)); err != nil {
		return err
	}
	if err := c.chain(n).remove(ctx, numbers); err != nil {
		return err
	}
	return c.pointHint(ctx, n, 0)
}

func (folderCatalog) close() {}
