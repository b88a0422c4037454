package webhook

import (
	"encoding/json"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/internal/tidb/archive"
)

// Define also clears what a schema change empties, so that a row which arrives late loses by its version.
func (w *writer) Define(schema destination.Schema) error {
	if err := w.lanes.Drain(); err != nil {
		return err
	}
	w.decoder = schema.Decoder
	all, voided := w.part.Voided(schema)
	// The schema takes every part's rows away, so a clear must first tell the receiver that its copy is no longer whole.
	if schema.Lead && len(voided.Bounds()) == 0 {
		voided = keys.Share{Ranges: all}
	}
	if err := w.Clear(voided, schema.TS); err != nil || !schema.Lead {
		return err
	}
	if schema.Changes = w.spareKept(schema.Changes); schema.Listed == nil && len(schema.Changes) == 0 {
		return nil
	}
	return w.announceSchema(schema)
}

// spareKept returns changes that tell an archive's receiver to take away none of the rows that it keeps.
func (w *writer) spareKept(changes []*fairfeedv1.TableChange) (told []*fairfeedv1.TableChange) {
	for _, c := range changes {
		if !w.part.Keeps(c) {
			told = append(told, c)
		} else if archive.Departs(c) {
			told = append(told, &fairfeedv1.TableChange{Before: c.Before, After: archive.Aside(c.Before, c.Before.Id)})
		} else if c.After != nil {
			told = append(told, &fairfeedv1.TableChange{Before: c.Before, After: c.After, Snapshot: c.Snapshot, DroppedColumns: c.DroppedColumns})
		}
	}
	return told
}

func (w *writer) ClearTables(cleared keys.Share, _ []int64, beforeTS uint64) error {
	if w.part.Skips.Any() {
		return nil
	}
	return w.Clear(cleared, beforeTS)
}

// announceSchema encodes about one request at a time, however many tables there are.
func (w *writer) announceSchema(schema destination.Schema) error {
	for tables, changes := schema.Listed, schema.Changes; ; {
		some, bytes := &encoding.Schema{TS: schema.TS}, 0
		if schema.Listed != nil {
			some.Tables = []json.RawMessage{}
		}
		add := func(to *[]json.RawMessage, encoded json.RawMessage) {
			*to, bytes = append(*to, encoded), bytes+len(encoded)
		}
		for ; len(tables) > 0 && bytes <= w.batchBytes; tables = tables[1:] {
			add(&some.Tables, encoding.APIJSON(tables[0]))
		}
		for ; len(changes) > 0 && bytes <= w.batchBytes; changes = changes[1:] {
			add(&some.Changes, encoding.APIJSON(changes[0]))
		}
		notice := w.notice
		notice.Schema, some.More = some, len(tables)+len(changes) > 0
		if err := w.announce(notice); err != nil || !some.More {
			return err
		}
	}
}
