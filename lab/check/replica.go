package check

import (
	"iter"
	"maps"
	"slices"

	"github.com/fairfeed/fairfeed/client"
)

// replica is a copy of some keys, kept as a user's program would keep it. Each
// value was verified when it came, so a key's timestamp stands for its value.
type replica struct {
	*replay
	name string
	held map[string]held
	// own is set for one consumer's copy, which forgets at each crash all that its position
	// does not cover. The other kind is shared by all parts, and forgets nothing.
	own  bool
	undo []undone
	// covered is how many of undo came before the last checkpoint.
	covered int
}

type held struct {
	ts               uint64
	deleted, scanned bool
	// since is the edition in which the copy last had no row for the key.
	since int
	// settled is whether a watermark has covered it, so that no scan has cause to send it.
	settled bool
}

type undone struct {
	key           string
	before, after held
}

// replay is the state of Editions.Finish.
type replay struct {
	editions []Edition
	record   *Record
	origin   Config
	// savedTS is the highest position that each checker has saved.
	savedTS map[*Checker]uint64
	// readers holds the checkers that each key has had since it was last added.
	readers map[string][]*Checker
}

// Finish holds each part's copy, and one that they share, to the store's rows at each
// stream's first watermark. The consumers must have stopped, and be finished afterwards.
func (e *Editions) Finish(created Config, record *Record) {
	r := &replay{editions: e.mu.list, record: record, origin: created, savedTS: map[*Checker]uint64{}, readers: map[string][]*Checker{}}
	shared := r.newReplica("the parts' shared copy", r.editions[0].Parts...)
	copies, unsure, exact := map[*consumer]*replica{}, map[*consumer]bool{}, map[uint32]*Checker{}
	for _, event := range e.mu.log {
		c := event.by
		if c.edition < 0 {
			continue
		}
		if copies[c.consumer] == nil {
			copies[c.consumer] = r.newReplica("its copy", c.original...)
			copies[c.consumer].own = true
		}
		if event.kind == client.Opened {
			r.handOver(c, event.ts)
		}
		r.savedTS[c] = max(r.savedTS[c], event.ts)
		// Between these events, the edition's own checker keeps an exact copy exact.
		unsure[c.consumer] = unsure[c.consumer] || event.kind != client.Rows && event.kind != client.Checkpoint
		for _, target := range []*replica{copies[c.consumer], shared} {
			target.apply(event)
			if unsure[c.consumer] && event.watermark != 0 {
				target.compare(c, event.watermark)
			}
		}
		if event.watermark != 0 {
			unsure[c.consumer] = false
			if c.edition == len(r.editions)-1 {
				exact[c.config.Keys.Part] = c
			}
		}
	}
	if parts := r.editions[len(r.editions)-1].Parts; len(exact) == len(parts) {
		shared.refuseOthers(exact[0], parts...)
	}
}

// newReplica starts with the rows of some parts if no snapshot will bring them.
func (r *replay) newReplica(name string, parts ...Keys) *replica {
	c, start := &replica{replay: r, name: name, held: map[string]held{}}, r.origin.StartTS
	for i := 0; i < len(parts) && !r.origin.Snapshot; i++ {
		for key, truth := range r.truths(parts[i]) {
			if exists, _ := truth(start, start); exists {
				c.held[key] = held{ts: start}
			}
		}
	}
	return c
}

// truths yields each of a part's keys, with its keySet.between.
func (r *replay) truths(part Keys) iter.Seq2[string, func(from, to uint64) (bool, uint32)] {
	return func(yield func(string, func(from, to uint64) (bool, uint32)) bool) {
		for _, keys := range []keySet{newBackgroundRows(r.origin.Workload, part), r.record.within(part)} {
			for slot := range keys.len() {
				key := keys.key(slot)
				if part.Contains(key) && !yield(string(key), func(from, to uint64) (bool, uint32) { return keys.between(slot, from, to) }) {
					return
				}
			}
		}
	}
}

// followedSince returns the first of the unbroken run of editions, up to a last, that follow a key.
func (r *replay) followedSince(key string, last int) int {
	for last > 0 && slices.ContainsFunc(r.editions[last-1].Parts, func(part Keys) bool { return part.Contains([]byte(key)) }) {
		last--
	}
	return last
}

