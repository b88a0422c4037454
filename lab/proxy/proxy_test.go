package proxy

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestACutStallsOneDirectionAndLosesNothing(t *testing.T) {
	network := NewNetwork()
	defer network.Close()
	back, front := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = back.Close() }()
	network.Forward(front, back.Addr().String(), Endpoint{Kind: Node}, func(net.Conn) Endpoint { return Endpoint{Kind: Puller} })
	puller := must(net.Dial("tcp", front.Addr().String()))
	node := must(back.Accept())

	heal := network.Stall(func(from, _ Endpoint) bool { return from.Kind == Node })
	must(node.Write([]byte("held")))
	must(puller.Write([]byte("free")))
	got := make([]byte, 4)
	must(io.ReadFull(node, got))
	if string(got) != "free" {
		t.Errorf("the open direction carried %q", got)
	}
	_ = node.Close()
	_ = puller.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
	if _, err := puller.Read(got); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the cut direction returned %v", err)
	}

	heal()
	_ = puller.SetReadDeadline(time.Time{})
	if rest := must(io.ReadAll(puller)); string(rest) != "held" {
		t.Errorf("after healing it carried %q", rest)
	}
}
