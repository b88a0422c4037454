package test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/lab/writer"
)

// Each row is copied from the log for its owner's consumers, and relayed for everyone else's.
func TestMemoryLimitHoldsWhenLargeRowsGoToManyConsumers(t *testing.T) {
	const limitMiB, consumers, rowBytes = 256, 50, 6_000_000
	keys := []string{"a", "z"}
	store := newLab(t)
	sh := store.shell(t)
	servers := make(map[string]*job)
	serve := func(command string) (address string) {
		server := sh.start(fmt.Sprintf(`exec fairfeed %s --listen 127.0.0.1:0 --memory-limit %dMiB`, command, limitMiB))
		server.await("msg=serving")
		address = servingLine.FindStringSubmatch(server.stderr.String())[1]
		servers[address] = server
		return address
	}
	serve("serve --data-dir one --pd " + store.pd)
	serve("gateway --server " + serve("serve --data-dir two --pd "+store.pd))
	sh.ok(`fairfeed subscription create big --prefix a --prefix z --snapshot=no`)

	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	var opened, served sync.WaitGroup
	for address := range servers {
		for range consumers {
			opened.Add(1)
			served.Go(func() {
				open := sync.OnceFunc(opened.Done)
				defer open()
				if err := awaitRows(ctx, address, len(keys), open); err != nil {
					t.Errorf("a consumer at %s: %v", address, err)
				}
			})
			stalled, err := net.Dial("tcp", address)
			check(t, err)
			defer stalled.Close()
			fmt.Fprintf(stalled, "GET /v1/subscriptions/big/events HTTP/1.1\r\nHost: %s\r\n\r\n", address)
		}
	}
	opened.Wait()
	for _, key := range keys {
		if _, err := writer.Put(ctx, store.pd, []byte(key), bytes.Repeat([]byte("v"), rowBytes)); err != nil {
			t.Error(err)
			cancel()
		}
	}
	served.Wait()
	for address, server := range servers {
		if peak := server.Usage().PeakRSSBytes >> 20; peak == 0 || peak > limitMiB {
			t.Errorf("the peak at %s is %d MiB of %d", address, peak, limitMiB)
		}
	}
}

// awaitRows peeks over plain gRPC until it has seen so many keys, and reconnects when it is told to.
func awaitRows(ctx context.Context, address string, keys int, atCheckpoint func()) error {
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(64<<20)))
	if err != nil {
		return err
	}
	defer conn.Close()
	request, seen := &fairfeedv1.SubscribeRequest{Name: "big", Peek: true}, make(map[string]bool)
	for {
		stream, err := fairfeedv1.NewFairfeedClient(conn).Subscribe(ctx, request, grpc.WaitForReady(true))
		for err == nil && len(seen) < keys {
			var event *fairfeedv1.SubscribeResponse
			event, err = stream.Recv()
			for _, change := range event.GetChanges().GetChanges() {
				seen[string(change.Key)] = true
			}
			if checkpoint := event.GetCheckpoint(); checkpoint != nil {
				request.Position = checkpoint.Position
				atCheckpoint()
			}
		}
		if status.Code(err) != codes.Unavailable {
			return err
		}
	}
}

// A third of the limit peaks on either side of it, so the row is a little larger.
func TestARowOfOverAThirdOfTheMemoryLimitFits(t *testing.T) {
	const limitMiB = 128
	store := newLab(t)
	sh := store.shell(t)
	puller := sh.start(fmt.Sprintf(`exec fairfeed serve --pd %s --listen 127.0.0.1:0 --data-dir data --memory-limit %dMiB`, store.pd, limitMiB))
	puller.await("msg=serving")
	sh.ok(`fairfeed subscription create big --prefix a --snapshot=no`)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	_, err := writer.Put(ctx, store.pd, []byte("a"), bytes.Repeat([]byte("v"), limitMiB<<20*2/5))
	check(t, err)
	check(t, awaitRows(ctx, servingLine.FindStringSubmatch(puller.stderr.String())[1], 1, func() {}))
	var wrong error
	if peak := puller.Usage().PeakRSSBytes >> 20; peak > limitMiB {
		wrong = fmt.Errorf("the peak is %d MiB of %d", peak, limitMiB)
	}
	testtool.KnownIssue(t, "large-rows-pass-small-memory-limit", wrong)
}

// Rows of 1 MB peak on either side of the limit, so these are larger.
func TestThreePartsOfLargeRowsFitInASmallSinkProcess(t *testing.T) {
	const limitMiB = 128
	store := newLab(t, "pullers.flags=[--sinks, none]", "store.data=[{range: [0, 20], rows_per_shard: 2, value_bytes: [[6000000, 1]]}]")
	sh := store.shell(t)
	host := sh.start(fmt.Sprintf(`exec fairfeed serve --pd %s --listen 127.0.0.1:0 --data-dir data --sink-dir . --sinks only --memory-limit %dMiB`, store.pd, limitMiB))
	host.await("msg=serving")
	sh.ok(`until fairfeed subscription create big --range .. --sql-keys-only --parts 3 --sink 'file:big?format=parquet'; do sleep 0.2; done`)
	host.until("wrote the snapshot", func() bool { return strings.Contains(sh.ok(`fairfeed subscription list`), "running") })
	var wrong error
	if peak := host.Usage().PeakRSSBytes >> 20; peak > limitMiB {
		wrong = fmt.Errorf("the peak is %d MiB of %d", peak, limitMiB)
	}
	testtool.KnownIssue(t, "large-rows-pass-small-memory-limit", wrong)
}
