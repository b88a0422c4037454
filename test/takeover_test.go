package test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/client"
)

// cache is a destination that two copies of a consumer share.
type cache struct {
	mu sync.Mutex
	// writers lists who wrote each row, in order.
	writers []string
}

// fill runs the manual's loop, with no check of timestamps, until the stream ends or reaches a watermark.
func (c *cache) fill(t *testing.T, stream *client.Stream, writer string, each func()) error {
	for {
		event, err := stream.Next(t.Context())
		if err != nil || event.Watermark != 0 {
			return err
		}
		for range event.Changes() {
			each()
			c.mu.Lock()
			c.writers = append(c.writers, writer)
			c.mu.Unlock()
		}
	}
}

func TestSlowConsumerWritesNothingAfterItsSuccessor(t *testing.T) {
	for name, gateway := range map[string]bool{"direct": false, "gateway": true} {
		t.Run(name, func(t *testing.T) {
			name := "deploy-" + name
			newShell(t).ok(fmt.Sprintf(`fairfeed subscription create %s %s`, name, backgroundKeys))
			subscribe := func() *client.Stream {
				api, err := client.New(client.Config{Addrs: []string{demo.server}})
				check(t, err)
				t.Cleanup(func() { _ = api.Close() })
				stream, err := api.Subscribe(t.Context(), name, client.Options{Gateway: gateway})
				check(t, err)
				t.Cleanup(stream.Close)
				return stream
			}
			var shared cache
			old, behind, ended := subscribe(), make(chan struct{}), make(chan error, 1)
			fallBehind := sync.OnceFunc(func() { close(behind) })
			go func() {
				ended <- shared.fill(t, old, "old", func() {
					fallBehind()
					time.Sleep(50 * time.Millisecond)
				})
			}()
			<-behind
			check(t, shared.fill(t, subscribe(), "new", func() {}))
			if err := <-ended; status.Code(err) != codes.Aborted {
				t.Errorf("the old consumer ended with %v", err)
			}
			for i := 1; i < len(shared.writers); i++ {
				if shared.writers[i-1] == "new" && shared.writers[i] == "old" {
					t.Fatalf("the old consumer made write %d of %d", i, len(shared.writers))
				}
			}
		})
	}
}
