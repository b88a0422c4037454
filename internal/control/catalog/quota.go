package catalog

import (
	"bufio"
	"cmp"
	"context"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

const (
	quotaInterval = time.Second
	// publishedQuotaInterval is how often the quota is read from the metrics of an older etcd.
	publishedQuotaInterval = time.Minute
	// defaultQuotaBytes is etcd's own default.
	defaultQuotaBytes = 2 << 30
)

// followQuota tells the budget how much room etcd has, until ctx ends.
func (c *Catalog) followQuota(ctx context.Context) {
	var (
		published int64
		readAt    time.Time
	)
	for ok := true; ok; ok = wait.Sleep(ctx, quotaInterval) {
		state, err := c.etcdStatus(ctx)
		if err != nil {
			continue
		}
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
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	scheme := "http://"
	if c.etcdTLS != nil {
		scheme = "https://"
	}
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: c.etcdTLS, DisableKeepAlives: true}}
	for _, endpoint := range c.etcd.Endpoints() {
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

func (c *Catalog) etcdStatus(ctx context.Context) (*etcdserverpb.StatusResponse, error) {
	return call(ctx, "etcd", func(ctx context.Context) (*etcdserverpb.StatusResponse, error) {
		return etcdserverpb.NewMaintenanceClient(c.etcd.ActiveConnection()).Status(ctx, &etcdserverpb.StatusRequest{})
	})
}
