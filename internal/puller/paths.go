package puller

import (
	"context"
	"time"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	"github.com/fairfeed/fairfeed/internal/capture/feed"
)

// alarmTimeout is short, since an alarm that is still wanted is soon repeated.
const alarmTimeout = time.Second

// eachFeed tells the governor how late each node's changes are, less the time for which the puller itself may have had them wait.
func (p *Puller) eachFeed(yield func(node uint64, delay time.Duration, bytes uint64)) {
	rest := p.store.FeedRest() + feed.PublishInterval
	for _, t := range p.feed.Transits() {
		yield(t.Node, t.Delay-rest, t.Bytes)
	}
}

// setWires tells each node's window of registrations how much of their time is spent on the way.
func (p *Puller) setWires(linkQueue time.Duration) {
	for _, t := range p.feed.Transits() {
		p.slots.SetWire(t.Node, p.sockets.RoundTrip(p.store.Address(t.Node)), linkQueue, p.feed.Late())
	}
}

// alarm has the other pullers' newcomers give way too. Any of them may be what fills the path.
func (p *Puller) alarm(path, host string) {
	for _, address := range p.otherMembers() {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), alarmTimeout)
			defer cancel()
			_, _ = peerv1.NewPeerClient(p.peers.Conn(address)).GiveWay(ctx, &peerv1.GiveWayRequest{Path: path, Host: host})
		}()
	}
}

func (i inspector) GiveWay(_ context.Context, request *peerv1.GiveWayRequest) (*peerv1.GiveWayResponse, error) {
	i.puller.headroom.GiveWay(request.Path, request.Host)
	return new(peerv1.GiveWayResponse), nil
}
