package leg

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/lease"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// Open admits a consumer. It checks everything before it takes over, so a bad request fences nobody.
func (s *Service) Open(ctx context.Context, request *fairfeedv1.SubscribeRequest) (*pullerv1.Plan, error) {
	takeOver := request.Session == 0 && !request.Peek
	get := s.recheck
	if takeOver || len(request.Position) == 0 { // only etcd knows the acknowledged one
		get = s.config.Catalog.Refresh
	}
	sub, err := get(ctx, request.Name)
	if err != nil {
		return nil, err
	}
	reader := &pullerv1.Reader{Name: sub.Name, SubscriptionId: sub.ID, Generation: sub.Generation, Part: request.Part, Division: sub.Division}
	if !request.Peek { // All that follows knows a peek by its having no session.
		reader.Session = sub.SessionOf(request.Part, request.Session)
	}
	var from *position.Position
	if len(request.Position) > 0 {
		if from, err = s.readPosition(ctx, request, sub, reader); err != nil {
			return nil, err
		}
	}
	if takeOver && from != nil { // The position may be refused below, and its consumer come again without it.
		if err := s.config.Catalog.MendForPosition(ctx, sub, request.Position); err != nil {
			return nil, err
		}
	}
	resuming := reader.Session != 0 && sub.IsCurrent(reader.Part, reader.Session)
	if from == nil && reader.Session != 0 && !resuming && mayHaveMoved(sub) { // Only a position says which generation and parts it knew.
		return nil, status.Errorf(codes.Aborted, "that session of subscription %q is over; without a position, "+
			"it cannot be told whether another consumer has taken over, or a seek, an import or a change of parts has ended it", sub.Name)
	}
	divided := (takeOver || resuming) && reader.Generation == sub.Generation && reader.Division < sub.Division
	if divided {
		if outlasts, err := s.config.Catalog.OutlastsDivision(sub, reader, *from); err != nil {
			return nil, err
		} else if !outlasts {
			from = nil
		}
		reader.Division = sub.Division
	}
	sub, start, err := s.resume(ctx, reader, from)
	if err != nil {
		return nil, err
	}
	var fenced *catalog.Subscription
	switch uri, _ := sub.Sink(); {
	case takeOver:
		fenced, err = s.config.Catalog.TakeOver(ctx, reader.Name, reader.Part, request.ReplacesSession)
	case len(request.Position) == 0 && resuming && reader.Session == request.Session && uri == "": // A sink has just taken over.
		fenced, err = s.config.Catalog.Renew(ctx, reader)
	}
	if other, ok := errors.AsType[*catalog.OtherSessionError](err); ok {
		return &pullerv1.Plan{CurrentSession: &other.Current}, nil
	} else if err != nil {
		return nil, err
	}
	if fenced != nil {
		// The earlier session's last acknowledgement may have come meanwhile. A stream that began before it would
		// put older rows in the consumer's copy, and after a crash the next would start beyond their changes.
		if err := s.enter(ctx, reader, fenced); err != nil {
			return nil, err
		}
		if sub, start, err = s.resume(ctx, reader, from); err != nil {
			return nil, err
		}
	}
	var ahead keys.Timeline
	if divided && from != nil {
		if start, ahead, err = s.resumeDivided(sub, reader, *from, position.NotedAhead(request.Position), start); err != nil {
			return nil, err
		}
	}
	plan, err := s.plan(ctx, sub, reader, start, request.LastWatermark)
	if err != nil {
		return nil, err
	}
	if sub.Rules().WithholdRows() { // The consumer sees its bounds.
		ahead = position.Droppable(ahead, &pullerv1.Plan{Reader: reader, Rolling: plan.Rolling, Unscanned: row.WidenAll(keys.SetFromProto(plan.Unscanned)).Proto()})
	}
	if ahead = position.Droppable(ahead, plan); len(ahead) > 0 {
		plan.Ahead = ahead.Proto()
	}
	return plan, nil
}

