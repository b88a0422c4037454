// Package bare is the yardstick for a puller's cost: it registers every shard,
// decodes the feed with kvproto's generated code, and throws the rows away.
package bare

import (
	"context"
	"fmt"
	"math"
	"os"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	pd "github.com/tikv/pd/client"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/fairfeed/fairfeed/lab/workload"
)

// Config starts a bare reader.
type Config struct {
	PD string
	// ReadyFile is created once every shard has been initialized.
	ReadyFile string
}

// Run reads until ctx ends. It measures a steady job, so any shard's error is
// fatal: a reader that quietly lost shards would be too cheap a yardstick.
func Run(ctx context.Context, config Config) error {
	placement, err := pd.NewClientWithContext(ctx, []string{config.PD}, pd.SecurityOption{})
	if err != nil {
		return err
	}
	defer placement.Close()
	shards, err := shardsByNode(ctx, placement)
	if err != nil {
		return err
	}
	reading, ctx := errgroup.WithContext(ctx)
	var starting sync.WaitGroup
	for id, regions := range shards {
		node, err := placement.GetStore(ctx, id)
		if err != nil {
			return err
		}
		starting.Add(1)
		f := &feed{regions: regions, header: &cdcpb.Header{ClusterId: placement.GetClusterID(ctx), TicdcVersion: "8.5.0"}, ready: sync.OnceFunc(starting.Done)}
		reading.Go(func() error {
			defer f.ready()
			return f.read(ctx, node.Address)
		})
	}
	starting.Wait()
	if err := os.WriteFile(config.ReadyFile, nil, 0o600); err != nil {
		return err
	}
	return reading.Wait()
}

func shardsByNode(ctx context.Context, placement pd.Client) (map[uint64][]*metapb.Region, error) {
	const routesPerPage = 4096
	shards := map[uint64][]*metapb.Region{}
	for next := []byte{}; ; {
		routes, err := placement.ScanRegions(ctx, next, nil, routesPerPage) //nolint:staticcheck // the call that TiCDC makes
		if err != nil {
			return nil, err
		}
		if len(routes) == 0 {
			return nil, fmt.Errorf("no shard holds the key %q", next)
		}
		for _, route := range routes {
			node := route.Leader.GetStoreId()
			shards[node], next = append(shards[node], route.Meta), route.Meta.EndKey
		}
		if len(next) == 0 {
			return shards, nil
		}
	}
}

// feed is one stream to one node.
type feed struct {
	regions           []*metapb.Region
	header            *cdcpb.Header
	ready             func()
	sent, initialized int
}

func (f *feed) read(ctx context.Context, address string) error {
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close() }()
	stream, err := cdcpb.NewChangeDataClient(conn).EventFeedV2(metadata.AppendToOutgoingContext(ctx, "features", "stream-multiplexing"))
	for err == nil {
		if err = f.register(stream); err == nil {
			err = f.receive(stream)
		}
	}
	return err
}

// register keeps a few registrations under way, well within the node's queue.
func (f *feed) register(stream cdcpb.ChangeData_EventFeedV2Client) error {
	const window = 32
	for ; f.sent < min(f.initialized+window, len(f.regions)); f.sent++ {
		r := f.regions[f.sent]
		request := &cdcpb.ChangeDataRequest{
			Header: f.header, RegionId: r.Id, RegionEpoch: r.RegionEpoch, StartKey: r.StartKey, EndKey: r.EndKey,
			RequestId: 1, CheckpointTs: workload.TS(time.Now()),
		}
		if err := stream.Send(request); err != nil {
			return err
		}
	}
	return nil
}

func (f *feed) receive(stream cdcpb.ChangeData_EventFeedV2Client) error {
	response, err := stream.Recv()
	for _, event := range response.GetEvents() {
		if failure := event.GetError(); failure != nil {
			return fmt.Errorf("shard %d: %v", event.RegionId, failure)
		}
		if f.initialized == len(f.regions) {
			continue
		}
		for _, row := range event.GetEntries().GetEntries() {
			if row.Type == cdcpb.Event_INITIALIZED {
				f.initialized++
			}
		}
		if f.initialized == len(f.regions) {
			f.ready()
		}
	}
	return err
}
