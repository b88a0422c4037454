package check

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	// holdTTL is how long the hold outlives a check that is killed.
	holdTTL, renewInterval = time.Minute, 10 * time.Second
	// holdTimeout bounds a change of the hold, which an interrupt must not cut short.
	holdTimeout = 5 * time.Second
)

// checkSafepoint places a GC hold at the store's time, and keeps it until release.
func (c *checker) checkSafepoint() (held bool, release func()) {
	ctx, cancel := c.briefly()
	defer cancel()
	fail := func(remedy string, problem any) { c.say(Failed, "safepoint", remedy, "%v", problem) }
	var ts uint64
	safepoint, err := c.store.Safepoint(ctx)
	if err == nil {
		ts, err = c.store.Now(ctx)
	}
	if err != nil {
		fail("Let this machine reach PD's leader, and the etcd API that it serves on the same port.", err)
		return false, func() {}
	}

	name := fmt.Sprintf("fairfeed-check-%d", ts)
	lowest, err := c.hold(name, ts, holdTTL)
	release = c.keepHold(name, ts) // Even a call that failed may have placed it.
	age := tso.Sub(ts, safepoint).Round(time.Second)
	switch {
	case err != nil:
		fail("Let this client call UpdateServiceGCSafePoint, and see whether PD's etcd is full.", err)
		return false, release
	case max(safepoint, lowest) > ts:
		fail("Find out what set it, with `pd-ctl service-gc-safepoint`, and whether PD's clock has gone back.",
			"it lies in the future, so no history can be held")
		return false, release
	case safepoint == 0:
		c.pass("safepoint", "nothing has been collected yet, and a hold is accepted")
	case lowest < safepoint:
		c.say(Warned, "safepoint", `See "Garbage collection without TiDB" in docs/raw-keys.md.`,
			"the collector ignores holds, so a consumer that falls about %s behind needs a new snapshot", age)
	default:
		c.pass("safepoint", "it is %s old, and the collector heeds holds", age)
	}
	return true, release
}

func (c *checker) hold(name string, ts uint64, ttl time.Duration) (lowest uint64, _ error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(c.ctx), holdTimeout)
	defer cancel()
	return c.store.Hold(ctx, name, ts, ttl)
}

func (c *checker) keepHold(name string, ts uint64) (release func()) {
	ctx, stop := context.WithCancel(c.ctx)
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for wait.Sleep(ctx, renewInterval) {
			_, _ = c.hold(name, ts, holdTTL) // If it lapses, the reads that needed it say so.
		}
	})
	return func() {
		stop()
		renewing.Wait()
		finding := Finding{Check: "hold", Verdict: Passed, Detail: "removed, so nothing is left in the store"}
		if _, err := c.hold(name, 0, 0); err != nil {
			finding.Verdict, finding.Detail = Warned, fmt.Sprintf("%s could not be removed: %v", name, err)
			finding.Remedy = "Wait a minute, and it expires."
		}
		c.Report(finding)
	}
}