// resumeDivided adjusts start, which is at a position from before the keys were divided anew. That is exact for the keys that
// stayed. The parts that had the others may have come less far, so the stream begins at the acknowledgement.
// The position has a note if it is from within the replay of an earlier division.
func (s *Service) resumeDivided(sub *catalog.Subscription, reader *pullerv1.Reader, from position.Position, noted keys.Timeline, start catalog.Resumption) (
	_ catalog.Resumption, ahead keys.Timeline, _ error,
) {
	// A position has the changes of its unscanned keys too, so only the keys that the edits add to those have not stayed.
	// Those that are only rescanned have, until their clear comes.
	edited, err := s.config.Catalog.Resume(sub, reader.Part, &position.Position{TS: from.TS}, reader.Edition)
	if err != nil {
		return start, nil, err
	}
	stayed := keys.Set{keys.Everything}.Subtract(edited.At.Unscanned.Intersect(edited.Clear.Bounds()))
	acked, err := s.config.Catalog.Resume(sub, reader.Part, nil, 0)
	if err != nil || acked.At.TS >= from.TS || len(sub.Parts[reader.Part].Ranges.Intersect(start.At.Unscanned)) == 0 {
		return start, noted.Only(stayed), err
	}
	ahead = keys.Timeline{{Range: keys.Everything, TS: from.TS}}.Join(noted).Only(stayed)
	from.TS = acked.At.TS
	start, err = s.config.Catalog.Resume(sub, reader.Part, &from, reader.Edition)
	return start, ahead, err
}

// resume returns where reader's stream begins: at from, or if that is nil at the acknowledgement that the catalog last read.
func (s *Service) resume(ctx context.Context, reader *pullerv1.Reader, from *position.Position) (*catalog.Subscription, catalog.Resumption, error) {
	sub, err := s.identify(ctx, reader)
	if err != nil {
		return nil, catalog.Resumption{}, err
	}
	if from == nil && sub.Failure != "" {
		return nil, catalog.Resumption{}, status.Error(codes.OutOfRange, sub.Failure)
	}
	if reader.Exact {
		return sub, catalog.Resumption{From: *from, At: *from, Edition: reader.Edition}, nil
	}
	if err := sub.CheckCopyIsKnown(); err != nil {
		return nil, catalog.Resumption{}, err
	}
	start, err := s.config.Catalog.Resume(sub, reader.Part, from, reader.Edition)
	return sub, start, err
}

// enter gives reader its new session in sub, and has the catalog read the last acknowledgement of the old one.
func (s *Service) enter(ctx context.Context, reader *pullerv1.Reader, sub *catalog.Subscription) error {
	if sub.ID != reader.SubscriptionId || sub.Generation != reader.Generation || sub.Division > reader.Division {
		return status.Errorf(codes.Unavailable, "subscription %q has just changed; try again", sub.Name)
	}
	reader.Session = sub.Parts[reader.Part].Session
	_, err := s.config.Catalog.Refresh(ctx, reader.Name)
	return err
}

// readPosition decodes the request's position, and makes reader of its generation, edition and division.
func (s *Service) readPosition(ctx context.Context, request *fairfeedv1.SubscribeRequest, sub *catalog.Subscription, reader *pullerv1.Reader) (*position.Position, error) {
	issued, at, err := sub.PositionKey().Open(request.Position)
	switch {
	case err != nil:
		return nil, status.Error(codes.InvalidArgument, err.Error())
	case issued.Name != reader.Name || issued.Part != reader.Part:
		return nil, status.Errorf(codes.InvalidArgument, "the position is for part %d of subscription %q", issued.Part, issued.Name)
	case issued.Session == 0 && !request.Peek:
		return nil, status.Error(codes.InvalidArgument, "the position comes from a peek, and can only resume a peek")
	}
	reader.SubscriptionId, reader.Generation = issued.SubscriptionId, issued.Generation
	reader.Edition, reader.Division = issued.Edition, issued.Division
	reader.Exact = issued.Exact && request.Peek
	// The feed's clock spares most streams the placement server, which may be away.
	if at.TS > s.config.Feed.Now() {
		err = s.config.Catalog.CheckPast(ctx, at.TS)
	}
	if acked := s.config.Catalog.Progress(sub); int(issued.Part) < len(acked) {
		at.TS = sub.VouchedTS(issued, position.IsOfBatch(request.Position), at.TS, acked[issued.Part].TS)
	}
	return &at, err
}

// recheck asks etcd, since the cache may have missed a takeover or a seek. If etcd
// is away the cache must do: streams go on through its outages.
func (s *Service) recheck(ctx context.Context, name string) (*catalog.Subscription, error) {
	limited, cancel := context.WithTimeout(ctx, s.recheckTimeout)
	defer cancel()
	if sub, err := s.config.Catalog.Refresh(limited, name); err == nil {
		return sub, nil
	}
	return s.config.Catalog.Get(ctx, name)
}

