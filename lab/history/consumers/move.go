package consumers

import (
	"context"
	"fmt"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/history/destinations"
	"github.com/fairfeed/fairfeed/lab/history/record"
)

// formerPlace is a destination that its sink has left. It is still read, since nothing newer may land there.
type formerPlace struct {
	// destination is nil once it is closed.
	destination *destinations.Destination
	recorded    record.Sink
}

// move gives the sink an empty destination of the same kind, which starts a record of its own.
// If it is given the subscription's progress, it asks for no snapshot.
func (s *sink) move(ctx, faults context.Context, changesOnly *acknowledged) error {
	var ackedTS uint64
	if changesOnly != nil {
		ackedTS = changesOnly.ts
	}
	s.fleet.Note("move sink", "target", s.name, "changes-only", changesOnly != nil)
	next, err := s.openDestination(faults, fmt.Sprint(s.name, "_", len(s.former)+1))
	if err != nil {
		return err
	}
	s.mu.Lock()
	s.recorded.Left = true
	s.former = append(s.former, formerPlace{s.destination, s.recorded})
	s.destination, s.recorded.Left, s.recorded.Acknowledged, s.recorded.Reread, s.recorded.Epochs = next, false, false, false, nil
	s.mu.Unlock()
	return s.beginGeneration(ctx, record.Moved, s.keys(), ackedTS, func(g *record.Generation) error {
		for {
			began := record.Now()
			retried, err := s.call(ctx, s.random, func(api fairfeedv1.FairfeedClient) error {
				answer, err := api.UpdateSubscription(ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: s.name, Sink: &next.URI, ChangesOnly: changesOnly != nil})
				if err == nil {
					noteAnswer(g, answer)
				}
				return err
			})
			g.Snapshot, g.Rolling, g.Retried = changesOnly == nil, true, g.Retried || retried
			if !s.foundDatabaseDown(began, err) {
				return err
			}
		}
	})
}
