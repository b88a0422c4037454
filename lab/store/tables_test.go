package store_test

import (
	"bytes"
	"testing"

	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

func TestTablesGetShardsOfTheirOwn(t *testing.T) {
	c := newCluster(t)
	client := c.client()
	keys := [][]byte{tidbenc.NextGlobalIDKey(), []byte("test"), tidbenc.AppendRecordPrefix(nil, 7), tidbenc.AppendRecordPrefix(nil, 9), []byte("user")}
	appendToAll := func(had, more string) {
		txn := must(client.Begin())
		for _, key := range keys {
			if got, _ := txn.Get(c.ctx, key); string(got.Value) != had {
				t.Errorf("%q has %q, not %q", key, got.Value, had)
			}
			must(0, txn.Set(key, []byte(had+more)))
		}
		must(0, txn.Commit(c.ctx))
	}
	appendToAll("", "a")
	must(0, c.control.SplitTables(c.ctx, 9, 7))
	must(0, c.control.SplitTables(c.ctx, 7))
	appendToAll("a", "b")
	c.until("routes show the split", func() bool { return len(c.regions(keys[0], nil)) == 3 })
	table := c.regions(keys[0], nil)[1].Region
	if !bytes.Equal(table.StartKey, encode(tidbenc.AppendTablePrefix(nil, 7))) || !bytes.Equal(table.EndKey, encode(tidbenc.AppendTablePrefix(nil, 9))) {
		t.Errorf("table 7 is in %v", table)
	}
}

func TestAColumnRewriteIsOnNoFeed(t *testing.T) {
	c := newCluster(t, quietNode...)
	region, client, from := c.regionAt(23), c.client(), c.now()
	stream, _ := c.register(region, from)
	for key, source := range map[string]uint64{"of a rewrite": 1 << 8, "of TiCDC": 1} {
		txn := must(client.Begin())
		txn.SetTxnSource(source)
		must(0, txn.Set([]byte(key), []byte("v")))
		must(0, txn.Commit(c.ctx))
	}
	live, err := readTo(stream, c.now())
	_, caughtUp := c.register(region, from)
	if err != nil || len(live) != 2 || len(caughtUp) != 1 || string(live[0].Key) != "of TiCDC" || string(caughtUp[0].Key) != "of TiCDC" {
		t.Errorf("the feed has %v, %v, and a catch-up %v", live, err, caughtUp)
	}
	if page := must(c.page(c.ctx, 23, c.now())).Pairs; len(page) != 16+2 {
		t.Errorf("a page has %d rows", len(page))
	}
}
