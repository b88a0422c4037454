package verify

import (
	"math/big"
	"slices"

	"github.com/fairfeed/fairfeed/lab/history/record"
)

// edition is a generation's keys and parts between two changes in place.
type edition struct {
	ts   uint64
	edit record.Edit
	// edited is false of the edition that a create, seek or import began with.
	edited bool
	before *edition
	// epoch is the highest that a stream has opened with.
	epoch uint64
	// snapshot says that snapshot rows may come, and rolling that they may be as of any time.
	snapshot, rolling bool
	parts             []*part
	keys              map[string]followed
}

// followed is what an edition promises for one key.
type followed struct {
	part int
	// scanned is the last edition that called for its row.
	scanned uint64
	// whole says that a copy must have its row, and not just its changes.
	whole bool
	// since, unless 0, is when it was added with no scan. A copy must have the changes above that.
	since uint64
	// strayed says that it has changed parts with no scan, which only a shared copy survives.
	strayed bool
}

// part is what one share of a subscription must deliver.
type part struct {
	keys     map[string]bool
	accounts []string
	changes  []change
	// snapshot holds the numbers of the keys that must have a snapshot row. It is empty after a change in place.
	snapshot big.Int
}

func (p *part) overlaps(other *part) bool {
	for key := range p.keys {
		if other.keys[key] {
			return true
		}
	}
	return false
}

func (g *generation) makeEditions() {
	switch first := (record.Edit{Keys: g.Keys, Tables: g.Tables, Edition: g.Edition, Parts: g.Parts}); {
	case g.Divides != nil:
		g.addEdition(*g.Divides, g.previous().lastEdition())
	case g.LostTS != 0:
		g.addRecoveredEdition(first)
	case g.refills():
		first.Rescan = g.Keys
		g.addEdition(first, g.exported().lastEdition())
	default:
		g.addEdition(first, nil)
		g.carryOver(g.lastEdition())
	}
	for _, edit := range g.Edits {
		g.addEdition(edit, g.lastEdition())
	}
}

func (g *generation) addEdition(edit record.Edit, before *edition) {
	edited := before != nil
	e := &edition{ts: edit.Edition, edit: edit, edited: edited, before: before, snapshot: g.Snapshot || edited, rolling: g.Rolling || edited, keys: map[string]followed{}}
	for _, share := range edit.Parts {
		e.parts = append(e.parts, g.newPart(edit.Keys, share, g.Snapshot && !edited))
	}
	if edited {
		g.result.Counts.Edits++
	}
	var wrong firstOnly
	for _, key := range g.truth.keys {
		if !edit.Keys.Contain(key) {
			continue
		}
		now, owners := followed{whole: g.Snapshot && g.Restores == nil}, 0
		for i, p := range e.parts {
			if p.keys[key] {
				now.part, owners = i, owners+1
			}
		}
		if owners != 1 {
			wrong.add(g, Parts, "%q is in %d parts", key, owners)
		}
		if edited {
			old, was := before.keys[key]
			if was && old.part != now.part && len(g.editions) > 0 {
				wrong.add(g, Parts, "%q changed parts in edition %d, which divided nothing", key, e.ts)
			}
			now = old.after(edit, was, now.part, key)
		}
		e.keys[key] = now
	}
	g.editions = append(g.editions, e)
}

// after returns the promise for a key that an edit puts in a part. was says whether it was followed before.
func (f followed) after(edit record.Edit, was bool, part int, key string) followed {
	arrives := !was || f.part != part
	if edit.Rescan.Contain(key) || arrives && !edit.ChangesOnly {
		return followed{part: part, scanned: edit.Edition, whole: true}
	}
	if !was {
		return followed{part: part, since: edit.ReturnedTS}
	}
	return followed{part: part, scanned: f.scanned, whole: f.whole, since: f.since, strayed: f.strayed || arrives}
}

// owes reports whether a copy must have a version of the key, if that is the latest.
func (f followed) owes(v version) bool { return f.whole || f.since != 0 && v.ts > f.since }

