package store_test

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/txnkv"
	"github.com/tikv/client-go/v2/util/codec"

	"github.com/fairfeed/fairfeed/lab/writer"
)

func TestPessimisticLocksKeepOutWritersAndNotReaders(t *testing.T) {
	c := newCluster(t)
	client := must(txnkv.NewClient([]string{c.placement.Endpoints[0].Listen}))
	defer client.Close()
	lock := func(txn *txnkv.KVTxn, shared bool, key string) error {
		return writer.Lock(c.ctx, client, txn, shared, []byte(key))
	}
	must(writer.Put(c.ctx, c.placement.Endpoints[0].Listen, []byte("parent"), []byte("old")))
	first, second, rival := must(client.Begin()), must(client.Begin()), must(client.Begin())
	for child, txn := range map[string]*txnkv.KVTxn{"child/1": first, "child/2": second} {
		must(0, lock(txn, false, child))
		must(0, lock(txn, true, "parent"))
		must(0, txn.Set([]byte(child), []byte("new")))
	}
	if got := must(must(client.Begin()).BatchGet(c.ctx, [][]byte{[]byte("parent"), []byte("child/1")})); len(got) != 1 {
		t.Errorf("a reader got %v", got)
	}
	must(0, lock(rival, false, "child/3"))
	if lock(rival, true, "child/1") == nil {
		t.Error("an exclusive lock was shared")
	}
	must(0, first.Commit(c.ctx))
	if lock(rival, false, "parent") == nil {
		t.Error("a shared lock ended with the first of its holders")
	}
	must(0, second.Rollback())
	c.until("the key is free", func() bool { return lock(rival, false, "parent") == nil })

	// It began before the first committed, which would fail an optimistic transaction.
	must(0, lock(rival, false, "child/1"))
	must(0, rival.Set([]byte("child/1"), []byte("newer")))
	must(0, rival.Commit(c.ctx))
	got := must(must(client.Begin()).BatchGet(c.ctx, [][]byte{[]byte("child/1"), []byte("child/2")}))
	if len(got) != 1 || string(got["child/1"].Value) != "newer" {
		t.Errorf("in the end the store has %v", got)
	}
}

func TestALongValueIsFoundThoughOthersCommittedSinceItsStart(t *testing.T) {
	c := newCluster(t)
	pd, key, long := c.placement.Endpoints[0].Listen, []byte("row"), bytes.Repeat([]byte("v"), 300)
	client := must(txnkv.NewClient([]string{pd}))
	defer client.Close()
	txn := must(client.Begin())
	must(writer.Put(c.ctx, pd, key, []byte("overtakes it")))
	must(0, writer.Lock(c.ctx, client, txn, false, key))
	must(0, txn.Set(key, long))
	must(0, txn.Commit(c.ctx))

	kv, where := c.kv(c.regions(key, nil)[0])
	at := binary.BigEndian.AppendUint64(codec.EncodeBytes(nil, key), ^txn.StartTS())
	reply := must(kv.RawBatchGet(c.ctx, &kvrpcpb.RawBatchGetRequest{Context: where, Cf: "default", Keys: [][]byte{at}}))
	if len(reply.Pairs) != 1 || !bytes.Equal(reply.Pairs[0].Value, long) {
		t.Errorf("got %v", reply)
	}
}
