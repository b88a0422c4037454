package protocol

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// clusterHeader names the cluster that a call is meant for, and in an answer the one that gave it.
const clusterHeader = "fairfeed-cluster"

// ClusterID names the pullers that share one catalog. It is empty if unknown.
type ClusterID string

// NewClusterID joins a catalog's id to the lineage that it shares with the catalogs that it has replaced.
func NewClusterID(lineage string, catalog uint64) ClusterID {
	return ClusterID(fmt.Sprintf("%s.%d", lineage, catalog))
}

func (id ClusterID) lineage() string {
	lineage, _, _ := strings.Cut(string(id), ".")
	return lineage
}

// Member is implemented by a server that belongs to a cluster.
type Member interface {
	// ClusterID returns its cluster. A server that may be out of date should look again if that is not the one wanted.
	ClusterID(ctx context.Context, wanted ClusterID) ClusterID
}

// MemberOptions makes a server name its cluster, and refuse calls that are meant for another as if it were away.
// They go before any other check, whose refusal the caller would believe.
func MemberOptions(member Member) []grpc.ServerOption {
	unary := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		if err := admit(ctx, member); err != nil {
			return nil, err
		}
		return handle(ctx, request)
	}
	stream := func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
		if err := admit(stream.Context(), member); err != nil {
			return err
		}
		return handle(service, stream)
	}
	return []grpc.ServerOption{grpc.ChainUnaryInterceptor(unary), grpc.ChainStreamInterceptor(stream)}
}

func admit(ctx context.Context, member Member) error {
	named := metadata.ValueFromIncomingContext(ctx, clusterHeader)
	own := member.ClusterID(ctx, clusterIn(named))
	if own == "" {
		return nil
	}
	if err := grpc.SetHeader(ctx, metadata.Pairs(clusterHeader, string(own))); err != nil {
		return err
	}
	if slices.ContainsFunc(named, func(id string) bool { return id != string(own) }) {
		return status.Error(codes.Unavailable, "this server belongs to another cluster than the call is meant for")
	}
	return nil
}

func clusterIn(values []string) ClusterID {
	if len(values) == 0 {
		return ""
	}
	return ClusterID(values[0])
}

// Pin keeps calls within one cluster. The zero value takes the first that answers.
type Pin struct {
	// Own, if set, returns the cluster instead.
	Own   func() ClusterID
	first atomic.Pointer[ClusterID]
}

// ID returns the cluster.
func (p *Pin) ID() ClusterID {
	if p.Own != nil {
		return p.Own()
	}
	if id := p.first.Load(); id != nil {
		return *id
	}
	return ""
}

// strangerError says that another cluster has answered, or another program if answer is empty.
type strangerError struct {
	address        string
	wanted, answer ClusterID
}

func (e strangerError) Error() string {
	if e.answer == "" {
		return e.address + " now belongs to another program than fairfeed"
	}
	return fmt.Sprintf("%s now belongs to another fairfeed cluster; if that one has replaced this program's, restart the program", e.address)
}

func (e strangerError) GRPCStatus() *status.Status { return status.New(codes.Unavailable, e.Error()) }

// IsStranger reports whether err says that a server outside the cluster has answered.
func IsStranger(err error) bool { return errors.As(err, new(strangerError)) }

// FollowSuccessor moves the pin if err came from a cluster of the same lineage, as there is after
// etcd was restored or lost, and reports whether it did. It is for when no member of the pinned cluster answers.
func (p *Pin) FollowSuccessor(err error) bool {
	stranger, ok := errors.AsType[strangerError](err)
	if ok = ok && stranger.answer.lineage() == stranger.wanted.lineage(); ok {
		p.first.Store(&stranger.answer)
	}
	return ok
}

// DialOptions makes a connection's calls name the cluster.
func (p *Pin) DialOptions() []grpc.DialOption {
	return []grpc.DialOption{grpc.WithChainUnaryInterceptor(p.unary), grpc.WithChainStreamInterceptor(p.stream)}
}

// name returns the context for a call, and what judges its answer.
func (p *Pin) name(ctx context.Context, conn *grpc.ClientConn) (context.Context, func(metadata.MD, error) error) {
	wanted := p.ID()
	if wanted != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, clusterHeader, string(wanted))
	}
	return ctx, func(header metadata.MD, err error) error {
		answer := clusterIn(header[clusterHeader])
		if wanted != "" && answer == "" && lacksService(err) {
			return strangerError{conn.Target(), wanted, answer}
		}
		if answer == "" {
			return nil // Nobody has answered, or a puller that is yet to be upgraded.
		}
		if wanted == "" {
			p.first.CompareAndSwap(nil, &answer)
			wanted = p.ID()
		}
		if answer != wanted {
			return strangerError{conn.Target(), wanted, answer}
		}
		return nil
	}
}

// lacksService reports whether gRPC has refused a service that every puller and gateway has.
func lacksService(err error) bool {
	if status.Code(err) != codes.Unimplemented {
		return false
	}
	methods := "/" + strings.TrimPrefix(status.Convert(err).Message(), "unknown service ") + "/"
	return methods == legMethods || methods == publicMethods
}

func (p *Pin) unary(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	ctx, judge := p.name(ctx, conn)
	var header metadata.MD
	err := invoke(ctx, method, request, reply, conn, append(slices.Clip(options), grpc.Header(&header))...)
	if stranger := judge(header, err); stranger != nil {
		return stranger
	}
	return err
}

func (p *Pin) stream(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	ctx, judge := p.name(ctx, conn)
	stream, err := open(ctx, desc, conn, method, options...)
	if err != nil {
		return nil, err
	}
	return &pinnedStream{stream, judge}, nil
}

type pinnedStream struct {
	grpc.ClientStream
	// judge is nil once it has passed the stream.
	judge func(metadata.MD, error) error
}

func (s *pinnedStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if s.judge != nil {
		header, _ := s.Header() // RecvMsg has given any error.
		if stranger := s.judge(header, err); stranger != nil {
			return stranger
		}
		s.judge = nil
	}
	return err
}
