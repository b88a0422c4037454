package tikv

import (
	"context"
	"errors"
	"math/rand/v2"

	"google.golang.org/grpc/codes"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
)

// Echo picks a storage node, and returns a call that only goes there and back.
// It has a connection to itself, which is closed when ctx ends.
func (s *Store) Echo(ctx context.Context) (call func(context.Context) error, _ error) {
	nodes, err := s.Nodes(ctx)
	if err != nil {
		return nil, err
	}
	if len(nodes) == 0 {
		return nil, errors.New("the store has no storage nodes")
	}
	conn, err := s.dial(nodes[rand.N(len(nodes))].Address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	return func(ctx context.Context) error {
		_, err := healthv1.NewHealthClient(conn).Check(ctx, new(healthv1.HealthCheckRequest))
		if code := status.Code(err); code == codes.Unimplemented || code == codes.NotFound {
			return nil // any answer will do
		}
		return err
	}, nil
}
