package test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding/gzip"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
)

func TestMemoryLimitHoldsAgainstManyLargeRequestsOnOneConnection(t *testing.T) {
	const limitMiB, requests = 256, 20
	store := newLab(t)
	puller := store.shell(t).start(fmt.Sprintf(`exec fairfeed serve --pd %s --listen 127.0.0.1:0 --data-dir data --memory-limit %dMiB`, store.pd, limitMiB))
	puller.await("msg=serving")
	conn, err := grpc.NewClient(servingLine.FindStringSubmatch(puller.stderr.String())[1], grpc.WithTransportCredentials(insecure.NewCredentials()))
	check(t, err)
	defer conn.Close()
	api, large := fairfeedv1.NewFairfeedClient(conn), &fairfeedv1.AckRequest{Name: "none", Position: make([]byte, 20<<20)}

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		for wait.Sleep(ctx, 5*time.Millisecond) {
			_, _ = api.Ack(ctx, &fairfeedv1.AckRequest{Name: "none"})
		}
	}()
	for _, compressor := range []string{"", gzip.Name} {
		var calls sync.WaitGroup
		for range requests {
			calls.Go(func() { _, _ = api.Ack(ctx, large, grpc.UseCompressor(compressor)) }) // All are refused, for one reason or another.
		}
		calls.Wait()
		if peak := puller.Usage().PeakRSSBytes >> 20; peak == 0 || peak > limitMiB {
			t.Errorf("after requests in %q, the peak is %d MiB of %d", compressor, peak, limitMiB)
		}
	}
}
