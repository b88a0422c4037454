package merge

import (
	"bytes"
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/test/bufconn"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/peers"
	"github.com/fairfeed/fairfeed/internal/base/protocol"
	"github.com/fairfeed/fairfeed/internal/base/version"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/packing"
)

var largeRow = change.Append(nil, &change.Change{Key: []byte("k"), Value: make([]byte, 1<<20)})

type largeRowPuller struct {
	pullerv1.UnimplementedPullerServer
}

func (largeRowPuller) Read(stream pullerv1.Puller_ReadServer) error {
	frames, err := packing.Frames(&pullerv1.ReadResponse{Changes: largeRow}, packing.Options{})
	for i := 0; i < len(frames) && err == nil; i++ {
		frame := new(pullerv1.ReadResponse)
		frame.ProtoReflect().SetUnknown(frames[i].(mem.Buffer).ReadOnlyData())
		err = stream.Send(frame)
	}
	return err
}

// lateClaim is granted after a minute.
type lateClaim struct{ bytes int }

func (c *lateClaim) Cover(bytes int) bool { return bytes <= c.bytes }
func (c *lateClaim) Release()             { c.bytes = 0 }
func (*lateClaim) Moved()                 {}

func (c *lateClaim) Ask(bytes int) <-chan struct{} {
	granted := make(chan struct{})
	time.AfterFunc(time.Minute, func() { c.bytes = bytes; close(granted) })
	return granted
}

func TestARelayReceivesALargeMessageOnlyOnceItHasRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, server := bufconn.Listen(1<<20), grpc.NewServer(protocol.ServerOptions(version.Protocol, nil)...)
		pullerv1.RegisterPullerServer(server, largeRowPuller{})
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		pool := peers.New(grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
		defer pool.Close()

		claim := new(lateClaim)
		ctx, cancel := context.WithCancel(budget.WithClaims(t.Context(), func() budget.Claim { return claim }))
		defer cancel()
		err := Remote{Pool: pool}.Read(ctx, scheme+"a", new(pullerv1.ReadRequest), func(message *pullerv1.ReadResponse) error {
			if !bytes.Equal(message.Changes, largeRow) || claim.bytes < len(largeRow) {
				t.Errorf("%d bytes came, under a claim of %d", len(message.Changes), claim.bytes)
			}
			return errCaughtUp
		})
		if !errors.Is(err, errCaughtUp) || claim.bytes != 0 {
			t.Errorf("it got %v, and kept %d bytes", err, claim.bytes)
		}
	})
}
