package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/fairfeed/fairfeed/lab/report"
)

func TestASnapshotTakesHalfOfASmallNodesReadPool(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "burden.json")
	lab(t, 0, "run", "testdata/tiny.yaml", "--report", path, "--only", "safety,drained", "--set", "store.nodes=1", "--set", "store.cores_per_node=8",
		"--set", "store.initial_setup_ms=300", "--set", "pullers.count=2", "--set", "timeline=[{at_s: 1, do: create_subscription, id: analyst, range: [0, 40]}]")
	var r report.Report
	if err := json.Unmarshal(must(os.ReadFile(path)), &r); err != nil {
		t.Fatal(err)
	}
	// A page that is given up keeps its thread a moment longer than its slot.
	if threads := r.Figures["page_threads_peak"]; threads < 3 || threads > 4 || r.Figures["delayed_reads"] > 0 {
		t.Errorf("pages held %v of six threads, and delayed %v reads", threads, r.Figures["delayed_reads"])
	}
}
