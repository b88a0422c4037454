package verify

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fairfeed/fairfeed/lab/history/record"
)

// copies plays three kinds of consumer that apply each event as it comes, across streams, takeovers and editions.
type copies struct {
	// Each part has an eager copy, which keeps all that it was given, and a forgetful one, which returns to each position that it resumes from.
	eager, forgetful []*replica
	// shared is an eager copy that all parts apply to.
	shared    *replica
	versioned *versionedCopy
	// spoiled says that a replaced consumer has applied something, so that no watermark can be taken on trust.
	spoiled bool
	// typed has each part's copies of TiDB's tables.
	typed []*typedCopies
}

type replica struct {
	name string
	rows map[string]held
	// undo is kept if forgets is set.
	forgets bool
	undo    []keyed
}

// held is what has been applied to a key since it was last cleared. It is zero if nothing has.
type held struct {
	oldest, last uint64
	exists       bool
}

type keyed struct {
	key string
	held
}

func newReplica(name string, forgets bool) *replica {
	return &replica{name: name, forgets: forgets, rows: map[string]held{}}
}

func (g *generation) makeCopies() {
	c := copies{shared: newReplica("the parts' shared copy", false), versioned: &versionedCopy{ruleReader: newRuleReader()}}
	if g.KeepsCopies {
		c = g.previous().copies
	}
	for len(c.eager) < len(g.Parts) {
		c.eager = append(c.eager, newReplica("its copy", false))
		c.forgetful = append(c.forgetful, newReplica("a copy that keeps only what its position covers", true))
	}
	g.copies = copies{eager: c.eager[:len(g.Parts)], forgetful: c.forgetful[:len(g.Parts)], shared: c.shared, versioned: c.versioned}
	g.makeTypedCopies(c)
}

func (c *copies) of(part int) []*replica {
	return []*replica{c.eager[part], c.forgetful[part], c.shared}
}

func (c *copies) apply(part int, e *record.Event) {
	for _, r := range c.of(part) {
		for _, row := range e.Rows {
			r.set(row.Key, held{min(cmp.Or(r.rows[row.Key].oldest, row.TS), row.TS), row.TS, row.Op != record.Delete})
		}
		if e.Kind == record.Clear || e.Kind == record.Reassigned && (r != c.shared || len(c.eager) == 1) {
			for key := range r.rows {
				if e.Keys.Contains(key) == (e.Kind == record.Clear) {
					r.set(key, held{})
				}
			}
		}
	}
}

func (r *replica) set(key string, h held) {
	if r.forgets {
		r.undo = append(r.undo, keyed{key, r.rows[key]})
	}
	r.rows[key] = h
}

// forget returns the forgetful copy to the position that a stream has opened at, if the consumer named one.
func (s *stream) forget(opened *record.Event) {
	if s.place == nil || s.Inherited || !s.holdsCopies(opened) {
		return
	}
	r := s.g.copies.forgetful[s.Part]
	for len(r.undo) > s.place.applied {
		last := r.undo[len(r.undo)-1]
		r.rows[last.key], r.undo = last.held, r.undo[:len(r.undo)-1]
	}
}

// checkCopies compares the copies with the store at a stream's first watermark. The other checks cover the later ones.
func (s *stream) checkCopies(e *record.Event) {
	c := &s.g.copies
	if !s.holdsCopies(e) || s.compared && !c.spoiled {
		return
	}
	s.checkVersionedCopy(e.Watermark)
	for _, r := range c.of(s.Part) {
		var flaws []string
		for _, key := range s.g.truth.keys {
			have, promise := r.rows[key], s.edition.keys[key]
			switch {
			case !s.part.keys[key]:
				if have.exists && r != c.shared {
					flaws = append(flaws, fmt.Sprintf("%q is not the part's, and was not cleared", key))
				}
			case promise.strayed && r != c.shared:
			default:
				if flaw := have.flaw(s.g.truth.at(key, e.Watermark), promise, e.Watermark); flaw != "" {
					flaws = append(flaws, fmt.Sprintf("%q %s", key, flaw))
				}
			}
		}
		if len(flaws) > 0 {
			s.fail(Replica, "at watermark %d, %d keys are wrong in %s: %s", e.Watermark, len(flaws), r.name, flaws[0])
		}
	}
}

// flaw says what is wrong with a key whose true version at a watermark is want. It may be ahead of that.
func (h held) flaw(want version, promise followed, watermark uint64) string {
	exists, owed := want.value != "", promise.owes(want)
	switch {
	case h.last == 0 && exists && owed:
		return "is missing"
	case h.last != 0 && h.last < want.ts && (h.exists || exists):
		return fmt.Sprintf("is as of %d, and changed at %d", h.last, want.ts)
	case h.oldest > watermark && exists && owed:
		return fmt.Sprintf("is known only from %d on", h.oldest)
	}
	return ""
}

// checkSharedCopy applies once every part has reached the last edition.
func (g *generation) checkSharedCopy() {
	i := slices.IndexFunc(g.truth.keys, func(key string) bool {
		_, isFollowed := g.lastEdition().keys[key]
		return !isFollowed && g.copies.shared.rows[key].exists
	})
	if i >= 0 {
		g.result.add(Replica, g.name, "%q is no longer followed, and no part cleared it from their shared copy", g.truth.keys[i])
	}
}
