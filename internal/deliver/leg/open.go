package leg

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// scanWindow is how long after acceptance a subscription's last shard falls due.
// It leaves two of the promised ten minutes for the wait that follows.
const scanWindow = 8 * time.Minute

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
	reader := &pullerv1.Reader{Name: sub.Name, SubscriptionId: sub.ID, Generation: sub.Generation, Part: request.Part, Session: request.Session}
	var at position.Position
	if len(request.Position) > 0 {
		if at, err = s.resume(ctx, request, reader); err != nil {
			return nil, err
		}
	}
	if sub, err = s.admit(ctx, reader); err != nil {
		return nil, err
	}
	if len(request.Position) == 0 && sub.Failure != "" {
		return nil, status.Error(codes.OutOfRange, sub.Failure)
	}
	if takeOver {
		sub, err = s.config.Catalog.TakeOver(ctx, sub.Name, reader.Part, request.ReplacesSession)
		if other, ok := errors.AsType[*catalog.OtherSessionError](err); ok {
			return &pullerv1.Plan{CurrentSession: &other.Current}, nil
		} else if err != nil {
			return nil, err
		}
		reader.Session = sub.Parts[reader.Part].Session
	}
	if len(request.Position) == 0 {
		at = s.config.Catalog.Acked(sub, reader.Part)
	}
	return s.plan(ctx, sub, reader, at, request.LastWatermark)
}

// resume reads the request's position, and makes reader of its generation.
func (s *Service) resume(ctx context.Context, request *fairfeedv1.SubscribeRequest, reader *pullerv1.Reader) (position.Position, error) {
	issued, at, err := position.Decode(request.Position)
	switch {
	case err != nil:
		return at, status.Error(codes.InvalidArgument, err.Error())
	case issued.Name != reader.Name || issued.Part != reader.Part:
		return at, status.Errorf(codes.InvalidArgument, "the position is for part %d of subscription %q", issued.Part, issued.Name)
	case issued.Session == 0 && !request.Peek:
		return at, status.Error(codes.InvalidArgument, "the position comes from a peek, and can only resume a peek")
	}
	reader.SubscriptionId, reader.Generation = issued.SubscriptionId, issued.Generation
	// The feed's clock spares most streams the placement server, which may be away.
	if at.TS > s.config.Feed.Now() {
		err = s.config.Catalog.CheckPast(ctx, at.TS)
	}
	return at, err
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

func (s *Service) plan(ctx context.Context, sub *catalog.Subscription, reader *pullerv1.Reader, at position.Position, floor uint64) (*pullerv1.Plan, error) {
	if floor == 0 {
		// No watermark ever sent is above a timestamp issued now.
		var err error
		if floor, err = s.config.Backfill.Store.Now(ctx); err != nil {
			return nil, status.Error(codes.Unavailable, err.Error())
		}
	}
	if reader.Session != 0 {
		s.config.Catalog.NoteReturn(sub, reader.Part, s.config.Feed.Now())
	}
	window := scanWindow - time.Since(sub.StartTime)
	if window <= 0 || window > scanWindow {
		window = scanWindow // it is paced, or has waited for its consumer
	}
	ranges := sub.Parts[reader.Part].Ranges
	return &pullerv1.Plan{
		Reader: reader, Ranges: ranges.Proto(), ResumeTs: at.TS, Unscanned: at.Unscanned.Intersect(ranges).Proto(),
		SnapshotRows: at.Rows, SnapshotBytes: at.Bytes,
		WatermarkFloor: floor, ScanWindowMs: uint64(window.Milliseconds()), Layout: s.config.Layout(),
	}, nil
}

// admit returns reader's subscription, or why it may not read. It asks etcd
// only where the cache may be the one that is behind.
func (s *Service) admit(ctx context.Context, reader *pullerv1.Reader) (*catalog.Subscription, error) {
	sub, err := s.config.Catalog.Get(ctx, reader.GetName())
	if err != nil {
		return nil, err
	}
	part := int(reader.Part)
	if sub.ID != reader.SubscriptionId || sub.Generation < reader.Generation || part < len(sub.Parts) && sub.Parts[part].Session < reader.Session {
		if sub, err = s.config.Catalog.Refresh(ctx, reader.Name); err != nil {
			return nil, err
		}
	}
	switch {
	case sub.ID != reader.SubscriptionId:
		return nil, status.Errorf(codes.NotFound, "subscription %q was deleted, and the one that now has its name is another", sub.Name)
	case part >= len(sub.Parts):
		return nil, status.Errorf(codes.InvalidArgument, "subscription %q has parts 0 to %d, and no part %d", sub.Name, len(sub.Parts)-1, part)
	case sub.Generation != reader.Generation:
		return nil, status.Errorf(codes.Aborted, "a seek or an import has moved subscription %q; subscribe again without a position", sub.Name)
	case reader.Session != 0 && sub.Parts[part].Session != reader.Session:
		return nil, position.Displaced(reader)
	case sub.Lost:
		return nil, status.Error(codes.FailedPrecondition, sub.Failure)
	}
	return sub, nil
}
