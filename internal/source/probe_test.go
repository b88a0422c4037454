package source

import (
	"context"
	"net"
	"testing"
)

func TestProbeOutlastsADisconnectFromASilentNode(t *testing.T) {
	store := connect(t, &fakeStore{})
	store.Probe(t.Context(), 1) // it has no health service, and says so

	silent, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	store.mu.nodes[2] = &nodeClient{address: silent.Addr().String()}
	ctx, cancel := context.WithCancel(t.Context())
	returned := make(chan struct{})
	go func() {
		defer close(returned)
		store.Probe(ctx, 2)
	}()
	for range 3 { // each turn shows that the probe is still calling
		conn, err := silent.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		store.Disconnect(2)
	}
	cancel()
	<-returned
}
