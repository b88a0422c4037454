package store_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/keyspacepb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/tikv/client-go/v2/util/codec"
	pdhttp "github.com/tikv/pd/client/http"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/lab/writer"
)

func (c *cluster) issuesTimestamps(address string) bool {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	stream, err := pdpb.NewPDClient(c.dial(address)).Tso(ctx, grpc.WaitForReady(false))
	if err != nil {
		return false
	}
	_ = stream.Send(&pdpb.TsoRequest{Header: c.header, Count: 1})
	_, err = stream.Recv()
	return err == nil
}

func TestFullEtcdStopsTimestampsForGood(t *testing.T) {
	c := newCluster(t, append(quietNode, "store.etcd_quota_mib=1", "store.etcd_history_s=3600")...)
	address := c.placement.Endpoints[1].Listen
	kv, put := etcdserverpb.NewKVClient(c.dial(address)), &etcdserverpb.PutRequest{Key: []byte("ack"), Value: make([]byte, 50_000)}
	var written int64
	c.until("rewriting one key fills etcd", func() bool {
		_, err := kv.Put(c.ctx, put)
		if err == nil {
			written += int64(len(put.Value))
		}
		return err != nil
	})
	c.until("the record says so", func() bool { r := c.record(); return r.EtcdFull && r.EtcdWrittenBytes > written })
	// The put that raises the alarm may itself be applied.
	if r := c.record(); r.EtcdWrittenBytes > written+60_000 || r.EtcdPeakBytes < 900_000 {
		t.Errorf("%d bytes were put; the record has %d, and a size of %d", written, r.EtcdWrittenBytes, r.EtcdPeakBytes)
	}
	c.stopPlacement()
	c.startPlacement()
	must(c.control.WaitReady(c.ctx))
	if c.issuesTimestamps(address) {
		t.Error("a restart brought timestamps back")
	}
}

func TestEtcdForgetsItsHistory(t *testing.T) {
	c := newCluster(t, append(quietNode, "store.etcd_history_s=1")...)
	kv, put := etcdserverpb.NewKVClient(c.dial(c.placement.Endpoints[1].Listen)), &etcdserverpb.PutRequest{Key: []byte("ack")}
	first := must(kv.Put(c.ctx, put)).Header.Revision
	must(kv.Put(c.ctx, put))
	c.until("the first revision is compacted", func() bool {
		_, err := kv.Range(c.ctx, &etcdserverpb.RangeRequest{Key: put.Key, Revision: first})
		return status.Code(err) == codes.OutOfRange
	})
}

func TestEachHoldUpdateReadsEveryHold(t *testing.T) {
	c := newCluster(t, append(quietNode, "store.hold_cost_ms=20")...)
	var group sync.WaitGroup
	for i := range 5 {
		c.hold(fmt.Sprint(i), c.now(), 600)
	}
	for range 3 {
		group.Go(func() { c.hold("0", c.now(), 600) })
	}
	group.Wait()
	c.until("the cost is on record", func() bool { return c.record().SlowestHoldUpdate >= 5*20*time.Millisecond })
}

func TestMemberIsReplaced(t *testing.T) {
	c := newCluster(t, quietNode...)
	old := c.placement.Endpoints[1].Listen
	joined := must(c.control.AddMember(c.ctx))[1]
	expect := func(askedAt string, want ...string) {
		var pd, etcd []string
		reply := must(pdpb.NewPDClient(c.dial(askedAt)).GetMembers(c.ctx, &pdpb.GetMembersRequest{}))
		for _, m := range reply.Members {
			pd = append(pd, m.ClientUrls...)
		}
		for _, m := range must(etcdserverpb.NewClusterClient(c.dial(askedAt)).MemberList(c.ctx, &etcdserverpb.MemberListRequest{})).Members {
			etcd = append(etcd, m.ClientURLs...)
		}
		if !slices.Equal(pd, want) || !slices.Equal(etcd, want) || reply.Leader.ClientUrls[0] != "http://"+joined {
			t.Errorf("PD lists %v, led by %v, and etcd %v; want %v", pd, reply.Leader, etcd, want)
		}
		if c.issuesTimestamps(old) || !c.issuesTimestamps(joined) {
			t.Error("the new member is not alone in issuing timestamps")
		}
	}
	expect(old, "http://"+old, "http://"+joined)
	must(0, c.control.RemoveOldMembers(c.ctx))
	expect(joined, "http://"+joined)
	c.until("the old member's connections end", func() bool {
		_, err := c.pd.GetMembers(c.ctx, &pdpb.GetMembersRequest{}, grpc.WaitForReady(false))
		return status.Code(err) == codes.Unavailable
	})
}

