package tables

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// These changes leave their row as it was, so no copy would show that a request was lost.
func TestAWebhookGetsEveryChangeBeforeItsWatermark(t *testing.T) {
	im := startTiDB(t)
	var mu sync.Mutex
	var requests, watermark uint64
	inTime := map[uint64]bool{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request hookRequest
		err := json.NewDecoder(r.Body).Decode(&request)
		mu.Lock()
		defer mu.Unlock()
		if requests++; err != nil || requests%20 == 0 {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		for _, row := range request.Payload {
			inTime[row.CommitTS] = inTime[row.CommitTS] || row.CommitTS > watermark
		}
		watermark = max(watermark, request.Watermark)
	}))
	t.Cleanup(server.Close)
	pass := func(ts uint64) {
		im.await("a watermark", func() bool {
			mu.Lock()
			defer mu.Unlock()
			return watermark >= ts
		})
	}
	must(im.api.CreateSubscription(t.Context(), &fairfeedv1.CreateSubscriptionRequest{Spec: &fairfeedv1.SubscriptionSpec{
		Name: "hook", Tables: []string{"shop.busy"}, Sink: server.URL + "/?watermarks=true&flush-interval=200ms&batch-rows=2",
	}}))
	pass(im.now())
	var commits []uint64
	for range 100 {
		commits = append(commits, im.commit(rowKey([2]int64{busy, 1}), "\x00"))
	}
	pass(im.now())
	mu.Lock()
	defer mu.Unlock()
	for i, ts := range commits {
		if !inTime[ts] {
			t.Errorf("change %d did not come before its watermark", i)
		}
	}
}

func TestANewTableOrPartitionIsFollowedFromTheVeryNextTimestamp(t *testing.T) {
	const created, partition = target + 1, target + 2
	im := startTiDB(t)
	followers := im.follow(created, "created")
	insertAfter := func(id, row int64, ddl func() uint64) {
		txn := must(im.store.Begin())
		for key, value := range keysOfRows(id, row) {
			check(t, txn.Set([]byte(key), []byte(value)))
		}
		committer := im.prewrite(txn)
		committer.SetCommitTS(ddl() + 1)
		check(t, committer.CommitMutations(t.Context()))
	}
	im.giveOut(partition)
	insertAfter(created, 1, func() uint64 { return im.define(created, "created", "") })
	for _, f := range followers {
		f.gets(created, "created", 1)
	}
	partitions := func(list string) uint64 {
		return im.define(created, "created", fmt.Sprintf(`,"partition":{"enable":true,"definitions":[{"id":%d}%s]}`, created, list))
	}
	followers[0].passes(partitions(""))
	insertAfter(partition, 2, func() uint64 { return partitions(fmt.Sprintf(`,{"id":%d}`, partition)) })
	followers[0].gets(created, "created", 1, 2)
}
