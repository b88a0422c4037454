package leg

import (
	"context"
	"errors"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// Selector gives meaning to a leg's selection.
type Selector interface {
	// Select returns the keys that a leg reads, given those of its part in its span.
	Select(ctx context.Context, sub *catalog.Subscription, leg *pullerv1.Leg, within keys.Set) (keys.Set, error)
	// KeysThatSuffice returns those of the tables that rules pick, and whose keys hold all of their primary keys.
	KeysThatSuffice(rules []string) keys.Set
	// SendSchemas makes the messages of a leg of schemas, until it fails.
	SendSchemas(ctx context.Context, sub *catalog.Subscription, leg *pullerv1.Leg, send func(*pullerv1.ReadResponse) error) error
	// ProbeSchemas corrects what the feed has answered for such a leg.
	ProbeSchemas(leg *pullerv1.Leg, answer *pullerv1.ProbeResponse)
	// Loading says what the puller is reading, if such a leg waits for that.
	Loading(leg *pullerv1.Leg) string
	// TableKeys returns where DDLs and imports may change the keys of set, if anywhere.
	TableKeys(ctx context.Context, set keys.Set) keys.Set
	// WithoutTables returns a context that ends once they may.
	WithoutTables(set keys.Set) context.Context
}

// tableKeys returns that field of a plan.
func (s *Service) tableKeys(ctx context.Context, sub *catalog.Subscription, part catalog.Part) *fairfeedv1.PartKeys {
	if len(sub.Tables) > 0 || s.config.Selector == nil {
		return nil
	}
	if set := s.config.Selector.TableKeys(ctx, part.Ranges); len(set) > 0 {
		return part.Territory.Intersect(set).Proto()
	}
	return nil
}

// shareOfTables returns a plan's keys.
func shareOfTables(sub *catalog.Subscription, part uint32) *fairfeedv1.PartKeys {
	if len(sub.Tables) == 0 || len(sub.Parts) == 1 {
		return nil
	}
	return sub.Parts[part].Territory.Intersect(sub.Ranges).Proto()
}

// runWithoutTables serves a stream that reads no schemas. That needs a new plan if TiDB arrives.
func (l *leg) runWithoutTables(ctx context.Context) error {
	without := l.service.config.Selector.WithoutTables(l.ranges)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(without, cancel)()
	if without.Err() == nil {
		if err := l.run(ctx); without.Err() == nil {
			return err
		}
	}
	return position.Changed()
}

func (s *Service) selected(ctx context.Context, sub *catalog.Subscription, leg *pullerv1.Leg, within keys.Set) (keys.Set, error) {
	if len(sub.Tables) == 0 && leg.Selection == nil {
		return within, nil
	}
	return s.config.Selector.Select(ctx, sub, leg, within)
}

// relaySchemas sends the selector's messages, with a leg's heartbeats between them.
func (l *leg) relaySchemas(ctx context.Context) error {
	defer l.heartbeat.Stop()
	defer l.lockOut()
	group, ctx := contain.WithContext(ctx)
	group.Go(func() error {
		return l.service.config.Selector.SendSchemas(ctx, l.sub.Load(), l.request.Leg, func(message *pullerv1.ReadResponse) error {
			defer l.claim.Release()
			if err := l.awaitMemory(ctx, l.claim, len(message.Changes)); err != nil {
				return err
			}
			return l.send(ctx, message)
		})
	})
	group.Go(func() error {
		_, _, err := await[struct{}](ctx, l, nil)
		return err
	})
	return group.Wait()
}

// ReadOwn runs a leg for the puller itself, until take fails: the changes of set above ts, and first its rows if snapshot is set.
func (s *Service) ReadOwn(ctx context.Context, set keys.Set, ts uint64, snapshot bool, take func(*pullerv1.ReadResponse) error) error {
	sub := &catalog.Subscription{
		Ranges: set, Parts: []catalog.Part{{Ranges: set}}, Priority: fairfeedv1.SubscriptionSpec_HIGH, StartTime: tso.Time(s.config.Feed.Now()),
	}
	request := &pullerv1.ReadRequest{Leg: &pullerv1.Leg{Reader: new(pullerv1.Reader), Span: set.Span().Proto(), ProgressTs: ts, Established: true}, Remembers: true}
	if snapshot {
		request.Unscanned = set.Proto()
	}
	return newLeg(s, sub, request, take).run(ctx)
}

// Scan gives take the rows of set as of ts, for no stream. It waits its turn as a snapshot of that priority does.
func (s *Service) Scan(ctx context.Context, priority catalog.Priority, set keys.Set, ts uint64, take func(encoded []byte) error) error {
	return s.ScanPages(ctx, priority, set, ts, func(message *pullerv1.ReadResponse) error { return take(message.Changes) })
}

// ScanPages is Scan for a caller that also wants to know which keys each message completes.
func (s *Service) ScanPages(ctx context.Context, priority catalog.Priority, set keys.Set, ts uint64, take func(*pullerv1.ReadResponse) error) error {
	sub := &catalog.Subscription{Ranges: set, Parts: []catalog.Part{{Ranges: set}}, Priority: priority, StartTime: tso.Time(s.config.Feed.Now())}
	request := &pullerv1.ReadRequest{Leg: &pullerv1.Leg{Reader: new(pullerv1.Reader), Span: set.Span().Proto(), ProgressTs: ts}, Unscanned: set.Proto()}
	l := newLeg(s, sub, request, take)
	defer l.heartbeat.Stop()
	defer l.lockOut()
	return l.scanExact(ctx, set)
}

var errReached = errors.New("the changes have been read")

// Changes gives take those of set above from, with their previous values, until it has had all up to to. It is for no stream.
// They come in no order, some again, and some from after to.
func (s *Service) Changes(ctx context.Context, set keys.Set, from, to uint64, take func(encoded []byte)) error {
	return s.changes(ctx, &catalog.Subscription{PreviousValues: true}, set, from, to, take)
}

// Versions is Changes with no previous values, and from the store, whose history has ingested versions too.
func (s *Service) Versions(ctx context.Context, set keys.Set, from, to uint64, take func(encoded []byte)) error {
	return s.changes(ctx, &catalog.Subscription{SnapshotTS: to, Priority: fairfeedv1.SubscriptionSpec_HIGH}, set, from, to, take)
}

func (s *Service) changes(ctx context.Context, sub *catalog.Subscription, set keys.Set, from, to uint64, take func(encoded []byte)) error {
	sub.Ranges, sub.Parts, sub.StartTime = set, []catalog.Part{{Ranges: set}}, tso.Time(s.config.Feed.Now())
	request := &pullerv1.ReadRequest{Leg: &pullerv1.Leg{Reader: new(pullerv1.Reader), Span: set.Span().Proto(), ProgressTs: from}, Remembers: true}
	err := newLeg(s, sub, request, func(message *pullerv1.ReadResponse) error {
		if take(message.Changes); message.ResolvedTs < to {
			return nil
		}
		return errReached
	}).run(ctx)
	if errors.Is(err, errReached) {
		return nil
	}
	return err
}
