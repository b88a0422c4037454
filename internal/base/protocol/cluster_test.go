package protocol

import (
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// A client that has never reached a cluster was given a wrong address, and should hear so.
func TestAnotherProgramAtAFormerPullersAddressCountsAsAway(t *testing.T) {
	for cluster, want := range map[ClusterID]codes.Code{"": codes.Unimplemented, NewClusterID("ours", 1): codes.Unavailable} {
		pin := Pin{Own: func() ClusterID { return cluster }}
		conn, err := grpc.NewClient(serve(t, grpc.NewServer(), unnamed).Target(), append(pin.DialOptions(), grpc.WithTransportCredentials(insecure.NewCredentials()))...)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		if _, err := pullerv1.NewPullerClient(conn).GetLayout(t.Context(), new(pullerv1.GetLayoutRequest)); status.Code(err) != want {
			t.Errorf("a call for the cluster %q: got %v, want %v", cluster, err, want)
		}
		stream, err := fairfeedv1.NewFairfeedClient(conn).Subscribe(t.Context(), new(fairfeedv1.SubscribeRequest))
		if err == nil {
			_, err = stream.Recv()
		}
		if status.Code(err) != want {
			t.Errorf("a stream for the cluster %q: got %v, want %v", cluster, err, want)
		}
	}
}
