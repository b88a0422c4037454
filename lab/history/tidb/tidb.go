// Package tidb writes tables to the store as TiDB would, with DDL and imports
// among their rows, and records what SQL would show at each timestamp.
package tidb

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/record"
	"github.com/fairfeed/fairfeed/lab/history/rig"
	"github.com/fairfeed/fairfeed/lab/history/writers"
	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

const (
	sessions = 2
	// firstID leaves room for those of the databases and the table of jobs.
	firstID = 100
)

var (
	mysql, shop, attic = database(1, "mysql"), database(2, "shop"), database(3, "attic")
	// Patterns are rules that each match some of the tables. Their names are drawn to suit.
	Patterns = []string{"shop.*", "attic.*", "*.order*", "shop.item*", "*.tmp*"}
	stems    = []string{"order", "item", "tmp"}
)

func database(id int64, name string) *tidbenc.Database {
	return &tidbenc.Database{ID: id, Name: tidbenc.NewName(name), Charset: "utf8mb4", Collate: "utf8mb4_bin", State: tidbenc.StatePublic}
}

// Config describes what to write to.
type Config struct {
	Seed  uint64
	Store *writers.Store
	Rig   *rig.Rig
	// Started is called once its databases exist.
	Started func()
	// Labels adds imports that only PD's etcd tells of.
	Labels bool
	// Tangles adds imports that overlap or are retried.
	Tangles bool
	// RenamesStay keeps each renamed table within the same rules. A subscription that the last release
	// has created would otherwise stop after the upgrade, and ask.
	RenamesStay bool
	// Note logs a DDL.
	Note func(kind string, args ...any)
}

// server is what the sessions share. Its first failure ends ctx, and after that nothing is committed.
type server struct {
	Config
	ctx    context.Context
	fail   context.CancelCauseFunc
	jobs   *table
	lastID atomic.Int64

	// defining is held across each step of a DDL.
	defining sync.Mutex
	// latest has each session's share of the last schema.
	latest  [sessions]record.Schema
	schemas []record.Schema
	version int64
}

// Run writes rows until writing ends, and begins DDL until faults does. What has begun is finished, unless ctx ends.
// It then fills in the tables' half of h.
func Run(ctx, writing, faults context.Context, config Config, h *record.History) error {
	srv := &server{Config: config, jobs: newJobsTable()}
	srv.ctx, srv.fail = context.WithCancelCause(ctx)
	defer srv.fail(nil)
	srv.lastID.Store(firstID)
	var all [sessions]*session
	for i := range all {
		all[i] = &session{server: srv, index: i, random: chance.New(config.Seed, fmt.Sprint("DDL ", i)), dml: chance.New(config.Seed, fmt.Sprint("DML ", i))}
	}
	all[0].bootstrap()
	config.Started()
	var running sync.WaitGroup
	for _, s := range all {
		running.Go(func() { s.run(writing, faults) })
	}
	running.Wait()
	h.Schemas = srv.schemas
	for _, s := range all {
		h.RowWrites, h.Labelled = append(h.RowWrites, s.written...), append(h.Labelled, s.labelled...)
		h.Tasks = append(h.Tasks, s.tasks...)
	}
	return context.Cause(srv.ctx)
}

func (s *server) failOn(err error) {
	if err != nil {
		s.fail(err)
	}
}

func (s *server) newID() int64 { return s.lastID.Add(1) }

func (s *session) bootstrap() {
	values := map[string][]byte{string(tidbenc.TableKey(mysql.ID, s.jobs.id)): asJSON(s.jobs.stored())}
	for _, db := range []*tidbenc.Database{mysql, shop, attic} {
		values[string(tidbenc.DatabaseKey(db.ID))] = asJSON(db)
	}
	s.version = 1
	values[string(tidbenc.SchemaVersionKey())] = fmt.Append(nil, s.version)
	values[string(tidbenc.DiffKey(s.version))] = asJSON(tidbenc.Diff{Version: s.version, Type: tidbenc.CreateTable, DiffTable: s.jobs.place()})
	s.commit(writers.Commit{Values: values})
}

// reserveIDs commits those that have been drawn, as TiDB does when it queues a DDL.
func (s *session) reserveIDs() {
	s.defining.Lock()
	defer s.defining.Unlock()
	s.commit(writers.Commit{Values: map[string][]byte{string(tidbenc.NextGlobalIDKey()): fmt.Append(nil, s.lastID.Load())}})
}

// step commits some tables' definitions as they now are, and then writes rows for a moment.
func (s *session) step(tables ...*table) {
	s.define(nil, nil, tables...)
	s.work(s.ctx, chance.Between(s.dml, 0, 100*time.Millisecond))
}

// define commits some definitions, together with other values. refilled is as in record.Schema.
func (s *session) define(others map[string][]byte, refilled []int64, tables ...*table) {
	s.defining.Lock()
	defer s.defining.Unlock()
	c := writers.Commit{Values: s.definitions(tables)}
	maps.Copy(c.Values, others)
	if s.dml.IntN(20) == 0 { // The other session's later rows then reach the pullers first.
		c.Delay = chance.Between(s.dml, 0, time.Second)
	}
	schema := record.Schema{Cause: s.statement, Refilled: refilled}
	_, schema.TS = s.commit(c)

	var own record.Schema
	for _, t := range s.tables {
		if own.Tables = append(own.Tables, t.shown()); t.importing {
			own.Importing = append(own.Importing, t.ids()...)
		}
	}
	s.latest[s.index] = own
	for _, share := range s.latest {
		schema.Tables, schema.Importing = slices.Concat(schema.Tables, share.Tables), slices.Concat(schema.Importing, share.Importing)
	}
	s.schemas = append(s.schemas, schema)
}

func asJSON(v any) []byte {
	text, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return text
}
