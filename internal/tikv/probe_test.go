package tikv

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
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

func TestProbeTellsARefusalFromALostConnection(t *testing.T) {
	store := connect(t, &fakeStore{})
	listener := testtool.Listen(t)
	store.mu.nodes[2] = &nodeClient{address: listener.Addr().String()}
	ctx, cancel := context.WithCancel(t.Context())
	var probing sync.WaitGroup
	probing.Go(func() {
		store.Probe(ctx, 2)
		if ctx.Err() == nil {
			t.Error("the probe took a connection that failed late for an answer")
		}
	})
	for range 3 {
		conn, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * refusalWithin)
		_ = conn.Close()
	}
	cancel()
	probing.Wait()

	_ = listener.Close()
	store.Disconnect(2)
	for { // a slow machine may take a refusal for silence, but not every time
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		store.Probe(ctx, 2)
		refused := ctx.Err() == nil
		cancel()
		if refused {
			return
		}
	}
}
