package statuspage

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/front/monitor"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const markup = `<img src=x onerror="document.title='run'">`

var now = tso.FromTime(time.Unix(1_800_000_000, 0))

// fakeCluster has that many healthy subscriptions, and one that scans.
type fakeCluster int

func (n fakeCluster) ListSubscriptions(context.Context, *fairfeedv1.ListSubscriptionsRequest) (*fairfeedv1.ListSubscriptionsResponse, error) {
	list := &fairfeedv1.ListSubscriptionsResponse{Subscriptions: []*fairfeedv1.Subscription{scanning()}}
	for i := range n {
		list.Subscriptions = append(list.Subscriptions, &fairfeedv1.Subscription{
			Spec: &fairfeedv1.SubscriptionSpec{Name: fmt.Sprintf("s%04d", i)}, State: fairfeedv1.Subscription_RUNNING,
			StateReason: []string{monitor.AwaitsRound, monitor.AwaitsFlush + ", which comes every 1m"}[i%2],
			NowTs:       now, CheckpointTs: tso.Add(now, -750*time.Millisecond),
		})
	}
	return list, nil
}

func scanning() *fairfeedv1.Subscription {
	return &fairfeedv1.Subscription{
		Spec:  &fairfeedv1.SubscriptionSpec{Name: "the-analyst", Tables: []string{"shop.*", "!" + markup}},
		State: fairfeedv1.Subscription_SCANNING, StateReason: markup + "; " + monitor.AwaitsRound + "; and its end",
		TableCount: new(uint32(102)), TableNames: []string{"shop.orders", markup},
		NowTs: now, CheckpointTs: tso.Add(now, -5*time.Minute), HoldExpireTime: timestamppb.New(tso.Time(now)), Shards: &fairfeedv1.ShardCounts{Total: 450_000, Live: 449_000},
		Scan:  &fairfeedv1.ScanStatus{ShardsTotal: 450_000, ShardsDone: 90_000, ShareDone: 0.2, Rows: 9_000_000, RowsEstimate: 45_000_000, SecondsLeftEstimate: 80, Pacing: &fairfeedv1.Pacing{Reason: "node 7 is slow"}},
		Lacks: []*fairfeedv1.Lack{{Database: "shop", Table: markup, Reason: "it is new", Remedy: "name it"}, {Reason: "a row differs"}}, LackCount: 9,
		SlowestShards: []*fairfeedv1.ShardStatus{
			{ShardId: 12345, WaitingFor: "a transaction", Range: &fairfeedv1.KeyRange{Start: []byte("\xff" + markup)}},
			{ShardId: 12346, Tables: "shop.items", Range: &fairfeedv1.KeyRange{Start: []byte("t\x80")}},
		},
	}
}

func (fakeCluster) DescribeSubscription(_ context.Context, r *fairfeedv1.DescribeSubscriptionRequest) (*fairfeedv1.Subscription, error) {
	if r.GetName() != "the-analyst" {
		return nil, status.Errorf(codes.NotFound, "no subscription %s", r.GetName())
	}
	return scanning(), nil
}

func (fakeCluster) GetClusterStatus(context.Context, *fairfeedv1.GetClusterStatusRequest) (*fairfeedv1.ClusterStatus, error) {
	return &fairfeedv1.ClusterStatus{
		NowTs: now, ScanCap: 6, GcHolder: "the-analyst", GcHoldTs: scanning().CheckpointTs,
		Pullers: []*fairfeedv1.PullerStatus{{Address: "feed1:7480", Zone: "east", LogMemoryBytes: 64 << 20}, {Address: "feed2:7480", Error: "timed out"}},
		Nodes:   []*fairfeedv1.NodeStatus{{Id: 1, ScansRunning: 5}, {Id: 2, UnreachableFrom: []string{"feed1:7480"}}},
		Queues:  []*fairfeedv1.QueueStatus{{Class: "recovery", Queued: 2000}},
	}, nil
}

func pageOf(cluster fakeCluster) http.Handler { return New(monitor.New(cluster), "feed1:7480") }

