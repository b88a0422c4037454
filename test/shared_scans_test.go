package test

import (
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

// A pass would take a quarter of an hour.
func TestOperatorsSeeThatScansAreShared(t *testing.T) {
	testtool.Find(t, "curl")
	sh := newLab(t, "store.data.0.rows_per_shard=400000", "store.scan_slots_per_node=1", "store.initial_setup_ms=900").shell(t)
	sh.ok(`fairfeed subscription create lake --prefix k --snapshot=rolling && fairfeed subscription create search --prefix k --snapshot=rolling`)
	sh.start(`exec fairfeed consume lake --ack > /dev/null`)
	sh.start(`exec fairfeed consume search --ack > /dev/null`).until("shared a page", func() bool {
		return strings.Contains(sh.ok(`fairfeed subscription describe search | tr -s ' '`), "Scan shared with: lake\n")
	})
	sh.start(`until curl -s "$FAIRFEED_SERVER/metrics" | grep '^fairfeed_snapshot_shared_bytes_total [1-9]'; do sleep 0.1; done`).succeeds()
}
