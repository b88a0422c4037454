package source

import (
	"context"

	"google.golang.org/grpc/connectivity"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
)

// Probe returns once the node has answered anything, or calls to it fail.
// It shares the connection of pages, and so meets whatever holds them up.
func (s *Store) Probe(ctx context.Context, node uint64) {
	for ctx.Err() == nil {
		conn, err := s.readConn(ctx, node)
		if err != nil {
			return
		}
		_, _ = healthv1.NewHealthClient(conn).Check(ctx, &healthv1.HealthCheckRequest{})
		// Disconnect closes a connection under its calls, which says nothing of the next one.
		if conn.GetState() != connectivity.Shutdown {
			return
		}
	}
}
