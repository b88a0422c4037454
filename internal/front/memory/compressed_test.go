package memory

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding/gzip"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

func TestACompressedMessageCountsUntilItIsRead(t *testing.T) {
	guard, dial := startPort(t, heapBytes)
	conn := dial(grpc.WithDefaultCallOptions(grpc.UseCompressor(gzip.Name)))
	stream, err := pullerv1.NewPullerClient(conn).Read(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	// The third request goes only after the second, which the server reads once it has sent its message.
	_ = stream.Send(&pullerv1.ReadRequest{MinPageTs: messageBytes})
	_ = stream.Send(&pullerv1.ReadRequest{Unscanned: []*fairfeedv1.KeyRange{{Start: noise(1 << 20)}}})
	_ = stream.Send(new(pullerv1.ReadRequest))
	if guard.legs.used() == 0 {
		t.Fatal("a message that has not been read holds none of the budget")
	}
	if message, err := stream.Recv(); !bytes.Equal(message.GetChanges(), noise(messageBytes)) {
		t.Errorf("%d bytes came: %v", len(message.GetChanges()), err)
	}
	if err := readAll(fairfeedv1.NewFairfeedClient(conn).Subscribe(t.Context(), new(fairfeedv1.SubscribeRequest))); err != nil {
		t.Errorf("messages that shrink to nearly nothing got: %v", err)
	}
	guard.legs.awaitEmpty()
	guard.others.awaitEmpty()
}

// noise does not compress.
func noise(size uint64) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
	return data
}
