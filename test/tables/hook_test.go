package tables

import (
	"cmp"
	"encoding/json"
	"hash/crc32"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// jsonRow is a table's row in a webhook's request, or in NDJSON.
type jsonRow struct {
	Op, Database, Table string
	CommitTS            uint64 `json:"commit_ts,string"`
	StartTS             uint64 `json:"start_ts,string"`
	TableID             int64  `json:"table_id,string"`
	PartitionID         int64  `json:"partition_id,string"`
	Key                 []byte
	Row                 map[string]json.RawMessage
}

// jsonCopy applies rows and schema changes in the order of their arrival, so any on the wrong side of another shows.
type jsonCopy struct {
	t      *testing.T
	tables map[int64]*jsonTable
	// byVersion has a clear spare the rows of its version and later ones. rowEpoch is that of the rows being applied.
	byVersion bool
	rowEpoch  uint64
	// isArchive has it keep a table that has gone, and give its rows to the next of that name.
	isArchive bool
	// withheld has a line for each value that an archive has kept of a column which has gone, and was not dropped.
	withheld []string
}

type jsonTable struct {
	*fairfeedv1.Table
	// rows is by key. added has the value of each column in the rows that lack it.
	rows  map[string]storedRow
	added cells
}

type storedRow struct {
	partition int64
	version   destination.Version
	cells
}

func jsonCell(raw json.RawMessage) string {
	var text *string
	var notUTF8 struct{ Base64 []byte }
	switch {
	case json.Unmarshal(raw, &text) == nil:
		return *cmp.Or(text, new(null))
	case json.Unmarshal(raw, &notUTF8) == nil:
		return string(notUTF8.Base64)
	}
	return string(raw)
}

// redefine gives a table the rows of former, unless that is nil.
func (c *jsonCopy) redefine(table *fairfeedv1.Table, former *jsonTable, dropped ...int64) *jsonTable {
	for id, other := range c.tables {
		if c.isArchive && other.Name == table.Name {
			former = other
			delete(c.tables, id)
		}
	}
	kept := cmp.Or(former, &jsonTable{rows: map[string]storedRow{}, added: cells{}})
	for id, column := range schema.Undropped(&fairfeedv1.TableChange{Before: kept.Table, After: table, DroppedColumns: dropped}) {
		for _, row := range kept.rows {
			if cell, found := row.cells[id]; found && c.isArchive {
				c.withheld = append(c.withheld, lineOf(table.Name+"_withheld", map[string]string{column.Name: cell}))
			}
		}
	}
	kept.Table, c.tables[table.Id] = table, kept
	for _, column := range table.Columns {
		if column.AddedValue == nil {
			continue
		}
		var fields map[string]json.RawMessage
		must(0, json.Unmarshal(must(protojson.Marshal(column.AddedValue)), &fields))
		kept.added[column.Id] = null
		for _, value := range fields {
			kept.added[column.Id] = jsonCell(value)
		}
	}
	return kept
}

func (c *jsonCopy) alter(schema encoding.Schema) {
	before, changes := maps.Clone(c.tables), make([]fairfeedv1.TableChange, len(schema.Changes))
	if schema.Tables != nil {
		clear(c.tables)
	}
	if schema.Tables != nil && c.isArchive { // It goes by names, so no table's id may stand for another.
		for i, table := range slices.Collect(maps.Values(before)) {
			c.tables[-1-int64(i)] = table
		}
		clear(before)
	}
	for _, text := range schema.Tables {
		table := new(fairfeedv1.Table)
		must(0, protojson.Unmarshal(text, table))
		c.redefine(table, before[table.Id])
	}
	for i, text := range schema.Changes {
		must(0, protojson.Unmarshal(text, &changes[i]))
		delete(c.tables, changes[i].Before.GetId())
	}
	for i := range changes {
		if change := &changes[i]; change.After != nil {
			maps.DeleteFunc(c.redefine(change.After, before[change.Before.GetId()], change.DroppedColumns...).rows, func(_ string, row storedRow) bool {
				return change.Emptied || slices.Contains(change.EmptiedPartitions, row.partition)
			})
		}
	}
}

func (c *jsonCopy) clear(notice encoding.Notice) {
	for _, table := range c.tables {
		maps.DeleteFunc(table.rows, func(key string, row storedRow) bool {
			if !c.byVersion {
				row.version = destination.Version{}
			}
			return voids(notice, key, row.version)
		})
	}
}

// voids is true of the zero version for every key of the notice's clear.
func voids(notice encoding.Notice, key string, version destination.Version) bool {
	return slices.ContainsFunc(notice.Clear, func(r encoding.Range) bool {
		return key >= string(r.Start) && key < string(r.End) && (!r.Hashed || int(crc32.ChecksumIEEE([]byte(key)))%notice.Parts == notice.Part) &&
			version.Below(destination.Version{Epoch: notice.Epoch, CommitTS: r.BeforeTS})
	})
}

func (c *jsonCopy) fits(row jsonRow) bool {
	table := c.tables[row.TableID]
	return table != nil && table.Database == row.Database && table.Name == row.Table && len(row.Row) == len(table.Columns) &&
		!slices.ContainsFunc(table.Columns, func(column *fairfeedv1.Column) bool { return row.Row[column.Name] == nil })
}

func (c *jsonCopy) apply(row jsonRow) {
	if !c.fits(row) {
		c.t.Errorf("a row of %s.%s comes while no table has its id, name and columns", row.Database, row.Table)
		return
	}
	table, stored := c.tables[row.TableID], storedRow{row.PartitionID, destination.Version{Epoch: c.rowEpoch, CommitTS: row.CommitTS}, cells{}}
	for _, column := range table.Columns {
		stored.cells[column.Id] = jsonCell(row.Row[column.Name])
	}
	if c.isArchive { // It goes by the primary key, since a row may come again under another key in the store.
		id := table.Columns[0].Id
		maps.DeleteFunc(table.rows, func(_ string, other storedRow) bool { return other.cells[id] == stored.cells[id] })
	}
	if table.rows[string(row.Key)] = stored; row.Op == "delete" {
		delete(table.rows, string(row.Key))
	}
}

func (c *jsonCopy) mustEqual(what string, want []selected) {
	c.t.Helper()
	copied := map[string][]map[string]string{}
	for _, table := range c.tables {
		rows := []map[string]string{}
		for _, row := range table.rows {
			values, byName := maps.Clone(table.added), map[string]string{}
			maps.Copy(values, row.cells)
			for _, column := range table.Columns {
				byName[column.Name] = values[column.Id]
			}
			rows = append(rows, byName)
		}
		copied[table.Database+"."+table.Name] = rows
	}
	mustAllEqual(c.t, what, copied, want)
}

func mustAllEqual(t *testing.T, what string, copied map[string][]map[string]string, want []selected) {
	t.Helper()
	for _, table := range want {
		if copied[table.fullName()] == nil {
			t.Errorf("%s lacks %s", what, table.fullName())
		}
		table.mustEqual(t, what, copied[table.fullName()])
	}
	if len(copied) != len(want) || len(want) == 0 {
		t.Errorf("%s has %d tables, want %d", what, len(copied), len(want))
	}
}

// tableHook is a webhook's receiver with one copy for all the parts.
type tableHook struct {
	url string
	// stalled says which parts' rows are turned away.
	stalled [3]atomic.Bool
	// refused, unless empty, is a note for which a request is refused. screen, unless nil, may edit the others.
	refused string
	screen  func(*hookRequest)

	mu sync.Mutex
	jsonCopy
	// schema and rows wait for the rest of their list and their transaction.
	schema encoding.Schema
	rows   []jsonRow
	// newest is the last request of each part of the highest epoch, and applied the last row of a whole transaction.
	newest  map[int]hookRequest
	epoch   uint64
	applied jsonRow
	// schemaTS is that of the last schema.
	schemaTS uint64
	// lateRows counts those that came after a request of a later epoch.
	lateRows int
}

type hookRequest struct {
	encoding.Notice
	Payload  []jsonRow
	Sequence int
	More     bool
}

func newTableHook(t *testing.T) *tableHook {
	h := &tableHook{jsonCopy: jsonCopy{t: t, tables: map[int64]*jsonTable{}, byVersion: true}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request hookRequest
		if json.NewDecoder(r.Body).Decode(&request) != nil || len(request.Payload) > 0 && h.stalled[request.Part].Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.refused != "" && slices.ContainsFunc(request.Payload, func(row jsonRow) bool { return jsonCell(row.Row["note"]) == h.refused }) {
			w.WriteHeader(http.StatusUnprocessableEntity)
			return
		}
		if h.screen != nil {
			h.screen(&request)
		}
		h.take(request)
	}))
	t.Cleanup(server.Close)
	h.url = server.URL + "/?watermarks=true&flush-interval=200ms&timeout=5m"
	return h
}

