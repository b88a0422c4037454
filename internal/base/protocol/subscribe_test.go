package protocol

import (
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

type deafCaller struct{ grpc.ServerTransportStream }

func (deafCaller) SetHeader(metadata.MD) error { return nil }

func TestOnlyAnEqualProtocolSubscribes(t *testing.T) {
	ctx := grpc.NewContextWithServerTransportStream(t.Context(), deafCaller{})
	for _, c := range []struct {
		named metadata.MD
		want  codes.Code
	}{{nil, codes.OK}, {Header(7), codes.OK}, {Header(6), codes.FailedPrecondition}} {
		if err := (server{own: 7}).greet(metadata.NewIncomingContext(ctx, c.named), fairfeedv1.Fairfeed_Subscribe_FullMethodName); status.Code(err) != c.want {
			t.Errorf("a caller with %v got %v", c.named, err)
		}
	}
}