func (s *Service) plan(ctx context.Context, sub *catalog.Subscription, reader *pullerv1.Reader, start catalog.Resumption, floor uint64) (*pullerv1.Plan, error) {
	start, err := s.config.Catalog.ApplyRules(ctx, sub, reader.Part, start)
	if err != nil {
		return nil, err
	}
	// Its keys may be further on than its own last watermark, if other parts had them. Those stop once their leases do.
	var othersReached uint64
	if sub.Division != 0 {
		othersReached = tso.Add(sub.Division, lease.Grace)
	}
	if floor == 0 || floor < othersReached {
		// No watermark ever sent is above a timestamp issued now.
		now, err := s.config.Catalog.Now(ctx)
		if err != nil {
			return nil, err
		}
		if floor != 0 {
			now = min(now, othersReached)
		}
		floor = max(floor, now)
	}
	reader.Edition, reader.Epoch = start.Edition, sub.Epoch
	from := start.From
	from.Unscanned, from.OwedSince = sub.Ranges.Outline(from.Unscanned), start.At.OwedSince
	token, err := position.Encode(reader, from)
	if err != nil {
		return nil, err
	}
	reader.Edition = sub.Edition
	if reader.Session != 0 {
		s.config.Catalog.NoteReturn(sub, reader.Part, s.config.Feed.Now())
	}
	at, ranges := start.At, sub.Parts[reader.Part].Ranges
	start.Clear = sub.ConcealedClear(reader.Part, start.Clear)
	return &pullerv1.Plan{
		Reader: reader, Ranges: ranges.Proto(), ResumeTs: at.TS, Unscanned: ranges.Outline(at.Unscanned).Proto(),
		SnapshotRows: at.Rows, SnapshotBytes: at.Bytes, Keys: shareOfTables(sub, reader.Part),
		ReplanTs: start.ReplanTS, Position: token, Preface: preface(start, sub.Parts[reader.Part]),
		FormerParts:    sub.FormerParts(tso.Add(at.TS, -lease.Grace)),
		WatermarkFloor: floor, Layout: s.config.Layout(), Narrowed: sub.Rules().Narrow(), KeysOnly: sub.KeysOnly,
		Rolling: start.Rolling, MinPageTs: start.MinPageTS, Tables: len(sub.Tables) > 0, PreviousValues: sub.AsksPreviousValues(),
		Established: s.config.Starts.Established(sub, at), ProbeRestMs: s.probeRestMS(), TableKeys: s.tableKeys(ctx, sub, sub.Parts[reader.Part]),
	}, nil
}

// preface returns the events that tell a consumer what to delete from its copy.
func preface(start catalog.Resumption, part catalog.Part) (events []*fairfeedv1.SubscribeResponse) {
	if start.Reassigned {
		// Keys that are not followed are left out too: a part that comes back has missed their removal.
		whole := keys.Set{keys.Everything}
		for _, unfollowed := range whole.Subtract(part.Ranges).EventSized() {
			kept := part.Territory.Intersect(whole.Subtract(unfollowed)).Proto()
			events = append(events, &fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Reassigned{Reassigned: kept}})
		}
	}
	for _, cleared := range start.Clear.EventSized() {
		cleared.BeforeTs = start.ClearTS
		events = append(events, &fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Clear{Clear: cleared}})
	}
	for _, cleared := range start.ClearOwn.EventSized() {
		events = append(events, &fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_ClearOwn{ClearOwn: cleared}})
	}
	return events
}

// admit returns reader's subscription, or why it may not read.
func (s *Service) admit(ctx context.Context, reader *pullerv1.Reader) (*catalog.Subscription, error) {
	sub, err := s.identify(ctx, reader)
	if err == nil && sub.Edition != reader.Edition {
		return nil, position.Changed()
	}
	if err == nil && sub.ImportedAfter(reader.Epoch) { // A peek has no session by which to tell.
		return nil, position.Ended(reader, pullerv1.Ending_ENDING_MOVED)
	}
	return sub, err
}

// identify is admit for a reader of any edition.
func (s *Service) identify(ctx context.Context, reader *pullerv1.Reader) (*catalog.Subscription, error) {
	sub, err := s.config.Catalog.Identify(ctx, reader)
	if err == nil && sub.Lost {
		return nil, status.Error(codes.FailedPrecondition, sub.Failure)
	}
	return sub, err
}

// mayHaveMoved reports whether sub has had sessions of another generation or division. An import can take both back.
func mayHaveMoved(sub *catalog.Subscription) bool {
	return sub.Generation > 1 || sub.Division != 0 || slices.ContainsFunc(sub.Fence().Ended, func(ended *pullerv1.EndedSessions) bool {
		return ended.GetGeneration() > 1 || ended.GetDivided() != 0
	})
}
