package test

import "testing"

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
