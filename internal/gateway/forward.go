package gateway

import (
	"context"
	"errors"
	"io"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/emptypb"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
)

// forwardedHeader marks a call that a gateway has passed on. A gateway that was given its own address would otherwise call itself for ever.
const forwardedHeader = "fairfeed-forwarded"

// forwarding returns service with every unary method answered by a puller. The
// server still decodes and checks each request, and only the last step is replaced.
func (g *Gateway) forwarding(service grpc.ServiceDesc) *grpc.ServiceDesc {
	service.Methods = slices.Clone(service.Methods)
	for i, method := range service.Methods {
		service.Methods[i].Handler = func(server any, ctx context.Context, decode func(any) error, check grpc.UnaryServerInterceptor) (any, error) {
			return method.Handler(server, ctx, decode, func(ctx context.Context, request any, info *grpc.UnaryServerInfo, _ grpc.UnaryHandler) (any, error) {
				forward := func(ctx context.Context, request any) (any, error) { return g.forward(ctx, info.FullMethod, request) }
				if check == nil {
					return forward(ctx, request)
				}
				return check(ctx, request, info, forward)
			})
		}
	}
	return &service
}

func (g *Gateway) forward(ctx context.Context, method string, request any) (any, error) {
	if len(metadata.ValueFromIncomingContext(ctx, forwardedHeader)) > 0 {
		return nil, errGoClient
	}
	// An empty message keeps every field of the reply as an unknown one, and writes them out again as they came.
	reply := new(emptypb.Empty)
	return reply, g.clients.asCaller(ctx, func(c *client.Client) error {
		return c.Conn().Invoke(metadata.AppendToOutgoingContext(ctx, forwardedHeader, "true"), method, request, reply)
	})
}

// VerifySubscription is answered by a puller too.
func (g *Gateway) VerifySubscription(request *fairfeedv1.VerifySubscriptionRequest, stream fairfeedv1.Fairfeed_VerifySubscriptionServer) error {
	ctx, leave := g.enter(stream.Context())
	defer leave()
	if len(metadata.ValueFromIncomingContext(ctx, forwardedHeader)) > 0 {
		return errGoClient
	}
	return g.clients.asCaller(ctx, func(c *client.Client) error {
		reports, err := c.VerifySubscription(metadata.AppendToOutgoingContext(ctx, forwardedHeader, "true"), request)
		for err == nil {
			var report *fairfeedv1.Verification
			if report, err = reports.Recv(); err == nil {
				err = stream.Send(report)
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	})
}
