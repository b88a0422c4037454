package tidb

import (
	"errors"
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
	var t *table
	job := s.newID()
	report := func(status string) map[string][]byte {
		var b batch
		b.add(s.jobs, s.jobs.id, job, row{2: integer(t.id), 3: text(status)}, tidbenc.Format2)
		return b.values
	}
	if asBR {
		t = s.drawTable(s.random.IntN(3) == 0)
		t.mode, t.importing = restoreMode, true
		s.createEmpty(t)
	} else {
		t = s.truncate(s.anyTable())
		t.importing = true
		s.define(report("running"), nil)
	}
	s.ingest(t)
	if t.mode, t.importing = 0, false; asBR {
		s.define(nil, t.ids(), t)
	} else {
		s.define(report(chance.Pick(s.random, "finished", "failed")), t.ids())
	}
}

// importLabelled ingests the rows of an empty table, and tells only PD.
func (s *session) importLabelled() {
	t := s.truncate(s.anyTable())
	ids := t.ids()
	remove, err := s.Rig.LabelRange(s.ctx, tidbenc.AppendTablePrefix(nil, slices.Min(ids)), tidbenc.AppendTablePrefix(nil, slices.Max(ids)+1))
	t.importing, s.labelled = true, append(s.labelled, ids...)
	s.ingest(t)
	if err = errors.Join(err, remove()); err != nil {
		s.fail(err)
	}
	t.importing = false
}

// ingest gives the rows a timestamp that the feeds have passed by the time that they land.
func (s *session) ingest(t *table) {
	ts, err := s.Store.Now(s.ctx)
	s.work(s.ctx, chance.Between(s.random, 0, time.Second))
	b := s.fill(t, t.low)
	if err == nil {
		err = s.Rig.Ingest(s.ctx, ts, b.values)
	}
	if err != nil {
		s.fail(err)
	}
	s.note(b, ts, ts, true)
	s.work(s.ctx, chance.Between(s.random, 0, time.Second))
}
