package tikv

import (
	"context"
	"errors"
	"math/rand/v2"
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
	return func(ctx context.Context) error { return s.greet(ctx, conn) }, nil
}
