package test

import (
	"regexp"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

func TestARollingRestartWaitsForSlicesAndSecondCopies(t *testing.T) {
	l := newLab(t)
	sh := l.shell(t)
	sh.ok(`fairfeed subscription create orders --prefix k --start now --priority high`)
	sh.ok(`until fairfeed subscription describe orders | grep -q 'Second copy: *missing for 20 shards'; do sleep 0.1; done`)

	serve := `fairfeed serve --pd ` + l.pd + ` --data-dir second --zone west`
	second, address := startServer(sh, serve+` --listen 127.0.0.1:0`)
	sh.prints(`fairfeed cluster wait --server `+address, "has settled")
	sh.prints(`fairfeed cluster status`, "2 serving", "of every shard")
	sh.prints(`fairfeed cluster status --json`, `"zone": "west"`)
	sh.prints(`fairfeed subscription describe orders`, "of every shard")

	second.Terminate()
	second.succeeds()
	sh.fails(`fairfeed cluster wait --limit 1s`, "puller "+address+" to return")

	sh.start(`exec ` + serve + ` --hot-standby no --listen ` + address)
	sh.prints(`fairfeed cluster wait --server `+address, "has settled")
	sh.prints(`fairfeed cluster status`, "2 serving", "--hot-standby=no")
}

// Half of the slices have been logged only by a puller that is gone by the time that their reader comes.
func TestADrainLeavesItsLogToAReaderThatIsAway(t *testing.T) {
	l := newLab(t, "pullers.flags=[--hot-standby=no]")
	sh := l.shell(t)
	testtool.Find(t, "curl")
	second, address := startServer(sh, `fairfeed serve --pd `+l.pd+` --data-dir second --hot-standby no --listen 127.0.0.1:0`)
	sh.prints(`fairfeed cluster wait --server `+address, "has settled")
	sh.ok(`fairfeed subscription create away --prefix k --start now
		fairfeed subscription create other --prefix k --start now
		fairfeed cluster wait
		for shard in $(seq -w 0 19); do put k$shard.50 v; done
		sleep 12 # A new owner leaves out a reader that is ten seconds behind the other.
		fairfeed consume other --ack --until now`)
	second.Terminate()
	second.succeeds()
	sh.equals(`fairfeed consume away --until now | wc -l`, "20")
	metrics := sh.ok(`curl -sSf http://$FAIRFEED_SERVER/metrics`)
	if regexp.MustCompile(`(?m)^fairfeed_(log_borrowed_bytes_total 0$|task_wait_seconds_count\{class="history"\} [1-9])`).MatchString(metrics) {
		t.Errorf("it has copied no log, or has read history:\n%s", metrics)
	}
}
