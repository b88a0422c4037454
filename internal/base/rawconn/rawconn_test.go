package rawconn

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func pair(t *testing.T) (a, b *Conn) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialled, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = dialled.Close(), accepted.Close() })
	return Wrap(dialled).(*Conn), Wrap(accepted).(*Conn)
}

func TestAWriteLargerThanTheSocketsBuffersArrivesWhole(t *testing.T) {
	a, b := pair(t)
	want := make([]byte, 20*maxCallBytes+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(want)
	go func() {
		if n, err := a.Write(want); n != len(want) || err != nil {
			t.Errorf("wrote %d bytes, error %v", n, err)
		}
		_ = a.Close()
	}()
	if got, err := io.ReadAll(b); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("read %d bytes, error %v", len(got), err)
	}
}

func TestAWaitingReadEndsWithTheUsualErrors(t *testing.T) {
	for want, end := range map[error]func(a, b *Conn) error{
		os.ErrDeadlineExceeded: func(a, _ *Conn) error { return a.SetReadDeadline(time.Now()) },
		net.ErrClosed:          func(a, _ *Conn) error { return a.Close() },
		io.EOF:                 func(_, b *Conn) error { return b.Close() },
		syscall.ECONNRESET:     func(_, b *Conn) error { return errors.Join(b.SetLinger(0), b.Close()) },
	} {
		a, b := pair(t)
		a.OnEmpty = func() { go func() { _ = end(a, b) }() }
		if n, err := a.Read(make([]byte, 1)); n != 0 || !errors.Is(err, want) {
			t.Errorf("read %d bytes with error %v, want %v", n, err, want)
		}
	}
}
