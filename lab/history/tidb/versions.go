package tidb

import (
	"cmp"
	"fmt"
	"time"

	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/writers"
	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

// definitions raises the schema version, and returns what a step then writes: its tables' definitions and their diff.
// What changes no table, such as an import's job, takes no version. It needs the lock s.defining.
func (s *session) definitions(tables []*table) map[string][]byte {
	values := map[string][]byte{}
	if len(tables) == 0 {
		return values
	}
	var changed []tidbenc.DiffTable
	for _, t := range tables {
		changed = append(changed, t.place().From(t.storedAt))
		if t.storedAt.TableID != 0 {
			values[t.storedAt.Key()], t.storedAt = nil, tidbenc.DiffTable{}
		}
		if t.state != tidbenc.StateNone {
			t.storedAt, values[t.place().Key()] = t.place(), asJSON(t.stored())
		}
	}
	s.raiseVersion()
	for s.dml.IntN(10) == 0 { // The step has failed, and its version never gets a diff.
		s.raiseVersion()
	}
	diff := tidbenc.Diff{Version: s.version, Type: cmp.Or(actions[s.statement], tidbenc.CreateTable), DiffTable: changed[0], Others: changed[1:]}
	values[string(tidbenc.DiffKey(s.version))] = asJSON(diff)
	return values
}

// raiseVersion sometimes waits, so that readers meet a version that has neither a diff nor a lock on one.
func (s *session) raiseVersion() {
	s.version++
	s.commit(writers.Commit{Values: map[string][]byte{string(tidbenc.SchemaVersionKey()): fmt.Append(nil, s.version)}})
	if s.dml.IntN(4) == 0 {
		chance.Sleep(s.ctx, chance.Between(s.dml, 0, 150*time.Millisecond))
	}
}

func (t *table) place() tidbenc.DiffTable {
	return tidbenc.DiffTable{DatabaseID: t.database.ID, TableID: t.id}
}

// actions has TiDB's number for the main step of each statement.
var actions = map[string]int{
	"drop table": 4, "add column": 5, "drop column": 6, "truncate table": 11, "widen column": 12, "convert column": 12, "rename table": 14,
	"add partition": 19, "drop partition": 20, "truncate partition": 23, "recover table": 25, "exchange partition": 42, "swap names": 47,
	"reorganize partition": 64,
}
