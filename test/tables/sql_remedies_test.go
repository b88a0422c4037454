package tables

import (
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

func (g replicaRig) emptyATable(t *testing.T) {
	s, r := g.start(t, "emptied", "CREATE TABLE t (id INT PRIMARY KEY); INSERT t VALUES (1), (2)")
	r.create(g.uri(""), "").mustEqual()
	r.run("TRUNCATE emptied.t")
	s.run("INSERT t VALUES (3)")
	if r.reach("resume_ts"); r.watermark() != 0 {
		t.Error("a table that was emptied has a watermark")
	}
	await(t, "the remedy is shown", func() bool { return strings.Contains(r.status().GetLastError(), "--rescan-table emptied.t") })
	s.run("INSERT t VALUES (4)")
	if r.reach("resume_ts"); r.status().GetState() != fairfeedv1.SinkStatus_RETRYING {
		t.Errorf("a replica that lacks rows reads as %v", r.status())
	}
	r.command("change", "--rescan-table emptied.t --force")
	r.mustEqual()
	await(t, "it is delivering", func() bool { return r.status().GetState() == fairfeedv1.SinkStatus_DELIVERING })

	r.pause()
	r.command("delete", "--force")
	r.run("TRUNCATE emptied.t")
	r.create(g.uri(""), "").mustEqual()
}

// MySQL's own replication crashes on such a table. The SQL front uses that, so here the rows change only while they have a key.
func (g replicaRig) indexAnExpressionWithNoKey(t *testing.T) {
	s, r := g.start(t, "unkeyed", "CREATE TABLE t (id INT, s VARCHAR(9), PRIMARY KEY (id) /*T![clustered_index] NONCLUSTERED */, KEY ((LOWER(s)))); INSERT t VALUES (1, 'A'), (2, 'B')")
	r.create(g.uri(""), "").mustEqual()
	s.run("UPDATE t SET s = 'C' WHERE id = 1; ALTER TABLE t DROP PRIMARY KEY; INSERT t VALUES (3, 'D')")
	r.mustEqual()
	r.run("UPDATE unkeyed.t SET s = 'wrong'; INSERT INTO unkeyed.t VALUES (4, 'planted')") // So the sink updates and deletes with no key.
	r.seek("--to now --snapshot")
	r.mustEqual()
}

func (g replicaRig) repairARefilledTable(t *testing.T) {
	_, r := g.start(t, "refilled", "CREATE TABLE t (id INT PRIMARY KEY); INSERT t VALUES (1)")
	r.create(g.uri(""), "").mustEqual()
	r.run("TRUNCATE refilled.t")
	await(t, "the watermark goes", func() bool { return r.watermark() == 0 })
	r.run("INSERT INTO refilled.t VALUES (1)")
	r.command("verify", "--repair "+patiently, "equals the store")
	if r.reach("resume_ts"); r.watermark() == 0 {
		t.Error("the repair has left no watermark")
	}
}
