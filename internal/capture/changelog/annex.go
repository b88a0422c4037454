package changelog

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// maxAnnexes bounds the open files. Recuts can leave the past of one slice in many pieces.
const maxAnnexes = 256

var errAnnexDropped = errors.New("the change log has no more room or no more use for these changes")

// Annex is a copy of another puller's stretch, which leads up to this log. It is a log of its own, all on disk,
// since blocks can only be appended. It lasts for as long as this log has the changes that follow it.
type Annex struct {
	stretch Stretch
	span    keys.Range
	// first is the stretch's start, and joins the timestamp above which the annex counts on the main log.
	first, joins uint64
	log          *Log
	// whole says that all of the stretch has been added.
	whole, dropped atomic.Bool

	// mu is held to use files.
	mu    sync.Mutex
	files spiller
}

// NewAnnex returns an empty annex, or nil if there are too many. Call Finish once all of s has been added, or else Abandon.
func (l *Log) NewAnnex(s Stretch, joins uint64) *Annex {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.mu.annexes) >= maxAnnexes {
		l.config.Logger.Warn("the change log has too many copies of other pullers' to take one more", "keys", s.Keys().Span())
		return nil
	}
	config := l.config
	if l.mu.annexDisk == nil {
		l.mu.annexDisk = config.Disk.Part(config.Disk.Limit() / 4 * 3)
	}
	config.Disk, config.MemoryBytes = l.mu.annexDisk, config.MemoryBytes/4
	log := &Log{config: config, turns: l.turns, crowded: wait.NewSignal(), dropped: l.dropped, onlyOnDisk: true}
	log.mu.cursors = make(map[*Cursor]struct{})
	log.SetSlices(nil)
	a := &Annex{stretch: s, span: s.Keys().Span(), first: s.Start(), joins: joins, log: log, files: spiller{Log: log}}
	l.mu.annexes = append(slices.Clip(l.mu.annexes), a)
	l.mu.keep = min(l.mu.keep, a.first) // until the next Keep, which goes by Start
	return a
}

// Add writes the next changes, which were gathered in covers. With them every key has come to resolved, or to its end.
func (a *Annex) Add(changes []byte, resolved uint64, covers time.Duration) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.dropped.Load() {
		return errAnnexDropped
	}
	if len(changes) > 0 {
		a.log.append(covers, changes)
	}
	if resolved != 0 {
		a.log.Stamp(keys.Timeline{{Range: keys.Everything, TS: resolved}})
	}
	for a.files.spillOldest() {
		a.files.freeSegments()
	}
	files := make([]*scratch.File, len(a.log.mu.segments))
	for i, seg := range a.log.mu.segments {
		files[i] = seg.file
	}
	scratch.AwaitDevice(files)
	return a.log.Stats().DiskError
}

// Finish lets readers use the annex.
func (a *Annex) Finish() {
	a.log.sorter = sorter{}
	a.whole.Store(true)
}

// Abandon has the log free the annex.
func (a *Annex) Abandon() { a.dropped.Store(true) }

func (a *Annex) start() uint64 { return max(a.first, a.log.FloorOf(keys.Set{a.span})) }

// Annexed returns what the annexes have of set, and what they will have once they are whole.
func (l *Log) Annexed(set keys.Set) (stretches []Stretch) {
	for _, a := range l.listAnnexes() {
		if s := a.stretch.within(set, a.log.FloorOf(set)); len(s.Until) > 0 {
			stretches = append(stretches, s)
		}
	}
	return stretches
}

// Start returns the timestamp at or below which neither the log nor an annex has all changes of any key.
func (l *Log) Start() uint64 {
	start := l.Floor()
	for _, a := range l.listAnnexes() {
		start = min(start, a.start())
	}
	return start
}

func (l *Log) listAnnexes() []*Annex {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.annexesLocked(keys.Everything)
}

// annexesLocked lists those within span that the log still follows on from.
func (l *Log) annexesLocked(span keys.Range) (annexes []*Annex) {
	for _, a := range l.mu.annexes {
		if !a.dropped.Load() && !a.span.Intersect(span).Empty() && l.floorOfLocked(keys.Set{a.span}) <= a.joins {
			annexes = append(annexes, a)
		}
	}
	return annexes
}

// tidyAnnexes frees what nobody wants of them. One that is being written waits for the next call: its writer may be waiting for the caller.
func (l *Log) tidyAnnexes() {
	l.mu.RLock()
	all, useful, keep := l.mu.annexes, l.annexesLocked(keys.Everything), l.mu.keep
	l.mu.RUnlock()
	for _, a := range all {
		if !slices.Contains(useful, a) {
			a.Abandon()
		}
		if a.mu.TryLock() {
			gone := a.trim(keep)
			a.mu.Unlock()
			l.mu.Lock()
			l.mu.annexes = slices.DeleteFunc(slices.Clone(l.mu.annexes), func(other *Annex) bool { return gone && other == a })
			l.mu.Unlock()
		}
	}
}

// trim drops the blocks that keep and all cursors have passed, and reports whether the annex is over.
func (a *Annex) trim(keep uint64) (gone bool) {
	log := a.log
	log.Keep(keep)
	log.dropUnwanted()
	log.mu.Lock()
	if keep >= a.stretch.Until.Max() && len(log.mu.cursors) == 0 {
		a.Abandon()
	}
	if gone = a.dropped.Load(); gone {
		for _, seg := range log.mu.segments {
			seg.evicted.Store(true)
		}
		log.dropLocked(len(log.mu.blocks))
	}
	log.mu.Unlock()
	a.files.freeSegments()
	a.files.awaitRemovals()
	return gone
}
