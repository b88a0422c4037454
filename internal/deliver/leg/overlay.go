package leg

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/seen"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/schedule/headroom"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

const (
	// bytesPerKey is an entry of overlay.latest, with its map's slack.
	bytesPerKey = 40
	// Overlays may have one part in overlayParts of the read gate's memory. The last eighth of that is for those of up to smallOverlayKeys.
	overlayParts, smallOverlayKeys = 4, 256
	// yieldInterval is how often an overlay looks whether another lacks memory.
	yieldInterval = 500 * time.Millisecond
)

// overlayMemory is what all overlays hold. It counts at the read gate, but never waits for pages: a
// snapshot needs both at once, so neither may be able to take all that the other needs.
type overlayMemory struct {
	used atomic.Int64
	// refusals counts the times that an overlay could not grow.
	refusals atomic.Uint64
}

// resize changes an overlay's room from one number of keys to another, if there is memory for that.
func (m *overlayMemory) resize(gate *headroom.Gate, from, to int) bool {
	bytes, limit := int64(to-from)*bytesPerKey, gate.Memory()/overlayParts
	if to > smallOverlayKeys {
		limit -= limit / 8
	}
	if m.used.Add(bytes) > limit && bytes > 0 {
		m.used.Add(-bytes)
		m.refusals.Add(1)
		return false
	}
	gate.Settle(queue.Cost{Memory: bytes})
	return true
}

// canSpare reports whether room for so many more keys would leave half of the overlays' memory free.
func (m *overlayMemory) canSpare(gate *headroom.Gate, more int) bool {
	return m.used.Load()+int64(more)*bytesPerKey <= gate.Memory()/overlayParts/2
}

// overlay lets a rolling snapshot go beside the changes. Each page is read as of the leg's progress or
// earlier, so every older change has been sent. The overlay remembers the newer ones that
// have been too, and takes their keys' rows out of the page. See journal/rolling-snapshots.md.
type overlay struct {
	leg *leg
	// scanning is the keys whose pages are read. None may be read below minPageTS: it has forgotten changes up to there.
	scanning  atomic.Pointer[keys.Set]
	minPageTS atomic.Uint64

	// mu is never held during a send.
	mu sync.Mutex
	// latest is the timestamp of each key's last change, by hash. It is nil once the snapshot has ended.
	latest map[uint64]uint64
	highTS uint64
	// room is how many keys its memory is paid for.
	room int
	// watched, unless nil, is the only keys that it remembers, and so the only ones whose pages may be read.
	watched keys.Set
	// sample is some of those that have changed. overflowed, if set, is called when there is no room for all.
	sample     keySample
	overflowed func()
}

// keySample is a fair sample of the keys that it is shown. Each place has the one with the lowest hash.
type keySample [32]struct {
	hash uint64
	key  string
}

func (s *keySample) add(hash uint64, key []byte) {
	if place := &s[hash%uint64(len(s))]; place.key == "" || hash < place.hash {
		place.hash, place.key = hash, string(key)
	}
}

// firstHalf returns the start of set, with about half of its sampled keys.
func (s *keySample) firstHalf(set keys.Set) keys.Set {
	var within []string
	for _, place := range s {
		if place.key != "" && set.Contains(place.key) {
			within = append(within, place.key)
		}
	}
	if len(within) < 2 {
		return set
	}
	slices.Sort(within)
	return set.Clip(keys.Range{End: within[len(within)/2]})
}

// watch begins anew with other keys. No page may be on its way, and the next must be as new as all the changes so far.
func (o *overlay) watch(portion keys.Set) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.forgetLocked(o.highTS)
	o.watched, o.sample = portion, keySample{}
	o.scanning.Store(&portion)
	o.leg.status.snapshot.Store(nil) // or its last pages would hold the floor down
}

func (o *overlay) onOverflow(overflowed func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.overflowed = overflowed
}

func (o *overlay) firstHalf(set keys.Set) keys.Set {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.sample.firstHalf(set)
}

func (l *leg) beginOverlay() *overlay {
	o := &overlay{leg: l, latest: make(map[uint64]uint64)}
	o.scanning.Store(&l.ranges)
	o.minPageTS.Store(l.request.MinPageTs)
	l.overlay = o
	return o
}

