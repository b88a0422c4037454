package catalog

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

const (
	probeInterval = 2 * time.Second
	// silentAfter allows for an election, and for one probe that a lost member swallows.
	silentAfter = 2 * callTimeout

	emptiedMessage = "etcd has lost the subscriptions: restore it, or restart the pullers and import an export"
)

// etcdHealth is what this puller has lately seen of etcd.
type etcdHealth struct {
	silent atomic.Bool
	// emptied says that etcd answers, and has no catalog.
	emptied atomic.Bool
	// alarmed says that etcd refuses writes until somebody disarms an alarm, even if its cause is gone.
	alarmed atomic.Bool
	// ledgerSilent says that the last look at the ledger failed.
	ledgerSilent atomic.Bool
}

// probeEtcd reads from etcd until ctx ends. The watch would not do: it is as quiet while etcd hangs as while nothing changes.
func (c *Catalog) probeEtcd(ctx context.Context) {
	for answered := time.Now(); wait.Sleep(ctx, probeInterval); {
		if found, err := c.get(ctx, metaKey, clientv3.WithCountOnly()); err == nil {
			c.health.emptied.Store(found.Count == 0)
			answered = time.Now()
			c.readAlarms(ctx)
		}
		c.health.silent.Store(time.Since(answered) > silentAfter)
	}
}

func (c *Catalog) readAlarms(ctx context.Context) {
	if state, err := c.etcdStatus(ctx); err == nil {
		c.health.alarmed.Store(slices.ContainsFunc(state.Errors, func(e string) bool { return strings.Contains(e, "alarm:") }))
	}
}

// EtcdError says why this puller can store no position, or returns "".
func (c *Catalog) EtcdError() string {
	switch {
	case c.health.silent.Load():
		return "etcd does not answer"
	case c.health.emptied.Load():
		return emptiedMessage
	case c.health.ledgerSilent.Load() && c.CheckLedger() != nil:
		return ledgerName + " does not answer"
	case c.budget.checkRoom(0) != nil:
		return "etcd is nearly full"
	case c.health.alarmed.Load():
		return "etcd has raised an alarm, which `etcdctl alarm list` shows"
	}
	return ""
}
