package store_test

import (
	"bytes"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/log"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/txnkv"
	"github.com/tikv/client-go/v2/txnkv/txnlock"
	"go.uber.org/zap/zapcore"
	"google.golang.org/grpc"

	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/workload"
)

func init() { log.SetLevel(zapcore.FatalLevel) }

func (c *cluster) client() *txnkv.Client {
	client := must(txnkv.NewClient([]string{c.placement.Endpoints[0].Listen}))
	c.t.Cleanup(func() { _ = client.Close() })
	return client
}

const accounts = 12

func (c *cluster) account(i int) []byte { return c.truth.ClientKey(workload.Row(i*30), "account") }

// transfer moves money between two accounts, committing in a random one of the three ways.
func (c *cluster) transfer(client *txnkv.Client, random *rand.Rand) error {
	txn, err := client.Begin()
	if err != nil {
		return err
	}
	txn.SetEnable1PC(random.IntN(2) == 0)
	txn.SetEnableAsyncCommit(random.IntN(2) == 0)
	for _, amount := range []int{-7, 7} {
		key := c.account(random.IntN(accounts))
		values, err := txn.BatchGet(c.ctx, [][]byte{key})
		if err != nil {
			return err
		}
		balance, _ := strconv.Atoi(string(values[string(key)].Value))
		must(0, txn.Set(key, []byte(strconv.Itoa(balance+amount))))
	}
	return txn.Commit(c.ctx)
}

// total scans through the background rows as well, resolving their locks.
func (c *cluster) total(client *txnkv.Client) (sum int) {
	it := must(client.GetSnapshot(c.now()).Iter([]byte("k"), nil))
	for ; it.Valid(); must(0, it.Next()) {
		if bytes.HasSuffix(it.Key(), []byte("account")) {
			sum += must(strconv.Atoi(string(it.Value())))
		}
	}
	return sum
}

// resolveLocks has client-go's resolver clear every lock up to ts, and returns how many it met.
func (c *cluster) resolveLocks(client *txnkv.Client, ts uint64) (met int) {
	c.until("no lock is left", func() bool {
		var locks []*txnlock.Lock
		answered := true
		for _, region := range c.regions(nil, nil) {
			kv, where := c.kv(region)
			reply, err := kv.KvScanLock(c.ctx, &kvrpcpb.ScanLockRequest{Context: where, MaxVersion: ts}, grpc.WaitForReady(false))
			answered = answered && err == nil && reply.RegionError == nil
			for _, info := range reply.GetLocks() {
				locks = append(locks, txnlock.NewLock(info))
			}
		}
		if !answered { // resolving some could roll back a primary that was never listed
			return false
		}
		met += len(locks)
		must(client.GetLockResolver().ResolveLocks(tikv.NewBackoffer(c.ctx, 60_000), 0, locks))
		return len(locks) == 0
	})
	return met
}

func TestOfficialClientKeepsTheBooks(t *testing.T) {
	c := newCluster(t, "writes.0.changes_per_s=300", quickFailover)
	client, from := c.client(), c.now()
	f := c.follow(from)
	var group sync.WaitGroup
	var committed atomic.Int64
	var stop atomic.Bool
	for seed := range uint64(3) {
		group.Go(func() {
			for random := rand.New(rand.NewPCG(seed, 0)); !stop.Load(); {
				if c.transfer(client, random) == nil {
					committed.Add(1)
				}
			}
		})
	}
	for _, disturb := range []func(){
		func() { c.change(scenario.Split, 12) },
		func() { c.change(scenario.Move, 12) },
		func() { c.change(scenario.Merge, 24) },
		func() { c.stopNode[1]() },
		func() { c.stopPlacement(); c.startPlacement() },
	} {
		disturb()
		goal := committed.Load() + 10
		c.until("transfers commit", func() bool { return committed.Load() >= goal })
		if sum := c.total(client); sum != 0 {
			t.Errorf("the accounts add up to %d", sum)
		}
	}
	stop.Store(true)
	group.Wait()
	c.resolveLocks(client, c.now()) // a failed transfer may have left some
	f.verify(from)
}

func TestAnyKeyButAComputedOneCanBeWritten(t *testing.T) {
	c := newCluster(t)
	client := c.client()
	put := func(key, value []byte) error {
		txn := must(client.Begin())
		must(0, txn.Set(key, value))
		return txn.Commit(c.ctx)
	}
	for key, size := range map[string]int{"\x00": 1, "hello": 5 << 20, "rawish": 300, "\xff\xff": 20} {
		value := bytes.Repeat([]byte("v"), size)
		must(0, put([]byte(key), value))
		if got := must(must(client.Begin()).Get(c.ctx, []byte(key))); !bytes.Equal(got.Value, value) {
			t.Errorf("%q has %d bytes, want %d", key, len(got.Value), size)
		}
	}
	if put(c.truth.KeyAt(3), []byte("v")) == nil {
		t.Error("a background row was overwritten")
	}
}

func TestAbandonedLocksStayUntilResolved(t *testing.T) {
	c := newCluster(t, "timeline=[{at_s: 0, do: transaction, range: [3, 9], rows: 40, open_s: 0.3, outcome: abandon}]")
	client, from := c.client(), c.now()
	f := c.follow(from)
	c.start()
	run := c.truth.Runs()[0]
	c.until("the locks have expired", func() bool { return c.now() > run.EndTS+workload.Second/5 })
	if f.watermark() > run.StartTS+workload.Second/5 {
		t.Error("the watermark passed the locks")
	}
	if locks := c.resolveLocks(client, run.StartTS); locks < 40 {
		t.Errorf("only %d locks were listed", locks)
	}
	f.catchUp()
	c.change(scenario.Move, 24)
	f.verify(from)
	if f.kinds[cdcpb.Event_ROLLBACK] < 40 {
		t.Errorf("only %d rollbacks were sent", f.kinds[cdcpb.Event_ROLLBACK])
	}
}
