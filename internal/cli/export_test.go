package cli

import (
	"cmp"
	"context"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/protocol"
	"github.com/fairfeed/fairfeed/internal/base/version"
)

func TestALargeExportIsImportedInSeveralRequests(t *testing.T) {
	export := &fairfeedv1.Export{FormatVersion: 1, ClusterId: 7}
	for _, size := range []int{2000, 400, 400, 400, 10} {
		spec := &fairfeedv1.SubscriptionSpec{Name: strings.Repeat("n", size)}
		export.Subscriptions = append(export.Subscriptions, &fairfeedv1.ExportedSubscription{Spec: spec})
	}
	for maxBytes, want := range map[int][]int{1000: {1, 2, 2}, 10_000: {5}} {
		var counts []int
		var all []*fairfeedv1.ExportedSubscription
		for _, request := range splitExport(export, maxBytes) {
			if request.GetFormatVersion() != 1 || request.GetClusterId() != 7 {
				t.Errorf("a request has version %d and cluster id %d", request.GetFormatVersion(), request.GetClusterId())
			}
			counts, all = append(counts, len(request.GetSubscriptions())), append(all, request.GetSubscriptions()...)
		}
		if !slices.Equal(counts, want) || !slices.Equal(all, export.GetSubscriptions()) {
			t.Errorf("within %d bytes, the requests hold %v subscriptions, want %v in their order", maxBytes, counts, want)
		}
	}
}

func TestAnImportOfManyShortRangesIsSplitAndEndsWithTheClustersState(t *testing.T) {
	spec := &fairfeedv1.SubscriptionSpec{Ranges: slices.Repeat([]*fairfeedv1.KeyRange{{}}, maxImportRanges/2+1)}
	export := &fairfeedv1.Export{
		Subscriptions: []*fairfeedv1.ExportedSubscription{{Spec: spec}, {Spec: spec}}, ScanCap: new(uint32(3)), Holds: []uint64{5}, OldClusterGone: new(true),
	}
	requests := splitExport(export, maxImportBytes)
	if len(requests) != 2 {
		t.Fatalf("there are %d requests", len(requests))
	}
	if first, last := requests[0], requests[1]; first.GetOldClusterGone() || !last.GetOldClusterGone() || len(last.Holds) != 1 || last.GetScanCap() != 3 {
		t.Errorf("the last has the holds %v and a cap of %d; the first releases: %t", last.Holds, last.GetScanCap(), first.GetOldClusterGone())
	}
	if requests[0].NextAfter == nil || requests[1].NextAfter != nil {
		t.Error("a puller cannot tell which request is the last")
	}
}

func TestTheDefaultTimeoutGrowsWithAnImport(t *testing.T) {
	sub := &fairfeedv1.ExportedSubscription{Spec: &fairfeedv1.SubscriptionSpec{Name: strings.Repeat("n", 100)}}
	export := &fairfeedv1.Export{Subscriptions: slices.Repeat([]*fairfeedv1.ExportedSubscription{sub}, 100_000)}
	in := &invocation{cmd: newImportCommand(), timeout: 15 * time.Second}
	if small, large := in.patience(&fairfeedv1.ListSubscriptionsRequest{}), in.patience(export); small != in.timeout || large < 10*time.Minute {
		t.Errorf("a list may take %s, and the import of the largest catalog %s", small, large)
	}
	if err := in.cmd.ParseFlags([]string{"--timeout", "15s"}); err != nil || in.patience(export) != in.timeout {
		t.Errorf("with --timeout it may take %s: %v", in.patience(export), err)
	}
}

// earlierAPI refuses the fields that 9d9df55 does not know.
type earlierAPI struct {
	fairfeedv1.UnimplementedFairfeedServer
}

func (earlierAPI) ExportSubscriptions(_ context.Context, request *fairfeedv1.ExportSubscriptionsRequest) (*fairfeedv1.Export, error) {
	if request.After != nil {
		return nil, status.Error(codes.Unimplemented, "this puller does not know field 1")
	}
	return &fairfeedv1.Export{FormatVersion: 2, Subscriptions: []*fairfeedv1.ExportedSubscription{{Id: 7}}}, nil
}

func (earlierAPI) ImportSubscriptions(ctx context.Context, export *fairfeedv1.Export) (*fairfeedv1.ListSubscriptionsResponse, error) {
	if export.OldClusterGone != nil || len(export.Subscriptions) != 1 {
		return nil, status.Errorf(codes.Unimplemented, "this puller cannot import %v", export)
	}
	return &fairfeedv1.ListSubscriptionsResponse{}, grpc.SetHeader(ctx, protocol.Header(version.Protocol))
}

func TestAnEarlierPullerExportsAndImports(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	api := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		return cmp.Or(stream.SendHeader(protocol.Header(version.Protocol)), status.Error(codes.Unimplemented, "it only names its protocol"))
	}))
	fairfeedv1.RegisterFairfeedServer(api, earlierAPI{})
	go func() { _ = api.Serve(listener) }()
	defer api.Stop()
	file := filepath.Join(t.TempDir(), "backup.json")
	for _, verb := range []string{"export", "import"} {
		var printed strings.Builder
		if Run(t.Context(), []string{"subscription", verb, file, "--server", listener.Addr().String()}, nil, &printed, &printed) != 0 {
			t.Fatalf("%s printed %s", verb, &printed)
		}
	}
}
