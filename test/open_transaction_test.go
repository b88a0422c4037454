package test

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

func TestATransactionThatCannotBePushedHoldsOnlyItsOwnKeysAfterARestart(t *testing.T) {
	t.Parallel()
	store := &lab{bin: demo.bin}
	store.pd, _ = startStoreBehind(t, 0, func(net.Listener, string) {})
	sh := store.shell(t)
	serve := `fairfeed serve --pd ` + store.pd + ` --data-dir data --listen `
	puller, address := startServer(sh, serve+"127.0.0.1:0")
	sh.env = append(sh.env, "FAIRFEED_SERVER="+address)
	sh.ok(`fairfeed subscription create held --prefix a/ --start now`)

	kv, err := txnkv.NewClient([]string{store.pd})
	check(t, err)
	defer kv.Close()
	locked := []byte("a/locked")
	now := func() uint64 {
		ts, err := kv.GetTimestamp(t.Context())
		check(t, err)
		return ts
	}
	call := func(command tikvrpc.CmdType, request any) {
		retries := tikv.NewBackoffer(t.Context(), 20_000)
		shard, err := kv.GetRegionCache().LocateKey(retries, locked)
		check(t, err)
		_, err = kv.SendReq(retries, tikvrpc.NewRequest(command, request), shard.Region, patience)
		check(t, err)
	}
	// With no least timestamp for its commit, no reader can push it.
	startTS := now()
	call(tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{
		Mutations: []*kvrpcpb.Mutation{{Key: locked, Value: []byte("first")}}, PrimaryLock: locked, StartVersion: startTS, LockTtl: 3600_000,
	})
	commitTS := now() // A watermark may have passed its start before it took the lock.
	// A new log begins near the subscriptions that are fresh.
	puller.until("the transaction is old", func() bool { return tso.Sub(now(), startTS) > 15*time.Second })
	sh.ok(`for name in b c d; do fairfeed subscription create $name --prefix a/ --start now; done`)
	puller.Terminate()
	puller.succeeds()
	startServer(sh, serve+address)

	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	stream, err := clientOf(t, address).Subscribe(ctx, "held", client.Options{})
	check(t, err)
	defer stream.Close()
	var values []string
	var watermark uint64
	expect := func(want ...string) {
		for len(values) < len(want) {
			event, err := stream.Next(ctx)
			check(t, err)
			for change := range event.Changes() {
				values = append(values, string(change.Value))
			}
			watermark = max(watermark, event.Watermark)
		}
		if !slices.Equal(values, want) {
			t.Fatalf("got %v, want %v", values, want)
		}
	}
	sh.ok(`put a/free other`)
	expect("other")
	if watermark >= commitTS {
		t.Fatalf("the watermark %d has passed a transaction of %d", watermark, commitTS)
	}
	call(tikvrpc.CmdCommit, &kvrpcpb.CommitRequest{Keys: [][]byte{locked}, StartVersion: startTS, CommitVersion: commitTS})
	sh.ok(`put a/locked second`)
	expect("other", "first", "second")
}
