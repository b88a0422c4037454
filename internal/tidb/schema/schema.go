// Package schema reads the definitions of databases and tables that TiDB keeps under the key "m",
// and works out from them alone what each DDL did.
package schema

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

// maxKnownIDs bounds Schema.defined. Past it, a table that was about to be created may be scanned although it is empty.
const maxKnownIDs = 1 << 20

// Definition is one version of a table. It never changes.
type Definition struct {
	*fairfeedv1.Table
	// Err says why it cannot be read. It then has its id, and perhaps its names.
	Err error
}

// Change is what a commit did to one table. One of the two may be nil.
type Change struct{ Before, After *Definition }

// Commit is a step of a DDL that SQL can see.
type Commit struct {
	TS      uint64
	Changes []Change
	// unused has the ids that it brings which no table has had before.
	unused map[int64]bool
}

// Schema is the store's definitions as of one timestamp.
type Schema struct {
	databases map[int64]*database
	// No table has had an id above lastID, unless that is in defined.
	lastID  int64
	defined map[int64]bool
}

type database struct {
	// visible is false while it is being made or dropped.
	visible bool
	name    string
	err     error
	tables  map[int64]*Definition
}

// New returns a schema with no tables.
func New() *Schema {
	return &Schema{databases: make(map[int64]*database), defined: make(map[int64]bool)}
}

// Load takes one row of a snapshot of SnapshotKeys. They may come in any order.
func (s *Schema) Load(key, value []byte) {
	if bytes.Equal(key, lastIDKey) {
		s.lastID, _ = strconv.ParseInt(string(value), 10, 64) // Loaded allows for none.
	} else if p, ok := parseKey(key); ok {
		s.write(p, key, value)
	}
}

// Loaded ends the snapshot, and returns its tables by id.
func (s *Schema) Loaded() map[int64]*Definition {
	tables := make(map[int64]*Definition)
	for id := range s.databases {
		s.collect(tables, place{database: id})
	}
	if s.lastID == 0 && len(s.databases) > 0 {
		s.lastID = math.MaxInt64
	}
	return tables
}

// Defines reports whether key is that of a definition.
func Defines(key []byte) bool {
	_, ok := parseKey(key)
	return ok
}

// Apply takes all the writes to definitions that share the next commit timestamp.
func (s *Schema) Apply(writes []change.Change) Commit {
	before, after := make(map[int64]*Definition), make(map[int64]*Definition)
	places := make([]place, len(writes))
	for i, w := range writes {
		places[i], _ = parseKey(w.Key)
		s.collect(before, places[i])
	}
	for i, w := range writes {
		s.write(places[i], w.Key, w.Value)
	}
	for _, p := range places {
		s.collect(after, p)
	}

	commit := Commit{TS: writes[0].CommitTS, Changes: pair(before, after), unused: make(map[int64]bool)}
	for _, table := range after {
		for _, id := range PhysicalIDs(table.Table) {
			if id > s.lastID && !s.defined[id] {
				commit.unused[id], s.defined[id] = true, true
			}
		}
	}
	if len(s.defined) > maxKnownIDs {
		s.lastID, s.defined = slices.Max(slices.Collect(maps.Keys(s.defined))), make(map[int64]bool)
	}
	return commit
}

// Preview returns the table that a write would define if it were applied now, or nil.
func (s *Schema) Preview(key, value []byte) *fairfeedv1.Table {
	p, _ := parseKey(key)
	table, err := ParseTable(value)
	if s.databases[p.database] == nil || table == nil || err != nil {
		return nil
	}
	table.Database = s.databases[p.database].name
	return table
}

// collect adds the tables that a write at p may change.
func (s *Schema) collect(into map[int64]*Definition, p place) {
	switch d := s.databases[p.database]; {
	case d == nil || !d.visible:
	case p.table == 0:
		maps.Copy(into, d.tables)
	case d.tables[p.table] != nil:
		into[p.table] = d.tables[p.table]
	}
}

// write deletes the definition if value is empty.
func (s *Schema) write(p place, key, value []byte) {
	d := s.databases[p.database]
	if d == nil {
		d = &database{tables: make(map[int64]*Definition)}
		s.databases[p.database] = d
	}
	if p.table == 0 {
		d.define(p.database, key, value)
	} else {
		d.defineTable(p.table, key, value)
	}
	if !d.visible && len(d.tables) == 0 {
		delete(s.databases, p.database)
	}
}

func (d *database) define(id int64, key, value []byte) {
	if d.visible = false; len(value) == 0 {
		return
	}
	var stored storedDatabase
	err := json.Unmarshal(value, &stored)
	if err == nil && (stored.ID != id || stored.Name.O == "") {
		err = errors.New("it has another id, or no name")
	}
	d.visible, d.name, d.err = err != nil || stored.State == public, stored.Name.O, unreadable(key, stored.Name.O, err)
	for id, table := range d.tables {
		if table.Database != d.name || d.err != nil {
			d.tables[id] = d.own(proto.CloneOf(table.Table), table.Err)
		}
	}
}

func (d *database) defineTable(id int64, key, value []byte) {
	if delete(d.tables, id); len(value) == 0 {
		return
	}
	table, err := ParseTable(value)
	if table == nil {
		return
	}
	if err == nil && table.Id != id {
		err = errors.New("it has another id than its key")
	}
	table.Id = id
	d.tables[id] = d.own(table, unreadable(key, table.Name, err))
}

func (d *database) own(table *fairfeedv1.Table, err error) *Definition {
	table.Database = d.name
	return &Definition{table, cmp.Or(err, d.err)}
}

func unreadable(key []byte, name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("cannot read TiDB's definition of %q, at key hex:%x: %w", name, key, err)
}

// pair matches tables by id, and the rest by name: a truncation or an exchange gives a table another id.
func pair(before, after map[int64]*Definition) (changes []Change) {
	byName := make(map[[2]string]*Definition)
	for id, table := range before {
		if after[id] == nil {
			byName[[2]string{table.Database, table.Name}] = table
		}
	}
	for _, id := range slices.Sorted(maps.Keys(after)) {
		next := after[id]
		previous := cmp.Or(before[id], byName[[2]string{next.Database, next.Name}])
		if previous != nil {
			delete(before, previous.Id)
		}
		if previous == nil || previous.Err != nil || next.Err != nil || !proto.Equal(previous.Table, next.Table) {
			changes = append(changes, Change{previous, next})
		}
	}
	for _, id := range slices.Sorted(maps.Keys(before)) {
		changes = append(changes, Change{Before: before[id]})
	}
	return changes
}