// handOver checks that a new edition's stream skips no change to the keys that were followed before.
func (r *replay) handOver(c *Checker, resumeTS uint64) {
	if _, opened := r.savedTS[c]; opened {
		return
	}
	for key, truth := range r.truths(c.config.Keys) {
		since, saved := r.followedSince(key, c.edition), uint64(0)
		if since == 0 {
			saved = r.origin.StartTS
		}
		for _, reader := range r.readers[key] {
			if reader.edition >= since {
				saved = max(saved, r.savedTS[reader])
			}
		}
		if _, skipped := truth(saved, max(saved, resumeTS)); saved != 0 && skipped > 0 {
			c.Violate("key %q: a new edition resumed at %d, past a change after the saved position %d", key, resumeTS, saved)
		}
		r.readers[key] = append(r.readers[key], c)
	}
}

func (r *replica) apply(event logged) {
	c := event.by
	switch event.kind {
	case client.Opened:
		r.forget()
		if r.own && slices.ContainsFunc(r.editions[:c.edition+1], func(e Edition) bool { return e.Divided && e.TS > event.ts }) {
			r.unsettle()
		}
	case client.Rows:
		for _, row := range event.rows {
			r.put(c, row)
		}
	case client.Clear, client.Reassigned:
		for key := range r.held {
			if listed := event.keys.Contains([]byte(key)); event.kind == client.Clear && listed || event.kind == client.Reassigned && !listed && r.own {
				r.set(key, held{})
			}
		}
	case client.Checkpoint:
		r.undo = slices.DeleteFunc(r.undo, func(u undone) bool { return u.after.scanned || u.after.ts <= event.ts })
		r.covered = len(r.undo)
	default:
	}
}

// unsettle allows for a change of parts, which resumes from an acknowledged position that may be in an earlier scan.
func (r *replica) unsettle() {
	for key, h := range r.held {
		h.settled = false
		r.held[key] = h
	}
}

func (r *replica) put(c *Checker, row loggedRow) {
	h := r.held[row.key]
	if row.op == client.Snapshot && h.settled && r.own {
		c.Violate("key %q at %d: scanned again, though it was neither added nor cleared", row.key, row.ts)
	}
	if h.ts == 0 || h.deleted {
		h.since = c.edition
	}
	h.ts, h.deleted, h.scanned = row.ts, row.op == client.Delete, row.op == client.Snapshot
	r.set(row.key, h)
}

// set removes the key if h is zero.
func (r *replica) set(key string, h held) {
	if r.own {
		r.undo = append(r.undo, undone{key, r.held[key], h})
	}
	r.held[key] = h
	if h.ts == 0 {
		delete(r.held, key)
	}
}

// forget takes back what the last checkpoint does not cover, but not a saved row that came after such a change.
func (r *replica) forget() {
	for i, u := range slices.Backward(r.undo) {
		if i >= r.covered || r.held[u.key].ts == u.after.ts && !r.held[u.key].scanned {
			r.set(u.key, u.before)
		}
	}
	r.undo, r.covered = nil, 0
}

// compare allows a key to be ahead of the watermark, as a stream does.
func (r *replica) compare(c *Checker, watermark uint64) {
	for key, truth := range r.truths(c.config.Keys) {
		h, has := r.held[key]
		if !has {
			if exists, _ := truth(watermark, watermark); exists {
				c.Violate("key %q: %s lacks it at the watermark %d", key, r.name, watermark)
			}
			continue
		}
		if _, missed := truth(h.ts, max(h.ts, watermark)); missed > 0 {
			c.Violate("key %q: %s has it as of %d, which is stale at the watermark %d", key, r.name, h.ts, watermark)
		}
		if !h.deleted && slices.ContainsFunc(r.editions[min(h.since, c.edition)+1:c.edition+1], func(e Edition) bool { return inRanges(e.Rescan, []byte(key)) }) {
			c.Violate("key %q: %s was never told to clear it for a rescan", key, r.name)
		}
		h.settled = true
		r.held[key] = h
	}
	if r.own {
		r.refuseOthers(c, c.config.Keys)
	}
}

func (r *replica) refuseOthers(c *Checker, parts ...Keys) {
	for _, key := range slices.Sorted(maps.Keys(r.held)) {
		if !r.held[key].deleted && !slices.ContainsFunc(parts, func(part Keys) bool { return part.Contains([]byte(key)) }) {
			c.Violate("key %q: %s still has it, though it is no longer followed", key, r.name)
		}
	}
}
