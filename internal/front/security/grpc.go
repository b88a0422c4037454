package security

import (
	"cmp"
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/tap"
)

// ServerOptions makes a gRPC server check every call's token.
func (g *Guard) ServerOptions() []grpc.ServerOption {
	if !g.Authenticates() {
		return nil
	}
	return []grpc.ServerOption{
		grpc.InTapHandle(g.checkHeaders),
		grpc.ChainUnaryInterceptor(g.checkUnary),
		grpc.ChainStreamInterceptor(g.checkStream),
	}
}

// checkHeaders refuses a stranger before its request, which may be large, is read.
func (g *Guard) checkHeaders(ctx context.Context, info *tap.Info) (context.Context, error) {
	_, err := g.access.get().admitCall(info.Header, info.FullMethodName)
	return ctx, err
}

func (l *accessList) admitCall(header metadata.MD, method string) (grant, error) {
	var authorization string
	if values := header.Get("authorization"); len(values) > 0 {
		authorization = values[0]
	}
	return l.admit(authorization, callers[method], method)
}

func (l *accessList) authorize(ctx context.Context, method string, request any) (grant, error) {
	header, _ := metadata.FromIncomingContext(ctx)
	grant, err := l.admitCall(header, method)
	if err != nil {
		return grant, err
	}
	return grant, cmp.Or(grant.mayName(request), grant.maySeek(request))
}

type roleKey struct{}

// CallerIs reports whether a call was made with a token of one of those roles.
func CallerIs(ctx context.Context, roles Role) bool {
	role, _ := ctx.Value(roleKey{}).(Role)
	return role&roles != 0
}

func (g *Guard) checkUnary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	grant, err := g.access.get().authorize(ctx, info.FullMethod, request)
	if err != nil {
		return nil, err
	}
	return handle(context.WithValue(ctx, roleKey{}, grant.role), request)
}

func (g *Guard) checkStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	header, _ := metadata.FromIncomingContext(stream.Context())
	grant, err := g.access.get().admitCall(header, info.FullMethod)
	if err != nil {
		return err
	}
	ctx, revoke := context.WithCancelCause(context.WithValue(stream.Context(), roleKey{}, grant.role))
	defer revoke(nil)
	err = handle(service, &guardedStream{ServerStream: stream, access: g.access, method: info.FullMethod, ctx: ctx, revoke: revoke})
	if ctx.Err() != nil && stream.Context().Err() == nil {
		return context.Cause(ctx)
	}
	return err
}

// guardedStream checks each request, and the first again whenever the access file
// changes. What it sends passes through untouched.
type guardedStream struct {
	grpc.ServerStream
	access   *watched[*accessList]
	method   string
	ctx      context.Context
	revoke   context.CancelCauseFunc
	admitted bool
}

func (s *guardedStream) Context() context.Context { return s.ctx }

func (s *guardedStream) RecvMsg(request any) error {
	if err := s.ServerStream.RecvMsg(request); err != nil {
		return err
	}
	list := s.access.current.Load()
	if _, err := list.value.authorize(s.ctx, s.method, request); err != nil {
		return err
	}
	if s.admitted {
		return context.Cause(s.ctx)
	}
	s.admitted = true
	go s.revokeWhenDenied(list, request)
	return nil
}

func (s *guardedStream) revokeWhenDenied(list *loaded[*accessList], request any) {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-list.replaced:
		}
		list = s.access.current.Load()
		if _, err := list.value.authorize(s.ctx, s.method, request); err != nil {
			s.revoke(err)
			return
		}
	}
}
