package leg

import (
	"context"
	"maps"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/seen"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// bytesPerKey is an entry of overlay.latest, with its map's slack.
const bytesPerKey = 40

var errOvertaken = status.Error(codes.Unavailable, "more changes overtook a page of the snapshot than memory could remember")

// overlay lets a rolling snapshot go beside the changes. Each page is read as of the leg's
// progress, so every older change has been sent. The overlay remembers the newer ones that
// have been too, and takes their keys' rows out of the page. See journal/rolling-snapshots.md.
type overlay struct {
	// sentTS is the leg's progress. No page may be read below minPageTS: it has forgotten changes up to there.
	sentTS, minPageTS atomic.Uint64

	// The rest is guarded by leg.out. latest is the timestamp of each key's last change, by hash.
	latest map[uint64]uint64
	highTS uint64
	// room is how many keys its memory is paid for.
	room int
}

func (l *leg) beginOverlay() *overlay {
	o := &overlay{latest: make(map[uint64]uint64)}
	o.sentTS.Store(l.ts)
	o.minPageTS.Store(l.request.MinPageTs)
	l.out.overlay = o
	return o
}

func (l *leg) endOverlay() {
	defer l.lockOut()()
	if o := l.out.overlay; o != nil {
		l.service.config.Backfill.Gate.Settle(queue.Cost{Memory: -int64(o.room) * bytesPerKey})
		l.out.overlay = nil
	}
}

func (l *leg) scanRolling(ctx context.Context, o *overlay) error {
	for o.sentTS.Load() < o.minPageTS.Load() {
		if _, _, err := await(ctx, l, time.After(resolvePoll)); err != nil {
			return err
		}
	}
	defer l.endOverlay()
	return l.scan(ctx, o.sentTS.Load)
}

// overlayLocked sees each message just before it is sent.
func (l *leg) overlayLocked(message *pullerv1.ReadResponse) error {
	o := l.out.overlay
	if message.Snapshot {
		return o.dropReplaced(message)
	}
	for c := range change.All(message.Changes) {
		o.latest[seen.Hash(c.Key)], o.highTS = c.CommitTS, max(o.highTS, c.CommitTS)
	}
	o.sentTS.Store(max(o.sentTS.Load(), message.ResolvedTs))
	if len(o.latest) > o.room {
		l.trimOverlayLocked()
	}
	return nil
}

// dropReplaced also raises the pages' timestamps to the changes that stand in for their rows.
func (o *overlay) dropReplaced(message *pullerv1.ReadResponse) error {
	if len(message.Changes) == 0 {
		return nil
	}
	var replacedAt uint64
	message.Changes = change.Filter(message.Changes, func(row *change.Change) bool {
		ts := o.latest[seen.Hash(row.Key)]
		if ts > row.CommitTS {
			replacedAt = max(replacedAt, ts)
		}
		return ts <= row.CommitTS
	})
	for _, page := range message.Pages {
		if page.Ts < o.minPageTS.Load() {
			return errOvertaken
		}
		page.Ts = max(page.Ts, replacedAt)
	}
	return nil
}

// trimOverlayLocked forgets the changes that no page should be older than, or all of them if there is no memory for the rest.
func (l *leg) trimOverlayLocked() {
	o, gate := l.out.overlay, l.service.config.Backfill.Gate
	floor := o.sentTS.Load()
	if job := l.status.snapshot.Load(); job != nil {
		floor = min(floor, job.OldestTS())
	}
	o.forget(floor)
	switch more := 2*len(o.latest) - o.room; {
	case more <= 0:
	case gate.TryTakeMemory(int64(more) * bytesPerKey):
		o.room += more
	case len(o.latest) > o.room*3/4:
		o.forget(o.highTS)
	}
}

// forget is the only way out of latest, so that no page is ever sent that a forgotten change may have overtaken.
func (o *overlay) forget(upTo uint64) {
	maps.DeleteFunc(o.latest, func(_, ts uint64) bool { return ts <= upTo })
	o.minPageTS.Store(max(o.minPageTS.Load(), upTo))
}
