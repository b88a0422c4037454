package test

import (
	"fmt"
	"testing"

	"github.com/fairfeed/fairfeed/lab/proc"
)

func TestProgressNeverFallsBackThroughRestarts(t *testing.T) {
	store := newLab(t)
	sh := store.shell(t)
	serve := func(address string) (*job, string) {
		puller := sh.start(fmt.Sprintf(`exec fairfeed serve --pd %s --listen %s --data-dir data`, store.pd, address))
		puller.await("msg=serving")
		return puller, servingLine.FindStringSubmatch(puller.stderr.String())[1]
	}
	puller, address := serve(proc.NewAddress())
	type scan struct {
		Share float64 `json:"share_done"`
		Rows  uint64  `json:"rows,string"`
		Bytes uint64  `json:"bytes,string"`
	}
	var last scan
	// advance polls until the scan has passed share, and checks every answer on the way.
	advance := func(consumer *job, server string, share float64) {
		t.Helper()
		consumer.until(fmt.Sprint("passed ", share), func() bool {
			var sub struct{ Scan scan }
			sh.decode(`fairfeed subscription describe --json lake --server `+server, &sub)
			if now := sub.Scan; now.Share < last.Share || now.Rows < last.Rows || now.Bytes < last.Bytes || now.Share >= 1 {
				t.Fatalf("%+v became %+v", last, now)
			}
			last = sub.Scan
			return last.Share > share
		})
	}

	const consume = `exec fairfeed consume lake --ack --take-over > /dev/null`
	sh.prints(`fairfeed subscription create lake --prefix k --snapshot=rolling --scan-rate 500`, "rolling", "rows")
	consumer := sh.start(consume)
	advance(consumer, address, 0.02)
	consumer.Kill()
	puller.Kill()
	serve(address)
	consumer = sh.start(consume)
	advance(consumer, address, last.Share+0.02)
	if last.Rows == 0 || last.Bytes < 10*last.Rows {
		t.Errorf("the scan is at %+v", last)
	}
}