// firstOnly reports one violation, since the rest tend to follow from it.
type firstOnly struct{ done bool }

func (f *firstOnly) add(g *generation, p Promise, format string, args ...any) {
	if !f.done {
		f.done = true
		g.result.add(p, g.name, format, args...)
	}
}

func (g *generation) newPart(keys record.Ranges, share record.Share, snapshot bool) *part {
	p := &part{keys: map[string]bool{}}
	for number, key := range g.truth.keys {
		if !share.Contains(key) || !keys.Contain(key) {
			continue
		}
		p.keys[key] = true
		if g.truth.accounts[key] {
			p.accounts = append(p.accounts, key)
		}
		if snapshot && g.truth.at(key, g.StartTS).value != "" {
			p.snapshot.SetBit(&p.snapshot, number, 1)
		}
	}
	for _, c := range g.truth.changes {
		if p.keys[c.key] {
			p.changes = append(p.changes, c)
		}
	}
	return p
}

// enterEdition finds the edition that a stream has opened in. None that was confirmed before it began may be later.
func (s *stream) enterEdition(e *record.Event) {
	s.edition, s.openedIn = nil, e.Edition
	for _, candidate := range s.g.editions {
		switch {
		case s.edition != nil:
			if candidate.edit.Ended < s.Began && !metOutage(s.g.history, record.Period{Began: s.Began, Ended: e.At}) {
				s.fail(Edits, "it opened in edition %d after %d was confirmed", e.Edition, candidate.ts)
			}
		case e.Edition == candidate.ts, e.Edition < candidate.ts && candidate.edit.Retried, s.g.otherTryMayHaveMade(e):
			s.edition = candidate
		}
	}
	if s.edition == nil && s.Peek {
		s.edition = s.g.laterRefill(e.Edition)
	}
	if s.edition == nil {
		s.fail(Edits, "it opened in edition %d, which nobody made", e.Edition)
		s.edition = s.g.lastEdition()
	}
	if s.place != nil && s.place.edition.ts > s.edition.ts {
		s.fail(Edits, "it opened in edition %d from a position in %d", s.edition.ts, s.place.edition.ts)
	}
	s.part = s.edition.parts[s.Part]
}

// laterRefill returns the edition ts, if a later import made it to refill g's copies. A peek has no session to lose, so it can outlive that import.
func (g *generation) laterRefill(ts uint64) *edition {
	all, hadSnapshot := g.history.Generations, g.hadSnapshot()
	own := slices.DeleteFunc(slices.Clone(all), func(other *record.Generation) bool { return other.Subscription != g.Subscription })
	for _, later := range g.later {
		hadSnapshot = hadSnapshot || later.Snapshot
		if hadSnapshot && later.Edition == ts && later.Restores != nil && record.Original(own, later) == record.Original(own, g.Generation) {
			refilled := *g
			refilled.editions = slices.Clip(g.editions)
			refilled.addEdition(record.Edit{Keys: later.Keys, Tables: later.Tables, Rescan: later.Keys, Edition: ts, Parts: later.Parts}, g.lastEdition())
			return refilled.lastEdition()
		}
	}
	return nil
}

// otherTryMayHaveMade reports whether a stream's edition can be that of a try of g's seek which got no answer. Such a try has
// a generation of its own. If it carried something over it made an edition, and otherwise it kept one that had been made.
func (g *generation) otherTryMayHaveMade(opened *record.Event) bool {
	if !g.repeated || len(g.Edits) > 0 || opened.Generation == g.Number {
		return false
	}
	if opened.Edition >= g.CalledTS {
		return opened.Edition <= opened.Epoch
	}
	return opened.Edition == 0 || slices.ContainsFunc(g.earlier, func(earlier *generation) bool {
		return earlier.Retried && opened.Edition >= earlier.CalledTS || slices.ContainsFunc(earlier.editions, func(e *edition) bool {
			return opened.Edition == e.ts || opened.Edition < e.ts && e.edit.Retried
		})
	})
}
