package sinktest

import (
	"encoding/binary"

	"github.com/tikv/client-go/v2/util/codec"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// Table returns one in the database shop, with the primary key id and the text note.
func Table(id int64, name string) *fairfeedv1.Table {
	return &fairfeedv1.Table{
		Id: id, Database: "shop", Name: name, Handle: fairfeedv1.Table_INTEGER,
		Columns: []*fairfeedv1.Column{{Id: 1, Name: "id", Type: fairfeedv1.Column_BIGINT}, {Id: 2, Name: "note", Type: fairfeedv1.Column_TEXT}},
		Indexes: []*fairfeedv1.Index{{Primary: true, Parts: []*fairfeedv1.Index_Part{{Column: "id"}}}},
	}
}

// Listing returns the schema with which a stream of those tables begins.
func Listing(tables ...*fairfeedv1.Table) destination.Schema {
	var tracker row.Tracker
	tracker.List(tables, true)
	return destination.Schema{TS: 1, Listed: tables, Decoder: tracker.Current(), Lead: true}
}

// Row returns an insert into a Table.
func Row(table, id int64, note string, ts uint64) change.Change {
	const integer, text = 8, 2 // in TiDB's first row format
	value := binary.AppendVarint(append(binary.AppendVarint([]byte{integer}, 2), text), int64(len(note)))
	return change.Change{Key: codec.EncodeInt([]byte(row.Range(table).Start), id), Value: append(value, note...), StartTS: ts - 1, CommitTS: ts, Op: fairfeedv1.Change_PUT}
}
