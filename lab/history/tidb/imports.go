package tidb

import (
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

const (
	restoreMode = 2
	// mendTime is generous for the 5 s after which a label that has gone takes effect.
	mendTime = 10 * time.Second
)

// newJobsTable has the columns of mysql.tidb_import_jobs that tell of an import.
func newJobsTable() *table {
	t := &table{id: firstID, database: mysql, name: "tidb_import_jobs", state: tidbenc.StatePublic, handle: integerKey}
	for _, c := range []column{{name: "id", kind: bigintKind, isKey: true}, {name: "table_id", kind: bigintKind}, {name: "status", kind: varcharKind}} {
		c.state, c.added = tidbenc.StatePublic, null
		t.addColumn(c)
	}
	return t
}

// importInto ingests the rows of an empty table. BR creates one whose mode says so, and IMPORT INTO has a job.
func (s *session) importInto(asBR bool) {
	job := s.newID()
	if !asBR {
		s.importWith(func(s *session, t *table) func() { return s.runJob(job, t) })
		return
	}
	t := s.drawTable(s.random.IntN(3) == 0)
	t.mode, t.importing = restoreMode, true
	s.createEmpty(t)
	s.ingest(t, t.low, t.bound())
	s.clearMode(t)
}

// importLabelled ingests the rows of an empty table, and tells only PD.
func (s *session) importLabelled() { s.importWith((*session).label) }

func (s *session) importWith(start tool) {
	t := s.truncate(s.anyTable())
	t.reserved = true
	end := start(s, t)
	s.ingest(t, t.low, t.bound())
	end()
	t.reserved = false
}

func (s *session) startJob(t *table) (end func()) { return s.runJob(s.newID(), t) }

func (s *session) runJob(job int64, t *table) (end func()) {
	report := func(status string) map[string][]byte {
		var b batch
		b.add(s.jobs, s.jobs.id, job, row{2: integer(t.id), 3: text(status)}, tidbenc.Format2)
		return b.values
	}
	t.importing = true
	s.define(report("running"), nil)
	return func() {
		t.importing = false
		s.define(report(chance.Pick(s.random, "finished", "failed")), t.ids())
	}
}

func (s *session) clearMode(t *table) {
	t.mode, t.importing = 0, false
	s.define(nil, t.ids(), t)
}

func (s *session) label(t *table) (end func()) {
	ids := t.ids()
	remove, err := s.Rig.LabelRange(s.ctx, tidbenc.AppendTablePrefix(nil, slices.Min(ids)), tidbenc.AppendTablePrefix(nil, slices.Max(ids)+1))
	s.failOn(err)
	s.labelled = append(s.labelled, ids...)
	return func() { s.failOn(remove()) }
}

// ingest gives the rows from low up to high a timestamp that the feeds have passed by the time that they land.
func (s *session) ingest(t *table, low, high int64) {
	ts, err := s.Store.Now(s.ctx)
	s.work(s.ctx, chance.Between(s.random, 0, time.Second))
	b := s.fill(t, low, high)
	if err == nil {
		err = s.Rig.Ingest(s.ctx, ts, b.values)
	}
	s.failOn(err)
	s.note(b, ts, ts, true)
	s.work(s.ctx, chance.Between(s.random, 0, time.Second))
}
