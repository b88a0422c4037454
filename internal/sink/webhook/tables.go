package webhook

import (
	"encoding/json"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
)

// Define also clears what a schema change empties, so that a row which arrives late loses by its version.
func (w *writer) Define(schema destination.Schema) error {
	if err := w.drain(); err != nil {
		return err
	}
	w.decoder = schema.Decoder
	voided, err := w.part.Voided(schema)
	if err == nil && schema.Lead {
		err = w.announceSchema(schema)
	}
	if err != nil {
		return err
	}
	return w.Clear(voided, schema.TS)
}

func (w *writer) ClearTables(cleared keys.Share, _ []int64, beforeTS uint64) error {
	return w.Clear(cleared, beforeTS)
}

func (w *writer) announceSchema(schema destination.Schema) error {
	notice := w.notice
	notice.Schema = &encoding.Schema{TS: schema.TS}
	if schema.Listed != nil {
		notice.Schema.Tables = []json.RawMessage{}
	}
	for _, table := range schema.Listed {
		notice.Schema.Tables = append(notice.Schema.Tables, encoding.APIJSON(table))
	}
	for _, c := range schema.Changes {
		notice.Schema.Changes = append(notice.Schema.Changes, encoding.APIJSON(c))
	}
	return w.announce(notice)
}
