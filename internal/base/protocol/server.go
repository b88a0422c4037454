package protocol

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/version"
)

// Cluster is implemented by a server that knows the other pullers.
type Cluster interface {
	// AnySpeaks reports whether some member speaks that protocol, as in the midst of an upgrade.
	AnySpeaks(protocol int) bool
}

// ServerOptions makes a server speak protocol own. cluster may be nil.
func ServerOptions(own int, cluster Cluster) []grpc.ServerOption {
	s := server{own, cluster}
	return []grpc.ServerOption{grpc.ChainUnaryInterceptor(s.unary), grpc.ChainStreamInterceptor(s.stream)}
}

type server struct {
	own     int
	cluster Cluster
}

func (s server) unary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if err := s.greet(ctx, info.FullMethod); err != nil {
		return nil, err
	}
	if isPublic(info.FullMethod) {
		if err := checkKnown(request); err != nil {
			return nil, err
		}
	}
	return handle(ctx, request)
}

func (s server) stream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	if err := s.greet(stream.Context(), info.FullMethod); err != nil {
		return err
	}
	if isPublic(info.FullMethod) {
		stream = strictStream{stream}
	}
	return handle(service, stream)
}

// greet answers a caller's header, and refuses streams and exports to one that would misread them.
func (s server) greet(ctx context.Context, method string) error {
	named := metadata.ValueFromIncomingContext(ctx, header)
	if len(named) > 0 {
		if err := grpc.SetHeader(ctx, Header(s.own)); err != nil {
			return err
		}
		if method == fairfeedv1.Fairfeed_ExportSubscriptions_FullMethodName && numberIn(metadata.ValueFromIncomingContext(ctx, exportHeader)) < version.ExportFormat {
			return status.Errorf(codes.FailedPrecondition,
				"exports have format %d, of which this program would not save all: use a `fairfeed` command from the pullers' release", version.ExportFormat)
		}
	}
	theirs := numberIn(named)
	// Its own clients read narrowed tables through the public call, and reconnect with no new plan.
	opensStream := len(named) > 0 && method == fairfeedv1.Fairfeed_Subscribe_FullMethodName
	switch {
	case theirs == s.own || !carriesLegs(method) && !opensStream:
		return nil
	case s.cluster != nil && s.cluster.AnySpeaks(theirs):
		// The caller may be a puller that is yet to be upgraded. Its consumers and sinks should wait for that, and not fail.
		return status.Errorf(codes.Unavailable, "this puller speaks protocol %d and its caller speaks %d: finish upgrading the pullers", s.own, theirs)
	}
	return status.Errorf(codes.FailedPrecondition,
		"this puller speaks protocol %d and its caller speaks %d: use a Go client, gateway or `fairfeed` command from the pullers' release", s.own, theirs)
}

type strictStream struct{ grpc.ServerStream }

func (s strictStream) RecvMsg(request any) error {
	if err := s.ServerStream.RecvMsg(request); err != nil {
		return err
	}
	return checkKnown(request)
}

// checkKnown refuses a request with an option from a later release, which protobuf would drop in silence.
func checkKnown(request any) error {
	message, ok := request.(proto.Message)
	if !ok {
		return nil
	}
	if holder := withUnknownField(message.ProtoReflect()); holder != nil {
		number, _, _ := protowire.ConsumeTag(holder.GetUnknown())
		return status.Errorf(codes.Unimplemented,
			"this puller does not know field %d of %s, and has done nothing: upgrade the pullers, or leave that option out", number, holder.Descriptor().Name())
	}
	return nil
}

// withUnknownField returns m or a message within it that has an unknown field, or nil. No public request has a map.
func withUnknownField(m protoreflect.Message) (holder protoreflect.Message) {
	if len(m.GetUnknown()) > 0 {
		return m
	}
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Message() == nil || field.IsMap():
		case field.IsList():
			for i := 0; i < value.List().Len() && holder == nil; i++ {
				holder = withUnknownField(value.List().Get(i).Message())
			}
		default:
			holder = withUnknownField(value.Message())
		}
		return holder == nil
	})
	return holder
}
