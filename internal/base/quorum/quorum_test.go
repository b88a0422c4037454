package quorum

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
)

// member takes every call, and answers none while it is cut off.
type member struct {
	etcdserverpb.UnimplementedKVServer
	cutOff atomic.Bool
	puts   atomic.Int64
}

func (m *member) await(ctx context.Context) error {
	if m.cutOff.Load() {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (m *member) Range(ctx context.Context, _ *etcdserverpb.RangeRequest) (*etcdserverpb.RangeResponse, error) {
	return new(etcdserverpb.RangeResponse), m.await(ctx)
}

func (m *member) Put(ctx context.Context, _ *etcdserverpb.PutRequest) (*etcdserverpb.PutResponse, error) {
	m.puts.Add(1)
	return new(etcdserverpb.PutResponse), m.await(ctx)
}

func TestCallsAvoidAMemberWhileItIsCutOff(t *testing.T) {
	var members [3]member
	config := clientv3.Config{Logger: zap.NewNop()}
	for i := range members {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		server := grpc.NewServer()
		etcdserverpb.RegisterKVServer(server, &members[i])
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		config.Endpoints = append(config.Endpoints, "http://"+listener.Addr().String())
	}
	client, err := NewClient(config, nil, func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()

	for round, victim := range []*member{&members[0], &members[2]} {
		victim.cutOff.Store(true)
		deadline := time.Now().Add(time.Minute)
		put := func() bool {
			if time.Now().After(deadline) {
				t.Fatalf("in round %d the client does not use just the sound members", round)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := client.Put(ctx, "key", "")
			return err == nil
		}
		for inARow := 0; inARow < 30; inARow++ {
			if !put() {
				inARow = 0
			}
		}
		victim.cutOff.Store(false)
		for before := victim.puts.Load(); victim.puts.Load() == before; time.Sleep(10 * time.Millisecond) {
			put()
		}
	}
}
