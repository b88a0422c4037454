package memory

import (
	"context"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
)

// announceKey asks a puller to say how large each of a leg's larger messages is, before it sends that.
const announceKey = "fairfeed-announce"

type callKey struct{}

// RationLegs makes the legs that are read on behalf of a call wait for room before they receive a large message.
// Meanwhile flow control keeps the message at its sender.
func RationLegs() grpc.DialOption { return grpc.WithChainStreamInterceptor(rationLeg) }

func rationLeg(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	c, relays := ctx.Value(callKey{}).(*call)
	if !relays || method != pullerv1.Puller_Read_FullMethodName {
		return open(ctx, desc, conn, method, options...)
	}
	stream, err := open(metadata.AppendToOutgoingContext(ctx, announceKey, "true"), desc, conn, method, options...)
	if err != nil {
		return nil, err
	}
	leg := &rationedLeg{ClientStream: stream, ctx: ctx, claim: claim{call: c}}
	context.AfterFunc(ctx, func() {
		leg.mu.Lock()
		defer leg.mu.Unlock()
		leg.claim.Release()
	})
	return leg, nil
}

// rationedLeg holds a claim for a message until the next is asked for, or ctx ends.
type rationedLeg struct {
	grpc.ClientStream
	ctx context.Context

	mu    sync.Mutex
	claim claim
}

func (l *rationedLeg) RecvMsg(message any) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.claim.Release()
	err := l.ClientStream.RecvMsg(message)
	bytes := message.(*pullerv1.ReadResponse).NextBytes
	if err != nil || bytes == 0 {
		return err
	}
	select {
	case <-l.claim.Ask(int(bytes)):
		end := l.claim.call.excuse()
		err = l.ClientStream.RecvMsg(message)
		end()
	case <-l.ctx.Done():
	}
	if l.ctx.Err() != nil {
		err = status.FromContextError(l.ctx.Err()).Err()
	}
	if err != nil {
		l.claim.Release()
	}
	return err
}

// announce comes once the message has its part of the transit budget. The reader's room would otherwise wait for that, and that for the reader.
func (s rationedStream) announce(m *outgoing) error {
	if !s.call.announces {
		return nil
	}
	return s.ServerStream.SendMsg(&pullerv1.ReadResponse{NextBytes: uint64(m.size)})
}
