package catalog

import (
	"math"
	"net/url"
	"slices"
	"strings"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
)

// A change of rules concerns other keys at each position, and only TiDB's definitions say which. So its edit clears all keys and
// scans none. A seek or a change of parts that must carry it over then scans them all, and a stream narrows it as it opens.

// reshapeTables is reshape for a change of rules.
func (change Change) reshapeTables(sub *Subscription) (*shape, edit, error) {
	rules := filter.Append(sub.Tables, change.AddTables)
	switch _, err := filter.Parse(rules); {
	case len(sub.Tables) == 0:
		return nil, edit{}, invalid("subscription %q follows keys, and cannot follow tables too", sub.Name)
	case err != nil:
		return nil, edit{}, invalid("%v", err)
	case slices.Equal(rules, sub.Tables):
		return nil, edit{}, nil
	}
	edit := edit{edition: math.MaxUint64, clear: sub.Ranges, formerTables: sub.Tables}
	if !sub.WantsRows() {
		edit.clear = nil
	}
	next := newShape(sub.Ranges, sub.shape.division, sub.Census)
	next.editions = sub.shape.editions.with(edit)
	return next, edit, nil
}

// hasRemovedTables reports whether the changes from the rules created to those present have appended any that leaves tables out.
func hasRemovedTables(created, present []string) bool {
	for _, rule := range created {
		if len(present) > 0 && present[0] == rule {
			present = present[1:]
		}
	}
	return slices.ContainsFunc(present, func(rule string) bool { return strings.HasPrefix(rule, "!") })
}

// splitTables returns e without its changes of rules, and the rules that those after edition replaced.
func (e editions) splitTables(edition uint64) (ofKeys editions, former [][]string) {
	for _, edit := range e.edits {
		if len(edit.formerTables) == 0 {
			ofKeys.edits = append(ofKeys.edits, edit)
		} else if edit.edition > edition {
			former = append(former, edit.formerTables)
		}
	}
	return ofKeys, former
}

// ChangeTables takes the keys that the present rules have added to any of FormerTables, and those that they have removed.
func (r *Resumption) ChangeTables(sub *Subscription, part uint32, added, removed keys.Set) {
	if !sub.WantsRows() {
		added = nil
	}
	r.At = r.At.Owing(added)
	r.Clear = sub.Parts[part].Territory.Intersect(r.Clear.Bounds().Union(added).Union(removed))
}

// FindsRowsByAddress reports whether s fills a copy that knows no ids and no renames, as that of a topic's reader.
func (s *Subscription) FindsRowsByAddress() bool {
	scheme, rest, _ := strings.Cut(strings.ToLower(s.head.Spec.Sink), ":")
	_, query, _ := strings.Cut(rest, "?")
	params, _ := url.ParseQuery(query)
	return scheme == "kafka" && params.Get("readers") != "events"
}
