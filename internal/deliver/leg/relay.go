package leg

import (
	"context"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/schedule/headroom"
)

// Relay is a stream that this puller merges for a consumer. Its legs on other pullers
// cannot tell a wait here from a slow consumer, so it reports such waits itself.
type Relay struct {
	service *Service
	reader  *pullerv1.Reader
	guard   *headroom.Guard
	port    *budget.Waits
	status  legStatus
	// pageTurn is shared by the stream's legs on this puller.
	pageTurn pageTurn
}

// Relay lists the stream of the gRPC call that ctx belongs to, until leave is called.
func (s *Service) Relay(ctx context.Context, reader *pullerv1.Reader) (_ *Relay, leave func()) {
	r := &Relay{service: s, reader: reader, guard: s.config.Sockets.Guard(ctx), port: budget.WaitsOf(ctx), pageTurn: newPageTurn()}
	_, leave = s.enrol(reader.Name, r)
	return r, leave
}

// Serve is Service.Serve for one of the stream's own legs.
func (r *Relay) Serve(ctx context.Context, request *pullerv1.ReadRequest, send func(*pullerv1.ReadResponse) error) error {
	return r.service.serve(ctx, request, send, func(l *leg) { l.pageTurn = r.pageTurn })
}

// Send makes one send to the consumer.
func (r *Relay) Send(send func() error) error { return r.guard.Relay(send) }

// WaitsForPathTo is headroom.Guard.ShortTo.
func (r *Relay) WaitsForPathTo(andLoses bool) string { return r.guard.ShortTo(andLoses) }

// AwaitSpare waits until the puller can spare its link, in and out, for bytes that a newcomer gets from another puller.
func (r *Relay) AwaitSpare(ctx context.Context, bytes int) error {
	sub, err := r.service.identify(ctx, r.reader) // A gateway keeps its first reader through changes in place.
	if err != nil {
		return err
	}
	pass := func(gate *headroom.Gate, kind hindrance) error {
		defer r.status.hinder(kind)()
		return gate.Wait(ctx, snapshotTurn(sub).request(sub.StartTime, bytes))
	}
	if err := pass(r.service.config.Backfill.Gate, atReadGate); err != nil {
		return err
	}
	return pass(r.service.config.Sends, atSendGate)
}

func (r *Relay) obstacle() (what string, heldBack bool) {
	r.status.mu.Lock()
	hindrances := r.status.hindrances
	r.status.mu.Unlock()
	if path := r.guard.Short(r.service.config.Self); path != "" {
		return path, false
	}
	if r.port.Any() {
		return r.service.portShortage(), false
	}
	what = r.service.shortage(hindrances, true)
	return what, what != ""
}

func (r *Relay) addReport(to *peerv1.SubscriptionReport) {
	if what, heldBack := r.obstacle(); what != "" && r.reader.Session != 0 {
		to.Relays = append(to.Relays, &peerv1.RelayReport{Part: r.reader.Part, WaitingFor: what, HeldBack: heldBack})
	}
}
