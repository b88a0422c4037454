package store_test

import (
	"testing"

	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/control"
)

func (c *cluster) changeShard(do string, position float64) {
	change := control.Change{Do: do, Range: scenario.Range{position, position + 0.1}, Shards: 1, Parts: 2, Rows: 5}
	if changed := must(c.control.Change(c.ctx, change, 0)); changed != 1 {
		c.t.Fatalf("%s changed %d shards", do, changed)
	}
}

func TestIngestsAndRangeDeletesMissTheLiveFeed(t *testing.T) {
	c := newCluster(t, quietNode...)
	region, client, from := c.regionAt(23), c.client(), c.now()
	c.commit(region, "order", c.lock(region, "order"))
	stream, _ := c.register(region, from)
	expect := func(after string, stored int) {
		if live, err := readTo(stream, c.now()); len(live) > 0 || err != nil {
			t.Errorf("after %s the feed has %v, %v", after, live, err)
		}
		_, rows := c.register(region, from)
		if page := must(c.page(c.ctx, 23, c.now())).Pairs; len(rows) != stored || len(page) != 16+stored {
			t.Errorf("after %s a catch-up has %d rows and a page %d, with %d stored", after, len(rows), len(page), stored)
		}
		for _, row := range rows {
			if v, ingested := c.truth.Ingested(row.Key); string(row.Key) != "order" && (!ingested || !v.HasValue(row.Value)) {
				t.Errorf("%v is not the truth", row)
			}
		}
	}
	c.changeShard(scenario.Ingest, 23)
	expect("an ingest", 6)
	c.changeShard(scenario.DeleteRange, 23)
	expect("dropping it", 1)
	must(client.DeleteRange(c.ctx, []byte("o"), []byte("p"), 1))
	expect("a client's range delete", 0)
}

func TestLostShardReturnsEmptyAtTheFirstVersion(t *testing.T) {
	c := newCluster(t, "store.nodes=1")
	whole := c.regionAt(22)
	c.changeShard(scenario.Split, 22)
	old := c.reroute(22, whole)
	stream, _ := c.register(old, c.now())
	c.changeShard(scenario.LoseShards, 22)
	if err := nextError(stream); err.RegionNotFound == nil {
		t.Errorf("got %v", err)
	}
	empty := c.reroute(22, old)
	if old.Region.RegionEpoch.Version != 2 || empty.Region.RegionEpoch.Version != 1 || empty.Region.Id == old.Region.Id {
		t.Errorf("%v became %v", old, empty)
	}
	_, rows := c.register(empty, 0)
	if page := must(c.page(c.ctx, 22, c.now())).Pairs; len(rows)+len(page) > 0 {
		t.Errorf("it still has %d versions and %d rows", len(rows), len(page))
	}
}