func (h *tableHook) take(request hookRequest) {
	h.isArchive = h.isArchive || len(request.Archive) > 0
	if request.Epoch > h.epoch {
		h.epoch, h.schemaTS, h.newest = request.Epoch, 0, map[int]hookRequest{}
	}
	if request.Epoch < h.epoch {
		h.lateRows += len(request.Payload)
	}
	last := h.newest[request.Part]
	if request.Epoch == 0 || request.Epoch < h.epoch || request.Session < last.Session {
		return
	}
	if request.Session > last.Session && request.Part == 0 {
		h.schema, h.rows, h.applied = encoding.Schema{}, nil, jsonRow{}
	}
	request.Watermark = max(request.Watermark, last.Watermark)
	h.newest[request.Part] = request
	if s := request.Schema; s != nil && s.TS > h.schemaTS {
		if s.Tables != nil {
			h.schema.Tables = append(s.Tables, h.schema.Tables...)
		}
		if h.schema.Changes = append(h.schema.Changes, s.Changes...); !s.More {
			h.alter(h.schema)
			h.schema, h.schemaTS = encoding.Schema{}, s.TS
		}
	}
	h.rowEpoch = request.Epoch
	h.clear(request.Notice)
	if request.Sequence == 0 {
		for _, row := range request.Payload {
			h.apply(row)
		}
	} else if h.rows = append(h.rows, request.Payload...); !request.More {
		h.applyTransactions()
	}
}

