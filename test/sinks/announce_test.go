package sinks

import (
	"context"
	"strconv"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
)

// The next owner begins at the acknowledged position, and so repeats nothing from below such a watermark.
func TestAWatermarkInATopicIsAcknowledgedAlready(t *testing.T) {
	r, kafka := startTopics(t)
	r.create("shop", kafka.uri("shop", quickFiles+"&watermarks=true"))
	r.awaitDelivery("shop")
	reader := must(kgo.NewClient(
		kgo.SeedBrokers(strings.Split(kafka.address, ",")...), kgo.FetchIsolationLevel(kgo.ReadCommitted()),
		kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{"shop": {0: kgo.NewOffset().AtStart()}}),
	))
	defer reader.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	// The topic has no rows, so every record is a notice.
	for checked := 0; checked < 20; {
		records := reader.PollFetches(ctx).Records()
		check(ctx.Err())
		if len(records) == 0 {
			continue
		}
		acknowledged := r.describe("shop").CheckpointTs
		for _, header := range records[len(records)-1].Headers {
			if header.Key != "commit_ts" {
				continue
			}
			if watermark := must(strconv.ParseUint(string(header.Value), 10, 64)); watermark > acknowledged {
				t.Fatalf("the topic has the watermark %d, and the next owner would begin at %d", watermark, acknowledged)
			}
			checked++
		}
	}
}
