package puller

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/health"
	"github.com/fairfeed/fairfeed/internal/deliver/leg"
	"github.com/fairfeed/fairfeed/internal/front/memory"
	"github.com/fairfeed/fairfeed/internal/model/capacity"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// A merged stream may be sent away once it is shedAfter later than at its best. A round of the store is a second of that.
const shedAfter, shedCheck = time.Second + health.Margin, 250 * time.Millisecond

// A stream that is farBehind has much to lose by a move, such as a read of the store that is under way.
const farBehind = 10 * time.Second

// shedder ends a merged stream that another puller would serve sooner. Its consumer cannot tell, and reconnects only if it ends.
type shedder struct {
	logger *slog.Logger
	// now is the store's time.
	now func() uint64
	// sentAway keeps a consumer that has only this address, or a thin link of its own, from being sent away again and again.
	sentAway health.Record
}

// watch returns the context of a stream, and a function that takes its watermarks.
// cause returns why the stream should go, if it should, and whether it waits for the network.
func (s *shedder) watch(ctx context.Context, reader *pullerv1.Reader, cause func(isFarBehind bool) (_ string, stuck bool)) (
	_ context.Context, sent func(watermark uint64), stop func(),
) {
	ctx, end := context.WithCancelCause(ctx)
	var alarm *time.Timer
	var latest atomic.Uint64
	alarm = time.AfterFunc(math.MaxInt64, func() {
		name := fmt.Sprint(reader.SubscriptionId, reader.Part)
		if cause, stuck := cause(tso.Sub(s.now(), latest.Load()) > farBehind); cause != "" && s.sentAway.Handicap(name) == 0 {
			s.sentAway.Leave(name, shedAfter)
			s.logger.Warn("sent a consumer away, to resume at a fresher puller", "subscription", reader.Name, "part", reader.Part, "cause", cause)
			err := status.Errorf(codes.Unavailable, "the stream is falling behind at this puller, since %s; resume it at another", cause)
			if end(err); stuck { // The error would come behind all that has been written, which may take many seconds.
				memory.Reset(ctx, err)
			}
		} else if ctx.Err() == nil {
			alarm.Reset(shedCheck)
		}
	})
	leastLag := time.Duration(math.MaxInt64)
	return ctx, func(watermark uint64) {
		if watermark == 0 || reader.Session == 0 {
			return
		}
		latest.Store(watermark)
		lag := time.Since(tso.Time(watermark))
		leastLag = min(leastLag, lag)
		// One that has never been fresh here may have just been sent away. Each move repeats rows, so it is given longer.
		if left := shedAfter + min(2*max(leastLag-shedAfter, 0), 4*shedAfter) - (lag - leastLag); left > 0 {
			alarm.Reset(left)
		}
	}, func() { end(nil); alarm.Stop() }
}

// turnAway refuses a consumer that is resuming, and so knows how to try another puller. One that comes back is let in.
func (s *shedder) turnAway(request *fairfeedv1.SubscribeRequest) error {
	name := fmt.Sprint(request.Name, "/", request.Part)
	if request.Session == 0 || s.sentAway.Handicap(name) > 0 {
		return nil
	}
	s.sentAway.Leave(name, shedAfter)
	return status.Error(codes.Unavailable, "this puller is slower than the others; resume the stream at another")
}

// shedCause returns why a late stream would be fresher at another puller, or "".
// A backlog fills any path, so that must carry less than the stream needs. And one that is far behind waits for room at any puller.
func (p *Puller) shedCause(relay *leg.Relay, isFarBehind bool) string {
	switch self, host := p.config.Advertise, relay.WaitsForPathTo(true); {
	case p.health.Slow(self):
		return p.health.Of(self).Cause
	case slices.ContainsFunc(p.headroom.Report().Resources, fullLink): // That is for the layout to mend.
	case !isFarBehind && p.health.Avoids(self): // It takes seconds more to measure how late that makes it.
		return "it has less room than another puller"
	case host != "" && p.health.HasBetterPath(host):
		return "its path to the consumer is slow"
	}
	return ""
}

func fullLink(r *fairfeedv1.Headroom_Resource) bool {
	kind := capacity.KindOf(r)
	return (kind == capacity.InboundLink || kind == capacity.OutboundLink) && (r.Scarce || r.OverCapacity)
}
