package rawio

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"syscall"
	"testing"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func pair(t *testing.T) (a, b net.Conn) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	a = must(Conn(must(net.Dial("tcp", l.Addr().String()))))
	b = must(Conn(must(l.Accept())))
	t.Cleanup(func() { _, _ = a.Close(), b.Close() })
	return a, b
}

func TestMoreThanASocketHoldsArrivesWhole(t *testing.T) {
	a, b := pair(t)
	sent, written := make([]byte, 32<<20), make(chan error, 1)
	must(rand.NewChaCha8([32]byte{}).Read(sent))
	go func() {
		_, err := a.Write(sent)
		written <- errors.Join(err, a.Close())
	}()
	got, err := io.ReadAll(b)
	if err := errors.Join(err, <-written); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("%d bytes of %d arrived: %v", len(got), len(sent), err)
	}
}

func TestAResetIsAnError(t *testing.T) {
	a, b := pair(t)
	if err := errors.Join(a.(conn).Conn.(*net.TCPConn).SetLinger(0), a.Close()); err != nil {
		t.Fatal(err)
	}
	if _, err := b.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("reading: %v", err)
	}
	if _, err := b.Write(make([]byte, 1)); !errors.Is(err, syscall.EPIPE) {
		t.Errorf("writing: %v", err)
	}
}
