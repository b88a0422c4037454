// Command cache keeps a subscription's rows in memory, and serves them: GET /KEY.
// It applies each change as it commits, without waiting for the watermark.
//
//	go run ./examples/cache -subscription users
package main

import (
	"bytes"
	"context"
	"flag"
	"log"
	"maps"
	"net/http"
	"strconv"
	"strings"
	"sync"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/examples/connect"
)

func main() {
	name := flag.String("subscription", "", "a subscription of one part, which only this cache reads")
	listen := flag.String("listen", "127.0.0.1:8080", "where to serve the rows")
	flag.Parse()
	c := &cache{rows: map[string]row{}, deleted: map[string]uint64{}}
	go func() { log.Fatal(http.ListenAndServe(*listen, c)) }()
	log.Fatal(c.follow(context.Background(), *name))
}

type row struct {
	ts    uint64
	value []byte
}

type cache struct {
	mu   sync.RWMutex
	rows map[string]row
	// deleted has the timestamps of recent deletes, so that a replay brings no row back.
	deleted map[string]uint64
	// watermark is 0 while some rows are still to come.
	watermark uint64
}

func (c *cache) follow(ctx context.Context, name string) error {
	api, err := connect.Client()
	if err != nil {
		return err
	}
	defer api.Close()
	if err := connect.CheckRawRows(ctx, api, name); err != nil {
		return err
	}
	// An empty cache needs every row, whatever was acknowledged before.
	if _, err := api.SeekSubscription(ctx, &fairfeedv1.SeekSubscriptionRequest{Name: name, Rolling: true}); err != nil {
		return err
	}
	stream, err := api.Subscribe(ctx, name, client.Options{})
	if err != nil {
		return err
	}
	defer stream.Close()
	for {
		event, err := stream.Next(ctx)
		if err != nil {
			return err
		}
		c.apply(event)
		if event.Kind == client.Checkpoint {
			stream.Ack(event.Position)
		}
	}
}

func (c *cache) apply(event client.Event) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case event.Kind == client.Opened && event.Snapshot:
		c.watermark = 0
	case event.Kind == client.Clear:
		c.watermark = 0 // Their rows may be about to come again.
		maps.DeleteFunc(c.rows, func(key string, _ row) bool { return event.Keys.Contains([]byte(key)) })
	case event.Kind == client.Rows:
		for change := range event.Changes() {
			c.applyLocked(change)
		}
	case event.Kind == client.Checkpoint && event.Watermark != 0:
		c.watermark = event.Watermark
		maps.DeleteFunc(c.deleted, func(_ string, ts uint64) bool { return ts <= event.Watermark })
	}
}

func (c *cache) applyLocked(change client.Change) {
	key := string(change.Key)
	switch {
	case change.CommitTS < max(c.rows[key].ts, c.deleted[key]):
		// A replay of something older than the cache holds.
	case change.Op == client.Delete:
		delete(c.rows, key)
		c.deleted[key] = change.CommitTS
	default:
		c.rows[key] = row{change.CommitTS, bytes.Clone(change.Value)}
	}
}

func (c *cache) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	c.mu.RLock()
	found, ok := c.rows[strings.TrimPrefix(r.URL.Path, "/")]
	watermark := c.watermark
	c.mu.RUnlock()
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Watermark", strconv.FormatUint(watermark, 10))
	switch {
	case watermark == 0:
		http.Error(w, "still loading", http.StatusServiceUnavailable)
	case !ok:
		http.NotFound(w, r)
	default:
		_, _ = w.Write(found.value)
	}
}
