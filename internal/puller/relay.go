package puller

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	"github.com/fairfeed/fairfeed/internal/capture/feed"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// relayPatience is how far an owner may trail its standby's own slices.
const relayPatience = 600 * time.Millisecond

var errOwnerBehind = errors.New("the owner has fallen behind")

// Relay sends a standby this puller's log of some keys.
func (i inspector) Relay(request *peerv1.RelayRequest, stream peerv1.Peer_RelayServer) error {
	p, ctx := i.puller, stream.Context()
	var ranges keys.Set
	for _, r := range request.Ranges {
		ranges = append(ranges, keys.FromProto(r))
	}
	watch := p.feed.Watch(ranges, request.Since, false)
	defer watch.Close()
	_, since := watch.Missing(request.Since, nil)
	since = max(since, request.Since)
	cursor, err := p.log.Seek(ranges, since)
	if err != nil {
		return err
	}
	defer cursor.Close()
	for mark := watch.Mark(); ; {
		batch, err := cursor.Read()
		if err != nil || watch.GapTS() > since {
			return status.Error(codes.Unavailable, "the log lacks some changes")
		}
		message := &peerv1.RelayResponse{Changes: batch.Changes, Since: since}
		if mark.Blocks <= cursor.Passed() {
			message.Resolved = mark.TS
		}
		if err := stream.Send(message); err != nil {
			return err
		}
		batch.Recycle()
		if !batch.More {
			select {
			case <-watch.News():
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if mark.Blocks <= cursor.Passed() {
			mark = watch.Mark()
		}
	}
}

// relayFrom feeds a standby until its owner fails or falls behind, and then follows the store.
func (p *Puller) relayFrom(owner string, relay *feed.Relay) {
	defer relay.TakeOver()
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	go func() {
		for ticks := time.Tick(feed.PublishInterval * 5); ctx.Err() == nil; <-ticks {
			_, relayed := p.feed.Coverage(relay.Ranges, false)
			own := p.feed.Checkpoint(p.member.View().Owned(p.config.Advertise))
			if relayed > tso.Add(relay.Since, 20*time.Second) && tso.Sub(own, relayed) > relayPatience { // a cold start is uneven
				cancel(errOwnerBehind)
			}
		}
	}()
	stream, err := peerv1.NewPeerClient(p.peers.Conn(owner)).Relay(ctx, &peerv1.RelayRequest{Ranges: relay.Ranges.Proto(), Since: relay.Since})
	for err == nil {
		var message *peerv1.RelayResponse
		message, err = stream.Recv()
		if err == nil {
			err = relay.Append(message.Changes, message.Since, message.Resolved)
		}
	}
	p.config.Logger.Info("taking over from an owner", "owner", owner, "span", relay.Ranges.Span(), "error", errors.Join(err, context.Cause(ctx)))
}
