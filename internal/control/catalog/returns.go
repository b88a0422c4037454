package catalog

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// A crowd of returns waits for the write budget anyway, so it is gone through less often.
const returnRetry, pausePerReturn = 100 * time.Millisecond, 100 * time.Microsecond

// returns holds the store's time at which each part's consumer came back, until its position says so.
type returns struct {
	mu sync.Mutex
	at map[returnedPart]uint64
}

type returnedPart struct {
	name     string
	acceptTS uint64
	part     int
}

// NoteReturn renews the hold for a consumer that is back at the store's time now, and needs
// time to catch up. It writes in the background, and only if the position has stood still.
func (c *Catalog) NoteReturn(sub *Subscription, part uint32, now uint64) {
	if tso.Sub(now, c.Progress(sub)[part].advanceTS) <= c.holds.RenewEvery() {
		return
	}
	returned := returnedPart{sub.Name, sub.head.AcceptTs, int(part)}
	c.returns.mu.Lock()
	defer c.returns.mu.Unlock()
	if c.returns.at == nil {
		c.returns.at = map[returnedPart]uint64{}
	}
	c.returns.at[returned] = now
}

// storeReturns offers each return until it is stored. Any takeover or acknowledgement can make one offer fail.
func (c *Catalog) storeReturns(ctx context.Context) {
	for pause := returnRetry; wait.Sleep(ctx, pause); {
		c.returns.mu.Lock()
		pause = returnRetry + time.Duration(len(c.returns.at))*pausePerReturn
		maps.DeleteFunc(c.returns.at, func(returned returnedPart, at uint64) bool { return !c.offerReturn(returned, at) })
		c.returns.mu.Unlock()
	}
}

// offerReturn reports whether the return still had to be stored.
func (c *Catalog) offerReturn(returned returnedPart, at uint64) bool {
	e := c.entry(returned.name)
	if e.sub == nil || e.sub.head.AcceptTs != returned.acceptTS || e.progress[returned.part].advanceTS >= at {
		return false
	}
	progress := e.progress[returned.part]
	progress.advanceTS = at
	c.writes.offer(progressWrite(e.sub, returned.part, progress))
	return true
}
