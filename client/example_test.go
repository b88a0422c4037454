package client_test

import (
	"context"
	"fmt"
	"log"

	"github.com/fairfeed/fairfeed/client"
)

// A consumer handles each change, and acknowledges each checkpoint.
func Example() {
	cluster := startPuller() // stands in for `fairfeed serve`
	defer cluster.stop()

	ctx := context.Background()
	c, err := client.New(client.Config{Addrs: cluster.addrs})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	stream, err := c.Subscribe(ctx, "orders", client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer stream.Close()

	for watermark := uint64(0); watermark < 3; {
		event, err := stream.Next(ctx)
		if err != nil {
			log.Fatal(err)
		}
		for change := range event.Changes() {
			fmt.Printf("%v %s = %s at %d\n", change.Op, change.Key, change.Value, change.CommitTS)
		}
		if event.Kind == client.Checkpoint {
			stream.Ack(event.Position)
			watermark = event.Watermark
		}
	}
	if err := stream.Flush(ctx); err != nil {
		log.Fatal(err)
	}
	// Output:
	// PUT order/1 = paid at 2
	// PUT order/1 = paid at 3
	// PUT order/1 = paid at 4
}
