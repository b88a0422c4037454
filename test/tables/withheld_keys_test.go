package tables

import (
	"bytes"
	"context"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// restartingConsumer keeps a row only with its position, and connects anew whenever that has gained rows.
type restartingConsumer struct {
	t        *testing.T
	lab      *lab
	api      fairfeedv1.FairfeedClient
	name     string
	position []byte
	// counts is by key.
	counts map[string]int
}

func (c *restartingConsumer) see(message proto.Message) {
	c.t.Helper()
	if bytes.Contains(must(proto.Marshal(message)), []byte("SECRET")) {
		c.t.Fatalf("it was sent %v", message)
	}
}

func (c *restartingConsumer) readSome() (finished bool) {
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	c.see(must(pullerv1.NewPullerClient(c.lab.api.Conn()).Open(ctx, &fairfeedv1.SubscribeRequest{Name: c.name, Position: c.position, Peek: true})))
	stream := must(c.api.Subscribe(ctx, &fairfeedv1.SubscribeRequest{Name: c.name, Position: c.position}))
	for rows := []*fairfeedv1.Row(nil); ; {
		event := must(stream.Recv())
		if c.see(event); len(event.GetClear().GetIds()) > 0 {
			clear(c.counts)
		}
		rows = append(rows, event.GetRows().GetRows()...)
		if checkpoint := event.GetCheckpoint(); checkpoint != nil && (len(rows) > 0 || checkpoint.Watermark != 0) {
			for _, row := range rows {
				c.counts[string(row.Key)]++
			}
			c.position = checkpoint.Position
			must(c.api.Ack(ctx, &fairfeedv1.AckRequest{Name: c.name, Position: c.position}))
			c.see(must(c.api.DescribeSubscription(ctx, &fairfeedv1.DescribeSubscriptionRequest{Name: c.name})))
			return checkpoint.Watermark != 0
		}
	}
}

func TestNoPositionHasTheKeyOfAWithheldRow(t *testing.T) {
	t.Parallel()
	const sent = 30
	f := startFront(t)
	s := f.createDatabase(t, "shop")
	s.run(`CREATE TABLE cards (number VARBINARY(20) PRIMARY KEY, tenant INT);
		INSERT INTO cards WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 209)
		SELECT CONCAT(LPAD(HEX(i), 2, '0'), IF(i % 7, 'SECRET', '')), i % 7 FROM n`)
	s.landed()
	conn := must(grpc.NewClient(f.pullers[0], grpc.WithTransportCredentials(insecure.NewCredentials())))
	t.Cleanup(func() { _ = conn.Close() })
	reimport := func(c *restartingConsumer, edit func(*fairfeedv1.ExportedSubscription)) {
		export := must(f.api.ExportSubscriptions(t.Context(), new(fairfeedv1.ExportSubscriptionsRequest)))
		for _, sub := range export.Subscriptions {
			if sub.Spec.Name == c.name {
				edit(sub)
				export.Subscriptions = []*fairfeedv1.ExportedSubscription{sub}
			}
		}
		f.expect(c.t, "fairfeed subscription delete --force "+c.name)
		must(f.api.ImportSubscriptions(t.Context(), export))
	}
	for name, midway := range map[string]func(*restartingConsumer){
		"forgetful": func(c *restartingConsumer) { c.position = nil },
		"imported":  func(c *restartingConsumer) { reimport(c, func(*fairfeedv1.ExportedSubscription) {}) },
		"divided": func(c *restartingConsumer) {
			f.expect(c.t, "fairfeed subscription change --parts 1 --force "+c.name)
			c.position = nil
		},
		"keyless": func(c *restartingConsumer) {
			reimport(c, func(sub *fairfeedv1.ExportedSubscription) { sub.PositionKey = nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// After a seek, each stream begins with a clear of what it has yet to scan.
			f.expect(t, "n="+name+`; fairfeed subscription create $n --table shop.cards --where 'tenant = 0' --scan-rate 30
				fairfeed subscription seek $n --to now --snapshot --force`)
			c := &restartingConsumer{t: t, lab: f.lab, api: fairfeedv1.NewFairfeedClient(conn), name: name, counts: map[string]int{"stale": 1}}
			c.readSome()
			t.Logf("it has %d rows of %d", len(c.counts), sent)
			midway(c)
			c.readSome()
			must(f.api.UpdateSubscription(t.Context(), &fairfeedv1.UpdateSubscriptionRequest{Name: name, ScanRowsPerSecond: new(uint64(0))}))
			for !c.readSome() {
			}
			for key, count := range c.counts {
				if count > 1 && name != "keyless" {
					t.Errorf("%q came %d times", key, count)
				}
			}
			if len(c.counts) != sent {
				t.Errorf("the copy has %d rows, want %d", len(c.counts), sent)
			}
		})
	}
}
