package protocol

import (
	"context"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/version"
)

func (*fakePuller) ExportSubscriptions(context.Context, *fairfeedv1.ExportSubscriptionsRequest) (*fairfeedv1.Export, error) {
	return new(fairfeedv1.Export), nil
}

func TestAnExportIsRefusedToAProgramThatWouldDropSomeOfIt(t *testing.T) {
	export := func(ctx context.Context, client int) codes.Code {
		_, conn := connect(t, client, version.Protocol, nil)
		_, err := fairfeedv1.NewFairfeedClient(conn).ExportSubscriptions(ctx, nil)
		return status.Code(err)
	}
	if code := export(t.Context(), version.Protocol); code != codes.OK {
		t.Errorf("this release gets %s", code)
	}
	if code := export(metadata.NewOutgoingContext(t.Context(), Header(version.Protocol)), unnamed); code != codes.FailedPrecondition {
		t.Errorf("a program that names only its protocol gets %s", code)
	}
	lastRelease := metadata.Join(Header(version.LastProtocol), metadata.Pairs(exportHeader, "6"))
	if code := export(metadata.NewOutgoingContext(t.Context(), lastRelease), unnamed); code != codes.FailedPrecondition {
		t.Errorf("the last release, which would drop last_shard_id, gets %s", code)
	}
	if code := export(t.Context(), unnamed); code != codes.OK {
		t.Errorf("a plain gRPC client gets %s", code)
	}
}