// applyTransactions demands that they are in commit order, and that none has had rows before.
func (h *tableHook) applyTransactions() {
	for i, row := range h.rows {
		if h.apply(row); row.Op == "snapshot" {
			continue
		}
		if order := cmp.Or(cmp.Compare(row.CommitTS, h.applied.CommitTS), cmp.Compare(row.StartTS, h.applied.StartTS)); order < 0 || order == 0 && i == 0 {
			h.t.Errorf("the transaction of %d, begun at %d, is split or out of order", row.CommitTS, row.StartTS)
		}
		h.applied = row
	}
	h.rows = nil
}

func (h *tableHook) awaitEpoch(after uint64) {
	h.t.Helper()
	await(h.t, "a receiver has a new epoch", func() bool {
		h.mu.Lock()
		defer h.mu.Unlock()
		return h.epoch > after
	})
}

func (h *tableHook) awaitWatermark(ts uint64) {
	h.t.Helper()
	await(h.t, "a receiver has a watermark", func() bool { return h.watermark() >= ts })
}

func (h *tableHook) watermark() uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	all := slices.Collect(maps.Values(h.newest))
	if len(all) == 0 || len(all) != all[0].Parts {
		return 0
	}
	return slices.MinFunc(all, func(a, b hookRequest) int { return cmp.Compare(a.Watermark, b.Watermark) }).Watermark
}

func (h *tableHook) mustEqualAt(ts uint64, what string, want []selected) {
	h.t.Helper()
	h.awaitWatermark(ts)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.mustEqual(what, want)
}