func TestOldPDHasNoBatchScan(t *testing.T) {
	c := newCluster(t, append(quietNode, "store.version=8.1.2")...)
	if _, err := c.pd.BatchScanRegions(c.ctx, &pdpb.BatchScanRegionsRequest{Header: c.header}); status.Code(err) != codes.Unimplemented {
		t.Errorf("got %v", err)
	}
	regions := must(c.pd.ScanRegions(c.ctx, &pdpb.ScanRegionsRequest{Header: c.header})).Regions //nolint:staticcheck // an old PD has no other
	if len(regions) != 24 {
		t.Errorf("the old call finds %d regions", len(regions))
	}
	if version := must(c.pd.GetMembers(c.ctx, &pdpb.GetMembersRequest{})).Leader.BinaryVersion; version != "v8.1.2" {
		t.Errorf("it claims to be %s", version)
	}
}

func TestReadsMustSuitTheAPIVersion(t *testing.T) {
	type read struct {
		api        kvrpcpb.APIVersion
		start, end string
		refusal    string
	}
	const v1, v2 = kvrpcpb.APIVersion_V1, kvrpcpb.APIVersion_V2
	for version, reads := range map[int][]read{
		1: {{v1, "order/", "", ""}, {v2, "x", "y", "ApiVersionNotMatched"}},
		2: {{v1, "t1", "t2", ""}, {v1, "m", "u", "InvalidKeyRangeMode"}, {v1, "x", "y", "InvalidKeyRangeMode"}, {v2, "x", "y", ""}},
	} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			c := newCluster(t, append(quietNode, fmt.Sprint("store.api_version=", version))...)
			kv, where := c.kv(c.regionAt(23))
			for _, r := range reads {
				where.ApiVersion = r.api
				reply := must(kv.KvScan(c.ctx, &kvrpcpb.ScanRequest{Context: where, StartKey: []byte(r.start), EndKey: []byte(r.end), Limit: 1, Version: c.now()}))
				if got := reply.Error.GetAbort(); !strings.Contains(got, r.refusal) || r.refusal == "" && got != "" {
					t.Errorf("%+v got %q", r, got)
				}
			}
			keyspaces := keyspacepb.NewKeyspaceClient(c.dial(c.placement.Endpoints[1].Listen))
			if all := must(keyspaces.GetAllKeyspaces(c.ctx, &keyspacepb.GetAllKeyspacesRequest{Header: c.header})).Keyspaces; len(all) != version {
				t.Errorf("the keyspaces are %v", all)
			}
		})
	}
}

func TestTiFlashIsAStoreWithLearners(t *testing.T) {
	c := newCluster(t, append(quietNode, "store.tiflash=true")...)
	stores := must(c.pd.GetAllStores(c.ctx, &pdpb.GetAllStoresRequest{Header: c.header})).Stores
	if len(stores) != 2 || stores[1].Labels[0].Value != "tiflash" {
		t.Fatalf("the stores are %v", stores)
	}
	scanned := c.regionAt(5).Region
	found := must(c.pd.GetRegionByID(c.ctx, &pdpb.GetRegionByIDRequest{Header: c.header, RegionId: scanned.Id})).Region
	if learner := scanned.Peers[1]; learner.StoreId != stores[1].Id || learner.Role != metapb.PeerRole_Learner || found.String() != scanned.String() {
		t.Errorf("a scan has %v, and a look-up %v", scanned, found)
	}
	must(writer.Put(c.ctx, c.placement.Endpoints[0].Listen, []byte("order"), []byte("v")))
}

func TestOneBoundaryIsNotEncoded(t *testing.T) {
	c := newCluster(t, append(quietNode, "store.unencoded_boundary=7")...)
	regions := c.regions(nil, nil)
	for i := 1; i < len(regions); i++ {
		start := regions[i].Region.StartKey
		_, _, err := codec.DecodeBytes(start, nil)
		if before := regions[i-1].Region; (err != nil) != (i == 7) || string(start) != string(before.EndKey) || string(start) <= string(before.StartKey) {
			t.Errorf("region %d starts at %q (%v), after %v", i, start, err, before)
		}
		if found := c.regions(start, regions[i].Region.EndKey); len(found) != 1 || found[0].Region.Id != regions[i].Region.Id {
			t.Errorf("the bounds of region %d find %v", i, found)
		}
	}
}

func TestRegionStatisticsAreRough(t *testing.T) {
	c := newCluster(t, append(quietNode, "store.data=[{range: [0, 20], rows_per_shard: 100, value_bytes: [[1048576, 1]]}, {range: [20, 24], rows_per_shard: 0}]")...)
	client := pdhttp.NewClient("test", []string{c.placement.Endpoints[1].Listen})
	defer client.Close()
	stats := must(client.GetRegionStatusByKeyRange(c.ctx, pdhttp.NewKeyRange(encode(c.truth.KeyAt(10.5)), nil), false))
	if stats.Count != 14 || stats.EmptyCount != 4 || stats.StorageKeys < 900 || stats.StorageKeys > 1100 || stats.StorageSize < 900 || stats.StorageSize > 1104 {
		t.Errorf("ten shards of 100 MiB and four empty ones have %+v", stats)
	}
}
