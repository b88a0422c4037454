package sqlfront

import (
	"fmt"
	"slices"
	"strings"

	"github.com/fairfeed/fairfeed/lab/sqlfront/binlog"
	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

// ddl is a statement that the replica has just applied. Its words are those that have not been read yet.
type ddl struct {
	*bridge
	query, database string
	words           tokens
}

// define does to the store what TiDB would for a statement. Those about users, routines and statistics do nothing.
func (b *bridge) define(s *binlog.Statement) error {
	charset := b.replica.one("SELECT * FROM information_schema.collations WHERE id = ?", s.Collation)["CHARACTER_SET_NAME"]
	convert := binlog.Charsets[tidbSpelling(charset)]
	if convert == nil {
		return fmt.Errorf("TiDB has no character set %s, which the client uses", charset)
	}
	d := &ddl{bridge: b, query: convert([]byte(s.Text)), database: s.Database}
	d.words = tokenize(d.query, !s.NoBackslashEscapes)
	switch w, verb := &d.words, strings.ToUpper(d.words.next()); {
	case verb == "TRUNCATE":
		w.take("TABLE")
		d.truncate(d.nextTable())
	case verb == "RENAME" && (w.take("TABLE") || w.take("TABLES")):
		var pairs [][2]name
		for _, pair := range w.split() {
			from := pair.table(d.database)
			pair.take("TO")
			pairs = append(pairs, [2]name{from, pair.table(d.database)})
		}
		return d.rename(pairs...)
	case verb != "CREATE" && verb != "ALTER" && verb != "DROP":
	case w.take("DATABASE") || w.take("SCHEMA"):
		return d.defineDatabase(verb)
	case verb == "DROP" && (w.take("TABLE") || w.take("VIEW")):
		w.take("IF", "EXISTS")
		for _, item := range w.split() {
			d.drop(d.tables[item.table(d.database)])
		}
	case verb == "ALTER" && w.take("TABLE"):
		t := d.nextTable()
		return d.alter(t, parseClauses(*w, d.database))
	case w.take("TABLE"):
		w.take("IF", "NOT", "EXISTS")
		return d.createTable(w.table(d.database))
	case (w.take("OR", "REPLACE") || w.take("ALGORITHM")) && w.skipPast("VIEW"): // MySQL logs a view's every option
		n := w.table(d.database)
		d.drop(d.tables[n])
		return d.createTable(n)
	case w.take("INDEX") || w.take("UNIQUE") || w.take("FULLTEXT") || w.take("SPATIAL"):
		w.skipPast("ON")
		return d.alter(d.nextTable(), clauses{})
	}
	return nil
}

// nextTable returns nil for one of MySQL's own.
func (d *ddl) nextTable() *table { return d.tables[d.words.table(d.database)] }

func (d *ddl) defineDatabase(verb string) error {
	d.words.skipPast("EXISTS")
	database := d.database
	if !slices.ContainsFunc([]string{"DEFAULT", "CHARACTER", "CHARSET", "COLLATE"}, func(option string) bool { return verb == "ALTER" && d.words.startsWith(option) }) {
		database = d.words.next()
	}
	switch db := d.databases[database]; {
	case verb == "CREATE" && slices.Contains(d.store.found.Databases, strings.ToLower(database)):
		return fmt.Errorf("the store's scenario has a database %s already; choose another name", database)
	case db == nil && verb == "CREATE" && !isMySQLs(database):
		db = new(d.replica.describeDatabase(database))
		db.ID, d.databases[database] = d.newID(), db
		d.begin(createDatabase, d.query, db).finish()
	case db != nil && verb == "ALTER":
		j, now := d.begin(alterDatabase, d.query, db), d.replica.describeDatabase(database)
		db.Charset, db.Collate = now.Charset, now.Collate
		j.finish()
	case db != nil && verb == "DROP":
		j := d.begin(dropDatabase, d.query, db)
		fade(j, &db.State)
		// Its tables' definitions say that they are public until they vanish.
		for n, t := range d.tables {
			if t.database == db {
				t.State, j.tables = tidbenc.StateNone, append(j.tables, t)
				delete(d.tables, n)
			}
		}
		delete(d.databases, database)
		j.finish()
	}
	return nil
}

// fade takes a table or a database through all but the last step of being dropped.
func fade(j *job, state *tidbenc.State) {
	for _, *state = range []tidbenc.State{tidbenc.StateWriteOnly, tidbenc.StateDeleteOnly} {
		j.step()
	}
	*state = tidbenc.StateNone
}

func (d *ddl) createTable(n name) error {
	if isMySQLs(n.database) || d.tables[n] != nil {
		return nil
	}
	clustered := !d.words.has("NONCLUSTERED")
	if d.words.take("LIKE") || d.words.take("(", "LIKE") {
		model := d.nextTable()
		clustered = model == nil || isClustered(&model.Table)
	}
	return d.create(n, clustered)
}

func (d *ddl) create(n name, clustered bool) (err error) {
	t := &table{database: d.databases[n.database]}
	if t.Table, err = d.replica.describe(n); err != nil {
		return err
	}
	if clustered {
		cluster(&t.Table)
	}
	t.ID = d.newPhysicalID()
	for i := range partitionsOf(&t.Table) {
		t.Partition.Definitions[i].ID = d.newPhysicalID()
	}
	t.refill(nil)
	d.tables[n] = t
	kind := createTable
	if t.View != nil {
		kind = createView
	}
	d.begin(kind, d.query, t.database, t).finish()
	return nil
}

func (d *ddl) drop(t *table) {
	if t != nil {
		j := d.begin(dropTable, d.query, t.database, t)
		fade(j, &t.State)
		delete(d.tables, t.name())
		j.finish()
	}
}

func (d *ddl) truncate(t *table) {
	if t == nil {
		return
	}
	id, partitions := d.newPhysicalID(), partitionsOf(&t.Table)
	for i := range partitions {
		partitions[i].ID = d.newPhysicalID()
	}
	j := d.begin(truncateTable, d.query, t.database, t)
	t.ID, t.lastRowID = id, 0
	t.refill(nil)
	j.finish()
}

// rename takes pairs of an old name and a new one. As in TiDB, all change in one step, before the job is done.
func (d *ddl) rename(pairs ...[2]name) error {
	var moved []*table
	for _, pair := range pairs {
		t, database := d.tables[pair[0]], d.databases[pair[1].database]
		if t == nil || database == nil {
			return fmt.Errorf("%s or %s is in one of MySQL's own databases", pair[0], pair[1])
		}
		delete(d.tables, pair[0])
		d.tables[pair[1]], t.database, t.Name = t, database, tidbenc.NewName(pair[1].table)
		if !slices.Contains(moved, t) {
			moved = append(moved, t)
		}
	}
	kind := renameTable
	if len(pairs) > 1 {
		kind = renameTables
	}
	j := d.begin(kind, d.query, d.databases[pairs[0][0].database], moved...)
	j.step()
	d.later(j.finish)
	return nil
}
