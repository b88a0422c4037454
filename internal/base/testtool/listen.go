package testtool

import (
	"net"
	"testing"
)

// Listen listens on a free port of loopback, which stays the test's own after the listener is closed.
// So the address of a stopped server refuses every caller, and a restarted one can listen there again.
func Listen(t testing.TB) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	// The kernel gives nobody a port on which a connection is open.
	keepOpen := func(conn net.Conn, err error) {
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
	}
	keepOpen(net.Dial("tcp", listener.Addr().String()))
	keepOpen(listener.Accept())
	return listener
}
