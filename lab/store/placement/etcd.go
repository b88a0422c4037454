package placement

import (
	"context"
	"net/url"
	"slices"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/internal/listen"
	"github.com/fairfeed/fairfeed/lab/store/internal/rpc"
)

// etcd is the metadata store that PD embeds.
type etcd struct {
	*embed.Etcd
	writes mvcc.WatchStream
	// written counts the bytes added since the last measurement.
	written atomic.Int64
	// full is whether the space alarm was up at the last measurement.
	full atomic.Bool
}

// startEtcd opens no port, so cutting off an endpoint cuts off both PD and etcd.
func startEtcd(ctx context.Context, dir, address string, quirks *scenario.Quirks) (*etcd, error) {
	config := embed.NewConfig()
	config.Dir = dir
	config.ListenClientUrls, config.ListenPeerUrls = nil, nil
	config.AdvertiseClientUrls = []url.URL{{Scheme: "http", Host: address}}
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	// A lone member need not wait long to elect itself.
	config.TickMs, config.ElectionMs = 50, 500
	config.AutoCompactionMode, config.AutoCompactionRetention = embed.CompactorModePeriodic, quirks.EtcdHistory.Duration().String()
	config.QuotaBackendBytes = int64(quirks.EtcdQuotaMiB * (1 << 20))
	embedded, err := embed.StartEtcd(config)
	if err != nil {
		return nil, err
	}
	select {
	case <-embedded.Server.ReadyNotify():
	case <-ctx.Done():
	}
	e := &etcd{Etcd: embedded, writes: embedded.Server.Watchable().NewWatchStream()}
	go e.countWrites()
	if _, err := e.writes.Watch(ctx, 0, []byte{0}, []byte{}, 0); err != nil {
		e.close()
		return nil, err
	}
	return e, nil
}

func (e *etcd) close() {
	e.writes.Close()
	e.Close()
}

// countWrites adds up what each revision takes in the database, short of the slack in its pages.
func (e *etcd) countWrites() {
	const revisionKeyBytes, pageEntryBytes = 17, 16
	for batch := range e.writes.Chan() {
		for _, event := range batch.Events {
			e.written.Add(int64(proto.Size(event.Kv) + revisionKeyBytes + pageEntryBytes))
		}
	}
}

func (e *etcd) measure(g *gauges) {
	g.EtcdWrittenBytes, g.EtcdBytes = e.written.Swap(0), e.Server.Backend().Size()
	g.EtcdFull = slices.ContainsFunc(e.Server.Alarms(), func(a *etcdserverpb.AlarmMember) bool { return a.Alarm == etcdserverpb.AlarmType_NOSPACE })
	e.full.Store(g.EtcdFull)
}

// newServer returns a gRPC server with etcd's services, for PD's to join.
func (e *etcd) newServer(endpoints *listen.Endpoints, nodes int) *grpc.Server {
	// A client that refreshes its endpoints must stay on its own.
	keepEndpoint := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		reply, err := handle(ctx, request)
		if list, ok := reply.(*etcdserverpb.MemberListResponse); ok && err == nil {
			list.Members = nil
			for _, m := range members(ctx, endpoints) {
				list.Members = append(list.Members, &etcdserverpb.Member{ID: m.MemberId, Name: m.Name, ClientURLs: m.ClientUrls})
			}
		}
		return reply, err
	}
	return v3rpc.Server(e.Server, nil, keepEndpoint, append(rpc.ServerOptions(uint32(nodes+16*len(endpoints.Addresses))), grpc.WaitForHandlers(true))...)
}
