package test

import (
	"net"
	"strconv"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv"
)

// TiKV's feed goes on counting such a lock for as long as either puller has the shard registered.
func TestASilentRollbackHoldsNoWatermarkThatHasASecondCopy(t *testing.T) {
	t.Parallel()
	store := &lab{bin: demo.bin}
	store.pd, _ = startStoreBehind(t, 0, func(net.Listener, string) {})
	sh := store.shell(t)
	puller, address := startServer(sh, `fairfeed serve --pd `+store.pd+` --data-dir a --listen 127.0.0.1:0`)
	startServer(sh, `fairfeed serve --pd `+store.pd+` --data-dir b --listen 127.0.0.1:0`)
	sh.env = append(sh.env, "FAIRFEED_SERVER="+address)
	sh.ok(`fairfeed subscription create held --prefix a/ --start now`)
	puller.until("both pullers follow the shard", func() bool {
		return strings.Contains(sh.ok(`fairfeed cluster status --json | tr -d ' \n"'`), "registrations:2")
	})

	kv, err := txnkv.NewClient([]string{store.pd})
	check(t, err)
	defer kv.Close()
	key := []byte("a/key")
	call := func(command tikvrpc.CmdType, request any) any {
		retries := tikv.NewBackoffer(t.Context(), 20_000)
		shard, err := kv.GetRegionCache().LocateKey(retries, key)
		check(t, err)
		reply, err := kv.SendReq(retries, tikvrpc.NewRequest(command, request), shard.Region, patience)
		check(t, err)
		return reply.Resp
	}
	now, err := kv.GetTimestamp(t.Context())
	check(t, err)
	change := []*kvrpcpb.Mutation{{Key: key, Value: []byte("kept")}}
	committed := call(tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{Mutations: change, PrimaryLock: key, StartVersion: now, TryOnePc: true})
	startTS := committed.(*kvrpcpb.PrewriteResponse).OnePcCommitTs
	call(tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{Mutations: change, PrimaryLock: []byte("a/primary"), StartVersion: startTS})
	call(tikvrpc.CmdBatchRollback, &kvrpcpb.BatchRollbackRequest{StartVersion: startTS, Keys: [][]byte{key}})

	sh.ok(`put a/later value`)
	now, err = kv.GetTimestamp(t.Context())
	check(t, err)
	sh.equals(`fairfeed consume held --until `+strconv.FormatUint(now, 10)+` | awk -F'\t' '$3 == "put" { print $4 }'`, "a/key", "a/later")
}
