package sink

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// asker puts a part's questions about tables to the pullers.
type asker struct {
	host   *Host
	leader *peerv1.Leader
}

func (d *delivery) newAsker(turn Turn) asker {
	return asker{d.host, &peerv1.Leader{Subscription: d.Name, SubscriptionId: d.ID, Session: turn.Session, Part: uint32(d.part)}}
}

// ask tries each puller until one is there, beginning with this process if it is one.
func (a asker) ask(ctx context.Context, call func(peerv1.SinkTablesClient) error) error {
	addresses, err := a.host.lookUpPullers(ctx)
	if err != nil {
		return err
	}
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	first := max(slices.Index(addresses, a.host.Self), 0)
	err = errors.New("no puller is running")
	for _, address := range slices.Concat(addresses[first:], addresses[:first]) {
		err = call(peerv1.NewSinkTablesClient(a.host.Peer(address)))
		if code := status.Code(err); code != codes.Unavailable && code != codes.Unimplemented {
			break
		}
	}
	return err
}

// findStart is for a stream of some epoch that begins at a position. It fails if that epoch is over.
func (a asker) findStart(ctx context.Context, epoch uint64, from []byte) (destination.Start, error) {
	var found *peerv1.FindOwedResponse
	err := a.ask(ctx, func(puller peerv1.SinkTablesClient) (err error) {
		found, err = puller.FindOwed(ctx, &peerv1.FindOwedRequest{Leader: a.leader, Position: from})
		return err
	})
	if found.GetEpoch() > epoch {
		err = destination.ErrChanged
	}
	return destination.Start{
		Owed: keys.SetFromProto(found.GetOwed()), Changed: keys.SetFromProto(found.GetChanged()), Narrowed: keys.SetFromProto(found.GetNarrowed()),
	}, err
}
