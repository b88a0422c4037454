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
	Err         error
	keysUnknown bool
	// indexIDs is the public indexes, and addingIDs the partitions that a DDL is still filling.
	indexIDs, globalIndexIDs, addingIDs []int64
	// converting has the columns that a DDL is still filling from others.
	converting []conversion
	mode       int
	// updateTS is the start of the DDL's transaction that made it. writeTS is that of the one that stored it, or 0 if a scan found it.
	updateTS, writeTS uint64
	// importing is the prefixes that imports are filling, in order. importer names one of those.
	importing []string
	importer  string
	// packed has the whole Table, if Commit.Pack has made this one.
	packed string
}

// sameKeys reports whether the two are alike in all that their Table leaves out.
func (d *Definition) sameKeys(other *Definition) bool {
	return slices.Equal(d.indexIDs, other.indexIDs) && slices.Equal(d.globalIndexIDs, other.globalIndexIDs) &&
		slices.Equal(d.addingIDs, other.addingIDs) && slices.Equal(d.converting, other.converting) &&
		slices.Equal(d.importing, other.importing) && d.importer == other.importer
}

// Change is what a commit did to one table. One of the two may be nil.
type Change struct{ Before, After *Definition }

// Renumbers reports whether the table gets another id, or a partition in the place of one, as both sides of an exchange do.
func (c Change) Renumbers() bool {
	if c.Before == nil || c.After == nil {
		return false
	}
	before, after := PhysicalIDs(c.Before.Table), PhysicalIDs(c.After.Table)
	return c.Before.Id != c.After.Id || len(before) == len(after) && !slices.Equal(before, after)
}

// Update is all that happens at one timestamp.
type Update struct {
	TS     uint64
	Writes []change.Change
	// Whole says that Writes has every definition that there is. WithRows then has ids under which the store has had rows.
	Whole    bool
	WithRows []int64
	// Imports has those that begin, by name, and nil for those that end.
	Imports map[string]*Import
	Filled  []Filled
}

// Commit is a step of a DDL or of an import that bears on copies.
type Commit struct {
	TS      uint64
	Changes []Change
	// Whole says that every definition was read again. Tables then has all that there are.
	Whole  bool
	Tables []*Definition
	// orphaned has the ids that then have rows, and no table.
	orphaned []int64
	// unused has the ids that it brings which no table has had before.
	unused map[int64]bool
	// imported has the prefixes whose import it ends.
	imported map[string]bool
	// listing says that it only lists the tables that there are.
	listing bool
}

// Schema is the store's definitions as of one timestamp.
type Schema struct {
	databases map[int64]*database
	// No table has had an id above lastID, unless that is in defined.
	lastID  int64
	defined map[int64]bool
	// highestID is the highest that TiDB is known to have given out.
	highestID int64
	imports   map[string]*Import
	// shapes is set while all of the definitions are being read. The tables are then not yet shared, since their databases may come later.
	shapes shapes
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
	return &Schema{databases: make(map[int64]*database), defined: make(map[int64]bool), imports: make(map[string]*Import), shapes: make(shapes)}
}

// Load takes one row of a snapshot of SnapshotKeys. They may come in any order. It estimates the memory that the row adds.
func (s *Schema) Load(key, value []byte) (addedBytes int64) {
	if bytes.Equal(key, lastIDKey) {
		s.lastID, _ = strconv.ParseInt(string(value), 10, 64) // Loaded allows for none.
		s.highestID = s.lastID
	} else if p, ok := parseKey(key); ok {
		addedBytes = -s.weighAt(p)
		s.write(p, change.Change{Key: key, Value: value})
		addedBytes += s.weighAt(p)
	}
	return addedBytes
}

// Unload takes the tables that TiDB numbered after lastID out of the snapshot.
func (s *Schema) Unload(lastID int64) {
	for _, d := range s.databases {
		maps.DeleteFunc(d.tables, func(id int64, _ *Definition) bool { return isGivenAfter(id, lastID) })
	}
}

// DefinesAfter reports whether key is that of a table which TiDB numbered after lastID.
func DefinesAfter(key []byte, lastID int64) bool {
	p, _ := parseKey(key)
	return isGivenAfter(p.table, lastID)
}

func isGivenAfter(id, lastID int64) bool { return lastID < id && id <= MaxGivenID }

// Loaded ends the snapshot, and returns its tables.
func (s *Schema) Loaded() []*Definition {
	s.shareAll()
	tables := make(map[int64]*Definition)
	for id := range s.databases {
		s.markImports(place{database: id})
		s.collect(tables, place{database: id})
	}
	if s.lastID == 0 && len(s.databases) > 0 {
		s.lastID = math.MaxInt64
	}
	return slices.Collect(maps.Values(tables))
}

// shareAll ends a reading of all the definitions, if there is one.
func (s *Schema) shareAll() {
	if s.shapes == nil {
		return
	}
	for _, d := range s.databases {
		for _, table := range d.tables {
			d.claim(table)
		}
	}
	// The others have the columns of one of these. A weak pointer to each of a million would double the work of every garbage collection.
	for _, first := range s.shapes {
		first.Table = Share(first.Table, nil)
	}
	s.shapes = nil
}

