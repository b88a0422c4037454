package catalog

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/ownership"
)

// silentAfter allows for an election, and for one probe that a lost member swallows.
const silentAfter = 2 * backend.Timeout

// etcdHealth is what this puller has lately seen of etcd.
type etcdHealth struct {
	silent atomic.Bool
	// emptied says that etcd answers, and has no catalog.
	emptied atomic.Bool
	// alarmed says that etcd refuses writes until somebody disarms an alarm, even if its cause is gone.
	alarmed atomic.Bool
}

// EtcdError says why this puller can store no position, or returns "".
func (c *Catalog) EtcdError() string {
	switch {
	case c.health.silent.Load() && c.config.Stranger != nil && c.config.Stranger() != "":
		return "another etcd answers at " + c.config.Stranger() + "; if it has replaced this cluster's, restart the pullers and import an export"
	case c.health.silent.Load():
		return "etcd does not answer"
	case c.health.emptied.Load():
		return ownership.EmptiedMessage
	case c.Owner.IsCutOff():
		return ownership.RegistryName + " does not answer"
	case c.budget.checkRoom(0) != nil:
		return "etcd is nearly full"
	case c.health.alarmed.Load():
		return "etcd has raised an alarm, which `etcdctl alarm list` shows"
	}
	return ""
}

const (
	quotaInterval = time.Second
	// publishedQuotaInterval is how often the quota is read from the metrics of an older etcd.
	publishedQuotaInterval = time.Minute
	// defaultQuotaBytes is etcd's own default.
	defaultQuotaBytes = 2 << 30
)

// probeEtcd notes etcd's health, and tells the budget how much room it has, until ctx ends.
// The watch would not do: it is as quiet while etcd hangs as while nothing changes.
func (c *Catalog) probeEtcd(ctx context.Context) {
	var (
		published int64
		readAt    time.Time
	)
	for answered, ok := time.Now(), true; ok; ok = wait.Sleep(ctx, quotaInterval) {
		found, err := c.etcd.Get(ctx, backend.MetaKey, clientv3.WithCountOnly())
		if c.health.silent.Store(err != nil && time.Since(answered) > silentAfter); err != nil {
			continue
		}
		answered = time.Now()
		c.health.emptied.Store(found.Count == 0)
		state, err := backend.Call(ctx, "etcd", func(ctx context.Context) (*etcdserverpb.StatusResponse, error) {
			return etcdserverpb.NewMaintenanceClient(c.etcd.Client.ActiveConnection()).Status(ctx, &etcdserverpb.StatusRequest{})
		})
		if err != nil {
			continue
		}
		c.health.alarmed.Store(slices.ContainsFunc(state.Errors, func(e string) bool { return strings.Contains(e, "alarm:") }))
		if state.DbSizeQuota <= 0 && time.Since(readAt) > publishedQuotaInterval {
			published, readAt = cmp.Or(c.publishedQuota(ctx), published), time.Now()
		}
		quota := cmp.Or(max(state.DbSizeQuota, 0), published, defaultQuotaBytes)
		// The file grows only once its free pages are used up.
		c.budget.setRoom(quota/100*usableQuotaPercent - state.DbSizeInUse)
		if c.compactor != nil {
			c.compactor.step(ctx, state.Header.Revision, state.DbSizeInUse > quota/2)
		}
		if err := c.budget.checkRoom(0); err != nil {
			c.logger.Error("etcd is nearly full, so positions are not stored", "used_bytes", state.DbSizeInUse, "quota_bytes", quota)
		}
	}
}

// publishedQuota reads the quota from etcd's metrics, or returns 0. Before
// version 3.6, which is newer than the one in PD 8.5, only they have it.
func (c *Catalog) publishedQuota(ctx context.Context) int64 {
	ctx, cancel := context.WithTimeout(ctx, backend.Timeout)
	defer cancel()
	scheme := "http://"
	if c.config.EtcdTLS != nil {
		scheme = "https://"
	}
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: c.config.EtcdTLS, DisableKeepAlives: true}}
	for _, endpoint := range c.etcd.Client.Endpoints() {
		host := endpoint[strings.LastIndex(endpoint, "/")+1:]
		if quota := readQuotaMetric(ctx, client, scheme+host+"/metrics"); quota > 0 {
			return quota
		}
	}
	return 0
}

func readQuotaMetric(ctx context.Context, client *http.Client, url string) int64 {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0
	}
	response, err := client.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if value, found := strings.CutPrefix(lines.Text(), "etcd_server_quota_backend_bytes "); found {
			quota, _ := strconv.ParseFloat(value, 64)
			return int64(quota)
		}
	}
	return 0
}

// keptHistory is the least that a compaction leaves, so that watches and paged reads seldom start over.
const keptHistory = time.Minute

// compactor discards etcd's old revisions. PD does that for its own etcd, but by default no other
// etcd does, and acknowledgements would fill it in hours. It acts only once etcd is half full, so
// an etcd that has a retention of its own keeps to that. Every puller may run one.
type compactor struct {
	etcd   clientv3.KV
	logger *slog.Logger
	keep   time.Duration
	// marked was etcd's revision at markedAt. It is where the next compaction stops.
	marked   int64
	markedAt time.Time
}

// step takes etcd's present revision.
func (c *compactor) step(ctx context.Context, revision int64, halfFull bool) {
	if time.Since(c.markedAt) < c.keep {
		return
	}
	if halfFull && c.marked > 0 {
		ctx, cancel := context.WithTimeout(ctx, backend.Timeout)
		defer cancel()
		if _, err := c.etcd.Compact(ctx, c.marked); err != nil && !errors.Is(err, rpctypes.ErrCompacted) {
			c.logger.Warn("cannot compact etcd, which is over half full", "error", err)
		}
	}
	c.marked, c.markedAt = revision, time.Now()
}
