package peers

import (
	"net"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
)

func TestPoolSharesAConnectionUntilClosed(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	healthv1.RegisterHealthServer(server, health.NewServer())
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	pool, addr := New(), listener.Addr().String()
	check := func(conn grpc.ClientConnInterface, want codes.Code) {
		t.Helper()
		_, err := healthv1.NewHealthClient(conn).Check(t.Context(), &healthv1.HealthCheckRequest{})
		if status.Code(err) != want {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	conn := pool.Conn(addr)
	if pool.Conn(addr) != conn {
		t.Error("one address got two connections")
	}
	check(conn, codes.OK)
	check(pool.Conn("%zz"), codes.Unavailable)
	pool.Close()
	check(conn, codes.Canceled)
	check(pool.Conn(addr), codes.Canceled)
}
