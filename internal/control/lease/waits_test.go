package lease

import (
	"errors"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

func TestPullersThatHearEachOtherGrantLeasesThroughALongOutageOfEtcd(t *testing.T) {
	w := newWorld(t, 400*time.Millisecond, time.Second)
	consumer, _ := w.hold(w.b, w.takeOver(0))
	w.a.loseEtcd()
	w.b.loseEtcd()
	var wrong error
	for deadline := time.Now().Add(time.Minute); wrong == nil && time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		w.b.askPeers(t.Context())
		if consumer.renew().ValidMs == 0 {
			wrong = errors.New("its lease is no longer renewed")
		}
	}
	testtool.KnownIssue(t, "leases-wait-without-etcd", wrong)
}

func TestACrashedPullerHoldsUpOnlyThePartsThatItGaveRows(t *testing.T) {
	w := newWorld(t, time.Hour, forever)
	w.takeOver(0)
	w.restartB(w.a)
	var wrong error
	select {
	case <-w.awaitTurn(w.takeOver(0)):
	case <-time.After(5 * time.Second): // Here the former process's leases never lapse.
		wrong = errors.New("a consumer waits for one that never had a lease")
	}
	testtool.KnownIssue(t, "restarts-prolong-takeover", wrong)
}
