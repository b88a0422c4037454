package server

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/fairfeed/fairfeed/internal/base/contain"
)

var panicCounter = prometheus.NewCounterFunc(prometheus.CounterOpts{
	Name: "fairfeed_panics_total", Help: "Panics that ended only a request, a stream, a sink's part or a comparison.",
}, func() float64 { return float64(contain.Count()) })

// containPanics must come before the other interceptors, so that it covers them too.
var containPanics = []grpc.ServerOption{
	grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		var reply any
		err := contain.Run(func() (err error) {
			reply, err = handle(ctx, request)
			return err
		})
		return reply, err
	}),
	grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
		return contain.Run(func() error { return handle(server, stream) })
	}),
}