func TestPagesOfALargeCluster(t *testing.T) {
	page := pageOf(5000)
	for _, c := range []struct {
		url        string
		code, rows int
		want       []string
	}{
		{"/", 200, rowsPerPage, []string{
			"20%: 9,000,000 of about 45,000,000 rows, about 80 s left", "Paced: node 7 is slow", "0.75 s", "Page 1 of 101",
			"recovery", "2,000", "64 MiB", "timed out", "5/6 scans", "unreachable from feed1:7480",
			"east", "Worst lag</dt><dd>5 min", "held by the-analyst, 5 min back",
		}},
		{"/?page=999", 200, 1, []string{"s4999"}},
		{"/?page=x&filter=S001", 200, 10, []string{"s0019"}},
		{"/?filter=scanning", 200, 1, []string{"the-analyst"}},
		{"/?filter=incomplete", 200, 1, []string{`troubled">scanning, incomplete`, `Incomplete</dt><dd class="bad">1`}},
		{"/?subscription=the-analyst", 200, 0, []string{"shop.&lt;img", "it is new", "name it", "a row differs", "And 7 more"}},
		{"/?filter=analyst", 200, 1, []string{"shop.* and !&lt;img", "(102)", "&gt;; and its end"}},
		{"/?subscription=the-analyst", 200, 0, []string{"shop.orders", "And 100 more", "shop.items"}},
		{"/?filter=<img>", 200, 0, []string{"Show all"}},
		{"/?subscription=the-analyst", 200, 0, []string{"12345", "a transaction", `\xff&lt;img`, "449,000 of 450,000", "held until 2027-01-15"}},
		{"/?subscription=<img>", 404, 0, []string{"no subscription &lt;img&gt;"}},
	} {
		response := httptest.NewRecorder()
		page.ServeHTTP(response, httptest.NewRequest(http.MethodGet, c.url, nil))
		body := response.Body.String()
		if rows := strings.Count(body, `href="?subscription=`); response.Code != c.code || rows != c.rows || strings.Contains(body, "<img") {
			t.Errorf("%s: status %d, %d rows, or markup in:\n%.500s", c.url, response.Code, rows, body)
		}
		if strings.Contains(body, "waiting for") || strings.Contains(body, `t\x80`) {
			t.Errorf("%s tells of a healthy wait, or has a table's keys", c.url)
		}
		for _, want := range c.want {
			if !strings.Contains(body, want) {
				t.Errorf("%s lacks %q", c.url, want)
			}
		}
	}
}

func TestChartBreaksWhereLagIsUnknown(t *testing.T) {
	const start = 1_800_000_000_000
	got := newChart([]monitor.Point{
		{UnixMilli: start, Lag: 0, Resolved: 0},
		{UnixMilli: start + 20_000, Lag: 2.5, Resolved: -1},
		{UnixMilli: start + 40_000, Lag: 5, Resolved: 0},
		{UnixMilli: start + 200_000, Lag: 0, Resolved: -1},
	})
	want := chart{Lag: "M0 1000h0L100 500L200 0M1000 1000h0", Resolved: "M0 1000h0M200 1000h0", TopSeconds: 5, SpanSeconds: 200}
	if got != want {
		t.Errorf("got %+v", got)
	}
}

// browse loads the page from one handler, and lets it refresh itself from another.
func browse(t *testing.T, first, later http.Handler) (document, log string) {
	t.Helper()
	var loads atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/" && loads.Add(1) > 1 {
			later.ServeHTTP(w, r)
		} else {
			first.ServeHTTP(w, r)
		}
	}))
	defer server.Close()
	return testtool.Browse(t, server.URL)
}

func TestBrowserKeepsThePageCurrent(t *testing.T) {
	document, log := browse(t, pageOf(1), pageOf(2))
	if !strings.Contains(document, "s0001") || !strings.Contains(document, `role="alert" hidden`) || !strings.Contains(document, "<title>fairfeed</title>") {
		t.Errorf("the page did not refresh cleanly:\n%s", document)
	}
	if strings.Contains(log, ":CONSOLE") {
		t.Errorf("the browser complained:\n%s", log)
	}
}

func TestBrowserSaysWhenThePullerIsGone(t *testing.T) {
	document, _ := browse(t, pageOf(1), http.NotFoundHandler())
	if !strings.Contains(document, "s0000") || !strings.Contains(document, `role="alert">`) {
		t.Errorf("want the old figures under a warning:\n%s", document)
	}
}
