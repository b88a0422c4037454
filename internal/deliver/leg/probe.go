package leg

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/capture/feed"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/schedule/headroom"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

const (
	// coldStart is about how long keys that nobody follows here take to be fresh.
	coldStart = 3 * time.Second
	// storeReadPerShard is about what a shard's history costs in slots when all streams want it at once.
	storeReadPerShard = time.Millisecond
	// A puller asks this much for work that is another's.
	calmDetour, crowdedDetour = 300 * time.Millisecond, 3 * time.Second
	// shedDelay and its backlog again are asked of every leg, a gateway's too, that would keep a puller following keys that it
	// has no room for. That sends it to any other log with its changes, but not to the store for many of them.
	shedDelay = 20 * time.Second
	// These need only be right enough to compare pullers. A feed brings each change's prewrite, old value and commit.
	nominalShardBytes, feedBytesPerByte = 16 << 10, 3
	// hopeless is how many seconds each one behind is said to take where a leg's live changes do not fit.
	hopeless = 30
	// keepLogFor outlasts the pause between a stream's probes, and most cut-offs.
	keepLogFor = 20 * time.Second
)

// Probe says how far this puller could take a leg, and how much longer that would take than from an idle puller's log.
func (s *Service) Probe(ctx context.Context, request *pullerv1.Leg) (*pullerv1.ProbeResponse, error) {
	sub, err := s.admit(ctx, request.Reader)
	if err != nil {
		return nil, err
	}
	shards, ranges, ts := s.config.Feed, legRanges(sub, request), request.ProgressTs
	s.keepLog(ts)

	since, resolved := shards.Coverage(ranges, sub.PreviousValues)
	var delay time.Duration
	switch {
	case since == 0: // not followed
		since, resolved, delay = shards.Now(), tso.Add(shards.Now(), -coldStart), coldStart
	case resolved <= since:
		resolved, delay = ts, coldStart
	}
	owed := backlog{behind: max(tso.Sub(resolved, ts), calmDetour)}
	if since > ts { // however little the log lacks of a shard, its catch-up brings everything up to now
		share := shards.ShareLacking(ranges, sub.PreviousValues, ts)
		owed.fromStore = time.Duration(share * float64(tso.Sub(max(since, resolved), ts)))
		delay += feedBytesPerByte*owed.fromStore + time.Duration(share*float64(shards.Count(ranges).Total))*storeReadPerShard
	}
	if since > ts || request.Scanning {
		delay += s.config.PlacementSilence()
	}
	detour, room := calmDetour, s.config.Room()
	if room.Crowded {
		detour, delay = crowdedDetour, delay+s.timeOnSpareCapacity(room, request, ranges, owed)
	}
	if s.config.Shed().Overlaps(ranges.Span()) {
		delay += shedDelay + owed.behind
	}
	return &pullerv1.ProbeResponse{
		ResolvedTs: resolved, DelayMs: uint64(delay.Milliseconds()), DetourMs: uint64(detour.Milliseconds()), LayoutVersion: s.config.Layout().Version,
	}, nil
}

// backlog is for how long a leg lacks changes, and for how long they would come from the store.
type backlog struct{ behind, fromStore time.Duration }

// timeOnSpareCapacity estimates how long a leg would take to be live here.
func (s *Service) timeOnSpareCapacity(room headroom.Room, request *pullerv1.Leg, ranges keys.Set, owed backlog) time.Duration {
	shards, rate, rivals := s.config.Feed, room.Sends, max(s.config.Sends.Waiting(queue.Page)+s.config.Sends.Waiting(queue.History), s.config.Backfill.Jobs())
	switch here := s.find(request); {
	case here == nil:
		rivals++
	case request.Established:
		return time.Duration(here.unreadBlocks.Load()) * feed.PublishInterval // it has its live share, and a move would send again what it has sent
	}
	var snapshotBytes, changes float64
	if request.Scanning {
		snapshotBytes = float64(shards.Count(ranges).Total) * nominalShardBytes
	}
	if request.Scanning || owed.fromStore > 0 {
		rate = min(rate, room.Reads)
	}
	for _, sample := range shards.Load(ranges) {
		changes += sample.ChangesPerSecond
	}
	live := room.Inbound / feedBytesPerByte * changes / max(shards.ChangesPerSecond(), 1)
	gain := max(rate/float64(max(rivals, 1))-live, live/hopeless, 1)
	estimate := admission.Seconds((snapshotBytes + live*(owed.behind+feedBytesPerByte*owed.fromStore).Seconds()) / gain)
	if request.Established { // it gets its live share anywhere, so want of room must not drive it to a copy that costs more
		return min(estimate, owed.behind+hopeless*calmDetour)
	}
	return estimate
}

// find returns the open leg that a probe is about, or nil.
func (s *Service) find(probe *pullerv1.Leg) *leg {
	s.mu.Lock()
	defer s.mu.Unlock()
	if open := s.legs[probe.Reader.Name]; open != nil {
		for l := range open.all {
			if proto.Equal(l.request.Leg.Reader, probe.Reader) && proto.Equal(l.request.Leg.Span, probe.Span) {
				return l
			}
		}
	}
	return nil
}

// keepLog keeps the log for a while if a stream at ts is far behind. Should that come
// here, or come back, it would otherwise read again every shard that it has caught up on.
func (s *Service) keepLog(ts uint64) {
	if tso.Sub(s.config.Feed.Now(), ts) > keepLogFor {
		time.AfterFunc(keepLogFor, s.config.Log.Pin(ts).Close)
	}
}
