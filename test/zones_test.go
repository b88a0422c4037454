package test

import (
	"fmt"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

// Eight consumers share a zone. Read from the owners, two thirds of each one's changes would cross, which is 5.3 times the changes.
func TestAChangeCrossesToAZoneOnceHoweverManyReadItThere(t *testing.T) {
	const consumers = 8
	testtool.Find(t, "curl")
	l := newLab(t, "store.nodes=3", "store.zones=3", "store.data.0.value_bytes=[[1000, 1]]", "store.data.0.rows_per_shard=50",
		"pullers={count: 3, zones: 3}", "writes=[{id: busy, range: [0, 20], changes_per_s: 200, zipf_s: 0}]")
	sh := l.shell(t)
	_, gateway := startGateway(sh, l.server, "--zone zone-1")
	var reading *job
	for i := range consumers {
		sh.ok(fmt.Sprintf(`fairfeed subscription create s%d --prefix k --start now --snapshot=no`, i))
		reading = sh.start(fmt.Sprintf(`exec curl -sSN -X POST http://%s/v1/subscriptions/s%d/events > /dev/null`, gateway, i))
	}
	reading.until("read within its zone", func() bool {
		var cluster struct {
			Pullers []struct {
				Traffic struct{ Store, Pullers, Consumers, Changes float64 } `json:"zone_traffic"`
			}
		}
		sh.decode(`fairfeed cluster status --json`, &cluster)
		var store, pullers, direct, changes float64
		for _, p := range cluster.Pullers {
			store, pullers, direct, changes = store+p.Traffic.Store, pullers+p.Traffic.Pullers, direct+p.Traffic.Consumers, changes+p.Traffic.Changes
		}
		return store > changes && pullers > changes/20 && pullers+direct < changes
	})
	sh.prints(`fairfeed cluster status`, "Between zones:", "times the changes")
	checkMetricsAreDocumented(t, sh.ok(`curl -sSf http://$FAIRFEED_SERVER/metrics`))
}