// end refuses any page that a failed snapshot still has on its way.
func (o *overlay) end() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.forgetAllLocked()
	o.minPageTS.Store(math.MaxUint64)
	o.latest = nil
}

// see is called with each message just before it is sent.
func (o *overlay) see(message *pullerv1.ReadResponse) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if message.Snapshot {
		return o.dropReplacedLocked(message)
	}
	if o.latest == nil {
		return nil
	}
	for c := range change.All(message.Changes) {
		o.highTS = max(o.highTS, c.CommitTS)
		if o.watched == nil || o.watched.Contains(string(c.Key)) {
			hash := seen.Hash(c.Key)
			o.latest[hash] = max(o.latest[hash], c.CommitTS) // a repair may send an older change again
			o.sample.add(hash, c.Key)
		}
	}
	if len(o.latest) <= o.room {
		return nil
	}
	if job := o.leg.status.snapshot.Load(); job != nil {
		// While memory is plentiful, it remembers enough to take the pages of snapshots that read as of an earlier time.
		service := o.leg.service
		o.forgetLocked(job.RaiseFloor(job.SharedFloor()))
		if room := 2 * len(o.latest); service.overlays.canSpare(service.config.Backfill.Gate, room-o.room) && o.growLocked(room) {
			return nil
		}
	}
	o.forgetLocked(o.raiseFloor())
	if !o.growLocked(2*len(o.latest)) && !o.growLocked((4*len(o.latest)+2)/3) {
		o.forgetAllLocked()
		if o.overflowed != nil {
			o.overflowed()
		}
	}
	return nil
}

// dropReplacedLocked also raises the pages' timestamps to the changes that stand in for their rows.
func (o *overlay) dropReplacedLocked(message *pullerv1.ReadResponse) error {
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

// raiseFloor has later pages read as of the leg's progress at least, and returns the timestamp that no page should be older than.
func (o *overlay) raiseFloor() uint64 {
	floor := o.leg.pageTS(o)()
	if job := o.leg.status.snapshot.Load(); job != nil {
		floor = min(floor, job.RaiseFloor(floor))
	}
	return floor
}

// yield gives memory back whenever another overlay lacks some, until ctx ends: all of it if the consumer is why it is held, and else what is spare.
func (o *overlay) yield(ctx context.Context) {
	refusals := &o.leg.service.overlays.refusals
	for known := refusals.Load(); wait.Sleep(ctx, yieldInterval); {
		if refusals.Load() == known {
			continue
		}
		known = refusals.Load()
		stalled := o.stalled()
		o.mu.Lock()
		if stalled {
			o.forgetAllLocked()
		} else if o.forgetLocked(o.raiseFloor()); len(o.latest) < o.room/8 {
			o.shrinkLocked(4 * len(o.latest))
		}
		o.mu.Unlock()
	}
}

// stalled reports whether the consumer keeps the changes or a page waiting, so that the floor cannot rise.
func (o *overlay) stalled() bool {
	l := o.leg
	return l.sub.Load().Paused || l.status.blockedFor() > maxStride || l.awaitsConsumer() && tso.Sub(l.pageTS(o)(), o.raiseFloor()) > maxStride
}

// forgetLocked drops the changes up to a timestamp, and refuses older pages from then on: a forgotten change may have overtaken one of their rows.
func (o *overlay) forgetLocked(upTo uint64) {
	maps.DeleteFunc(o.latest, func(_, ts uint64) bool { return ts <= upTo })
	o.minPageTS.Store(max(o.minPageTS.Load(), upTo))
}

// forgetAllLocked frees the room too. If each overlay kept less than it needs, no snapshot could go on.
func (o *overlay) forgetAllLocked() {
	o.forgetLocked(o.highTS)
	o.shrinkLocked(0)
}

func (o *overlay) growLocked(room int) bool { return room <= o.room || o.resizeLocked(room) }

func (o *overlay) shrinkLocked(room int) {
	if room < o.room {
		o.resizeLocked(room)
		o.latest = maps.Collect(maps.All(o.latest)) // a map never shrinks by itself
	}
}

func (o *overlay) resizeLocked(room int) bool {
	service := o.leg.service
	resized := service.overlays.resize(service.config.Backfill.Gate, o.room, room)
	if resized {
		o.room = room
	}
	return resized
}
