package verify_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/lab/history/record"
)

func TestARefillAfterALossOwesRowsIfThereWasASnapshotSinceTheExport(t *testing.T) {
	p := newPlay()
	first, change := p.first.Events, p.second.Events[1]
	p.g.Snapshot, first[0].Snapshot, first[1], first[2] = false, false, position(10), position(10)
	sought := p.follow(45, record.Event{Kind: record.Opened, TS: 45, Snapshot: true},
		rows(snapshotRow("alice", 45, "-5"), snapshotRow("bob", 45, "5")), record.Event{Kind: record.SnapshotFinished, TS: 45}, watermark(50))
	sought.Deleted, sought.Snapshot = true, true
	g := p.follow(10, record.Event{Kind: record.Opened, TS: 25, Edition: 46}, clearing(between("", "")), change, watermark(50))
	g.Number, g.Edition, g.LostTS = 1, 46, 45
	g.Restores = &record.Export{Period: record.Period{Began: 170, Ended: 180}}
	if found := fmt.Sprint(p.check()); !strings.Contains(found, "replica") {
		t.Errorf("a clear with no rows gave %s", found)
	}
}
