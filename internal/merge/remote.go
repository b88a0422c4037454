package merge

import (
	"context"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/peers"
	"github.com/fairfeed/fairfeed/internal/model/packing"
)

// Remote is the part of a Cluster that reads legs over gRPC.
type Remote struct{ Pool *peers.Pool }

// Read implements Cluster.
func (r Remote) Read(ctx context.Context, puller string, request *pullerv1.ReadRequest, deliver func(*pullerv1.ReadResponse) error) error {
	stream, err := pullerv1.NewPullerClient(r.Pool.Conn(puller)).Read(ctx, packing.Unpack())
	if err != nil {
		return err
	}
	_ = stream.Send(request) // Recv has the reason for any failure
	for err == nil {
		var message *pullerv1.ReadResponse
		if message, err = stream.Recv(); err == nil {
			err = deliver(message)
		}
		if err == nil && message.Snapshot && request.Rolling {
			_ = stream.Send(&pullerv1.ReadRequest{Leg: &pullerv1.Leg{Reader: request.Leg.Reader}})
		}
	}
	return err
}

// Probe implements Cluster.
func (r Remote) Probe(ctx context.Context, puller string, leg *pullerv1.Leg) (*pullerv1.ProbeResponse, error) {
	return pullerv1.NewPullerClient(r.Pool.Conn(puller)).Probe(ctx, leg)
}
