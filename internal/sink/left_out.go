package sink

import (
	"context"
	"hash/maphash"
	"sync"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// recentChanges is more than any writer has on their way.
const recentChanges = 1 << 15

// leftOut keeps in the catalog which refused rows the copy lacks, until each is written again. A nil one keeps nothing.
//
// A key is stored before the writer goes on without its row, and forgotten once a later change is durable.
// A stream that repeats an earlier change also repeats the one that was refused, so no timestamp is stored.
type leftOut struct {
	note func(add, remove keys.Set) (keys.Set, error)

	mu     sync.Mutex
	stored keys.Set
	// written and refused have, for the stored keys, the commit timestamp of the last such change since the last flush.
	written, refused map[string]uint64
	// recent is a ring of the last changes, since a writer may refuse one after it has been given the next of that key.
	recent []recentChange
	count  int
	seed   maphash.Seed
}

type recentChange struct{ hash, commitTS uint64 }

// newLeftOut returns nil unless the copy lacks a row, or the sink may leave one out.
func (d *delivery) newLeftOut(ctx context.Context, target Target, turn Turn) *leftOut {
	if len(turn.LeftOut) == 0 && target.deadLetters == nil && len(turn.Passed) == 0 {
		return nil
	}
	return newLeftOut(turn.LeftOut, func(add, remove keys.Set) (keys.Set, error) {
		return d.host.Catalog.NoteLeftOut(ctx, d.Sink, d.part, turn.Session, add, remove)
	})
}

func newLeftOut(stored keys.Set, note func(add, remove keys.Set) (keys.Set, error)) *leftOut {
	return &leftOut{
		note: note, stored: stored, written: map[string]uint64{}, refused: map[string]uint64{},
		recent: make([]recentChange, recentChanges), seed: maphash.MakeSeed(),
	}
}

func only(key string) keys.Range { return keys.Range{Start: key, End: keys.Next(key)} }

// write is told of each change before the writer.
func (l *leftOut) write(c *change.Change) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.recent[l.count%recentChanges] = recentChange{maphash.Bytes(l.seed, c.Key), c.CommitTS}
	if l.count++; len(l.stored) == 0 {
		return
	}
	if key := string(change.NamedKey(c.Key)); l.listsLocked(key) {
		l.written[key] = c.CommitTS
	}
}

// listsLocked is false of a key that only a wider range covers.
func (l *leftOut) listsLocked(key string) bool {
	meeting := l.stored.Meeting(only(key))
	return len(meeting) == 1 && meeting[0] == only(key)
}

// refuse must succeed before the writer goes on without c.
func (l *leftOut) refuse(c *change.Change) error {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	key := string(change.NamedKey(c.Key))
	if !l.stored.Contains(key) {
		if err := l.editLocked(keys.Set{only(key)}, nil); err != nil {
			return err
		}
		hash := maphash.Bytes(l.seed, c.Key)
		for i := max(l.count-recentChanges, 0); i < l.count; i++ {
			if recent := l.recent[i%recentChanges]; recent.hash == hash {
				l.written[key] = recent.commitTS
			}
		}
	}
	if l.listsLocked(key) {
		l.refused[key] = c.CommitTS
	}
	return nil
}

// flushed forgets the keys whose last change was taken.
func (l *leftOut) flushed() error {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	var mended []keys.Range
	for key, ts := range l.written {
		if l.refused[key] != ts && l.listsLocked(key) {
			mended = append(mended, only(key))
		}
	}
	clear(l.written)
	clear(l.refused)
	return l.editLocked(nil, keys.NewSet(mended...))
}

// clear forgets some keys whose rows are gone, or are to come again.
func (l *leftOut) clear(cleared keys.Share) error {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	var gone keys.Set
	for _, r := range l.stored.Intersect(cleared.Bounds()) {
		if r != only(r.Start) || cleared.Contains([]byte(r.Start)) {
			gone = append(gone, r)
		}
	}
	return l.editLocked(nil, gone)
}

func (l *leftOut) editLocked(add, remove keys.Set) error {
	if len(add)+len(remove) == 0 {
		return nil
	}
	stored, err := l.note(add, remove)
	if err == nil {
		l.stored = stored
	}
	return err
}