// HighestID returns the highest id that TiDB is known to have given out.
func (s *Schema) HighestID() int64 { return s.highestID }

// Find returns a table, or nil.
func (s *Schema) Find(database, name string) *Definition {
	for _, d := range s.databases {
		if !d.visible || d.name != database {
			continue
		}
		for _, table := range d.tables {
			if table.Name == name {
				return table
			}
		}
	}
	return nil
}

// Defines reports whether key is that of a definition, and whether of a table's.
func Defines(key []byte) (anything, table bool) {
	p, ok := parseKey(key)
	return ok, ok && p.table != 0
}

// Apply takes the next update.
func (s *Schema) Apply(u Update) Commit {
	before, after := make(map[int64]*Definition), make(map[int64]*Definition)
	places := make([]place, len(u.Writes))
	for i, w := range u.Writes {
		places[i], _ = parseKey(w.Key)
	}
	places = append(places, s.importPlaces(u)...)
	for _, p := range places {
		s.collect(before, p)
	}
	if u.Whole {
		for id := range s.databases {
			s.collect(before, place{database: id})
		}
		clear(s.databases)
		s.shapes = make(shapes)
	}
	for i, w := range u.Writes {
		s.write(places[i], w)
	}
	s.shareAll()
	s.LoadImports(u.Imports)
	for _, p := range places {
		s.markImports(p)
		s.collect(after, p)
	}

	commit := Commit{TS: u.TS, unused: make(map[int64]bool), imported: findImported(u, before, after)}
	commit.Changes = pair(before, after, commit.imported)
	for _, table := range after {
		for _, id := range table.ids() {
			if id > s.lastID && !s.defined[id] {
				commit.unused[id], s.defined[id] = !u.Whole, true
			}
		}
		for _, id := range slices.Concat(table.ids(), table.addingIDs) {
			if id <= MaxGivenID {
				s.highestID = max(s.highestID, id)
			}
		}
	}
	if len(s.defined) > maxKnownIDs {
		s.lastID, s.defined = slices.Max(slices.Collect(maps.Keys(s.defined))), make(map[int64]bool)
	}
	if u.Whole {
		commit.complete(after, slices.DeleteFunc(u.WithRows, func(id int64) bool { return id > s.highestID }))
	}
	return commit
}

// complete adds what a stream needs whose definitions came from another puller. An ingested definition
// looks old, so what a puller takes for a change depends on when it loaded them.
func (c *Commit) complete(tables map[int64]*Definition, withRows []int64) {
	var inUse []int64
	for _, table := range tables {
		inUse = append(inUse, table.ids()...)
	}
	c.Whole, c.Tables, c.orphaned = true, slices.Collect(maps.Values(tables)), except(withRows, inUse)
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

// write deletes the definition if the value is empty.
func (s *Schema) write(p place, w change.Change) {
	d := s.databases[p.database]
	if d == nil {
		d = &database{tables: make(map[int64]*Definition)}
		s.databases[p.database] = d
	}
	if p.table != 0 {
		d.defineTable(p.table, w, s.shapes)
	} else if d.define(p.database, w.Key, w.Value); s.shapes == nil {
		d.renameTables()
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
}

func (d *database) renameTables() {
	for id, table := range d.tables {
		if d.visible && (table.Database != d.name || d.err != nil) {
			renamed := *table
			renamed.Table = proto.CloneOf(table.Table)
			d.tables[id] = d.own(&renamed, table.Table)
		}
	}
}

func (d *database) defineTable(id int64, w change.Change, known shapes) {
	var earlier *fairfeedv1.Table
	if was := d.tables[id]; was != nil {
		earlier = was.Table
	}
	if delete(d.tables, id); len(w.Value) == 0 {
		return
	}
	table := known.parse(w.Value)
	if table == nil {
		return
	}
	if table.Err == nil && table.Id != id {
		table.Err, table.keysUnknown = errors.New("it has another id than its key"), true
	}
	table.Id, table.writeTS, table.Err = id, w.StartTS, unreadable(w.Key, table.Name, table.Err)
	if d.tables[id] = table; known == nil {
		d.own(table, earlier)
	}
}

func (d *database) own(table *Definition, earlier *fairfeedv1.Table) *Definition {
	d.claim(table)
	table.Table = Share(table.Table, earlier)
	return table
}

func (d *database) claim(table *Definition) {
	table.Database, table.Err = d.name, cmp.Or(table.Err, d.err)
}

func unreadable(key []byte, name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("cannot read TiDB's definition of %q, at key hex:%x: %w", name, key, err)
}

// pair matches tables by id, and the rest by name: a truncation or an exchange gives a table another id.
func pair(before, after map[int64]*Definition, imported map[string]bool) (changes []Change) {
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
		filled := len(imported) > 0 && slices.ContainsFunc(next.prefixes(allTables), func(prefix string) bool { return imported[prefix] })
		if previous == nil || filled || previous.Err != nil || next.Err != nil || !previous.sameKeys(next) || !proto.Equal(previous.Table, next.Table) {
			changes = append(changes, Change{previous, next})
		}
	}
	for _, id := range slices.Sorted(maps.Keys(before)) {
		changes = append(changes, Change{Before: before[id]})
	}
	return changes
}
