package sqlfront

import (
	"encoding/json"
	"fmt"
	"strconv"

	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

// TiDB's numbers for the kinds of DDL.
const (
	createDatabase      = 1
	dropDatabase        = 2
	createTable         = tidbenc.CreateTable
	dropTable           = 4
	addColumnJob        = tidbenc.AddColumn
	dropColumn          = 6
	addIndex            = 7
	dropIndex           = 8
	truncateTable       = tidbenc.TruncateTable
	modifyColumn        = 12
	renameTable         = 14
	addPartition        = tidbenc.AddPartition
	dropPartition       = 20
	createView          = 21
	truncatePartition   = 23
	alterDatabase       = 26
	exchangePartition   = 42
	renameTables        = 47
	severalChanges      = 61
	reorganizePartition = 64
	partitionBy         = 71
	removePartitioning  = 72
)

// The states of a job.
const jobRunning, jobDone, jobSynced, jobQueueing = 1, 4, 6, 8

// job is one DDL, as its row in mysql.tidb_ddl_job describes it. Each step commits the row with the definitions that changed.
type job struct {
	ID         int64  `json:"id"`
	Type       int    `json:"type"`
	SchemaID   int64  `json:"schema_id"`
	TableID    int64  `json:"table_id"`
	SchemaName string `json:"schema_name"`
	TableName  string `json:"table_name"`
	State      int    `json:"state"`
	Query      string `json:"query"`
	Result     struct {
		SchemaVersion      int64
		DBInfo             *tidbenc.Database
		TableInfo          *tidbenc.Table
		FinishedTS         uint64
		MultipleTableInfos []*tidbenc.Table
	} `json:"binlog"`

	bridge   *bridge
	database *tidbenc.Database
	tables   []*table
}

func (b *bridge) newID() int64 {
	b.lastID++
	return b.lastID
}

// newPhysicalID is newID for what will hold rows.
func (b *bridge) newPhysicalID() int64 {
	b.unsplit = append(b.unsplit, b.newID())
	return b.lastID
}

// begin queues a job, and so commits the ids that have been drawn for it.
func (b *bridge) begin(kind int, query string, database *tidbenc.Database, tables ...*table) *job {
	j := &job{ID: b.newID(), Type: kind, SchemaID: database.ID, SchemaName: database.Name.L, State: jobQueueing, Query: query}
	j.bridge, j.database, j.tables = b, database, tables
	if len(tables) > 0 && kind != dropDatabase {
		j.TableID, j.TableName = tables[0].ID, tables[0].Name.L
	}
	b.store.commit(0, func(uint64) writes {
		key, value := j.row()
		return writes{key: value, string(tidbenc.NextGlobalIDKey()): decimal(b.lastID)}
	})
	return j
}

func (j *job) ofDatabase() bool {
	return j.Type == createDatabase || j.Type == dropDatabase || j.Type == alterDatabase
}

// step commits the definitions as they now are. One in no state is deleted.
func (j *job) step() { j.commit(jobRunning) }

func (j *job) commit(state int) {
	b := j.bridge
	b.schemaVersion++
	j.State = state
	b.store.commit(0, func(uint64) writes { return writes{string(tidbenc.SchemaVersionKey()): decimal(b.schemaVersion)} })
	b.store.commit(0, j.definitions)
	for _, t := range j.tables {
		b.adopt(t)
	}
	if len(b.unsplit) > 0 {
		b.store.split(b.unsplit)
		b.unsplit = nil
	}
}

// adopt writes a table's rows by its definition from now on.
func (b *bridge) adopt(t *table) {
	t.storedAt, t.encoder = t.place(), tidbenc.NewEncoder(&t.Table, b.replica.weigh)
}

func (t *table) place() tidbenc.DiffTable {
	return tidbenc.DiffTable{DatabaseID: t.database.ID, TableID: t.ID}
}

func (j *job) definitions(startTS uint64) writes {
	w, version := writes{}, j.bridge.schemaVersion
	diff := tidbenc.Diff{Version: version, Type: j.Type, DiffTable: tidbenc.DiffTable{DatabaseID: j.SchemaID}}
	if key := string(tidbenc.DatabaseKey(j.SchemaID)); j.ofDatabase() {
		if w[key] = nil; j.database.State != tidbenc.StateNone {
			w[key] = asJSON(j.database)
		}
	}
	for i, t := range j.tables {
		if t.storedAt.TableID != 0 {
			w[t.storedAt.Key()] = nil
		}
		if t.UpdateTS = startTS; t.State != tidbenc.StateNone {
			w[t.place().Key()] = asJSON(&t.Table)
		}
		if changed := t.place().From(t.storedAt); i == 0 && !j.ofDatabase() {
			diff.DiffTable = changed
		} else {
			diff.Others = append(diff.Others, changed)
		}
	}
	key, value := j.row()
	w[key], w[string(tidbenc.DiffKey(version))] = value, asJSON(diff)
	return w
}

// finish takes the last step, and then moves the job to the history.
func (j *job) finish() {
	b := j.bridge
	j.Result.SchemaVersion = b.schemaVersion + 1
	switch {
	case j.ofDatabase():
		j.Result.DBInfo = j.database
	case j.Type == renameTables:
		for _, t := range j.tables {
			j.Result.MultipleTableInfos = append(j.Result.MultipleTableInfos, &t.Table)
		}
	default:
		j.Result.TableInfo = &j.tables[len(j.tables)-1].Table
	}
	j.commit(jobDone)
	b.store.commit(0, func(startTS uint64) writes {
		j.State, j.Result.FinishedTS = jobSynced, startTS
		queued, _ := j.row()
		key, value := b.history.systemRow(tidbenc.Int(j.ID), tidbenc.String(string(asJSON(j))), tidbenc.String(j.SchemaName), tidbenc.String(j.TableName))
		return writes{queued: nil, key: value, string(tidbenc.JobHistoryKey(j.ID)): asJSON(j)}
	})
}

// later adds one of the bridge's last steps.
func (b *bridge) later(step func()) { b.lastSteps = append(b.lastSteps, step) }

func (j *job) row() (key string, value []byte) {
	return j.bridge.jobs.systemRow(tidbenc.Int(j.ID), tidbenc.Int(0), tidbenc.String(fmt.Sprint(j.SchemaID)), tidbenc.String(fmt.Sprint(j.TableID)),
		tidbenc.String(string(asJSON(j))), tidbenc.Int(int64(j.Type)), tidbenc.Int(0))
}

func (t *table) systemRow(row ...tidbenc.Value) (key string, value []byte) {
	return recordKey(t.ID, record{handle: t.encoder.AppendHandle(nil, row, 0)}), t.encoder.AppendValue(nil, tidbenc.Format2, row, nil)
}

// bootstrap defines the database mysql, with the tables that hold jobs.
func (b *bridge) bootstrap() {
	system := &tidbenc.Database{ID: b.newID(), Name: tidbenc.NewName("mysql"), Charset: "utf8mb4", Collate: "utf8mb4_bin", State: tidbenc.StatePublic}
	w := writes{string(tidbenc.DatabaseKey(system.ID)): asJSON(system), string(tidbenc.NextGlobalIDKey()): decimal(b.lastID)}
	column := func(name string, tp tidbenc.Type) tidbenc.Column {
		return tidbenc.Column{Name: tidbenc.NewName(name), Type: tidbenc.FieldType{Tp: tp, Flen: -1, Charset: "binary", Collate: "binary"}}
	}
	define := func(id int64, name string, columns ...tidbenc.Column) *table {
		t := &table{Table: tidbenc.Table{ID: id, Name: tidbenc.NewName(name), State: tidbenc.StatePublic, PKIsHandle: true, Version: 5}, database: system}
		addColumn(&t.Table, column("job_id", tidbenc.TypeBigInt))
		t.Columns[0].Type.Flag = tidbenc.FlagNotNull | tidbenc.FlagPrimaryKey
		for _, c := range columns {
			addColumn(&t.Table, c)
		}
		b.adopt(t)
		w[t.storedAt.Key()] = asJSON(&t.Table)
		return t
	}
	b.jobs = define(1<<48-2, "tidb_ddl_job", column("reorg", tidbenc.TypeInt), column("schema_ids", tidbenc.TypeMediumText), column("table_ids", tidbenc.TypeMediumText),
		column("job_meta", tidbenc.TypeLongText), column("type", tidbenc.TypeInt), column("processing", tidbenc.TypeInt))
	b.history = define(1<<48-4, "tidb_ddl_history", column("job_meta", tidbenc.TypeLongText), column("db_name", tidbenc.TypeVarchar), column("table_name", tidbenc.TypeVarchar))
	b.store.commit(0, func(uint64) writes { return w })
	b.store.split([]int64{b.history.ID, b.jobs.ID})
}

func decimal(n int64) []byte { return strconv.AppendInt(nil, n, 10) }

func asJSON(v any) []byte {
	text, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return text
}
