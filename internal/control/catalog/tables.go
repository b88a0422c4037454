package catalog

import (
	"math"
	"net/url"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

// Rules pick a subscription's tables, and their columns and rows.
type Rules struct {
	Tables, Columns, Where []string
	// KeysOnly keeps just the primary keys. It never changes, so former rules lack it.
	KeysOnly bool
}

// RulesOf returns a spec's.
func RulesOf(spec *fairfeedv1.SubscriptionSpec) Rules {
	return Rules{spec.GetTables(), spec.GetColumns(), spec.GetWhere(), spec.GetKeysOnly() && len(spec.Tables) > 0}
}

// Rules returns the present ones.
func (s *Subscription) Rules() Rules { return RulesOf(s.head.GetSpec()) }

// Narrow reports whether they may leave out some of a table.
func (r Rules) Narrow() bool { return len(r.Columns)+len(r.Where) > 0 || r.KeysOnly }

func (r Rules) equal(other Rules) bool {
	return slices.Equal(r.Tables, other.Tables) && slices.Equal(r.Columns, other.Columns) && slices.Equal(r.Where, other.Where)
}

// View parses those for columns and rows.
func (r Rules) View() (*view.Rules, error) {
	parsed, err := view.Parse(r.Columns, r.Where, r.KeysOnly)
	switch {
	case r.Narrow() && len(r.Tables) == 0:
		return nil, invalid("columns and where need a subscription to tables")
	case err != nil:
		return nil, invalid("%v", err)
	}
	return parsed, nil
}

// OfRules reports whether it changes the rules, and so nothing else.
func (change Change) OfRules() bool {
	return len(change.AddTables) > 0 || change.Columns != nil || change.Where != nil
}

// RulesFor returns those that sub has after the change.
func (change Change) RulesFor(sub *Subscription) Rules {
	rules := sub.Rules()
	if rules.Tables = filter.Append(rules.Tables, change.AddTables); change.Columns != nil {
		rules.Columns = change.Columns.Rules
	}
	if change.Where != nil {
		rules.Where = change.Where.Rules
	}
	return rules
}

// A change of rules concerns other keys at each position, and only TiDB's definitions say which. So its edit clears all keys and
// scans none. A seek or a change of parts that must carry it over then scans them all, and a stream narrows it as it opens.

// reshapeTables is reshape for a change of rules.
func (change Change) reshapeTables(sub *Subscription) (*shape, edit, error) {
	rules := change.RulesFor(sub)
	if _, err := rules.View(); err != nil {
		return nil, edit{}, err
	}
	switch _, err := filter.Parse(rules.Tables); {
	case len(sub.Tables) == 0:
		return nil, edit{}, invalid("subscription %q follows keys, and cannot follow tables too", sub.Name)
	case err != nil:
		return nil, edit{}, invalid("%v", err)
	case rules.equal(sub.Rules()):
		return nil, edit{}, nil
	}
	edit := edit{edition: math.MaxUint64, clear: sub.Ranges, formerRules: sub.Rules()}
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
func (e editions) splitTables(edition uint64) (ofKeys editions, former []Rules) {
	for _, edit := range e.edits {
		if len(edit.formerRules.Tables) == 0 {
			ofKeys.edits = append(ofKeys.edits, edit)
		} else if edit.edition > edition {
			former = append(former, edit.formerRules)
		}
	}
	return ofKeys, former
}

// ChangeTables takes the keys that the present rules have added to any of FormerTables, and those that they have removed.
func (r *Resumption) ChangeTables(sub *Subscription, part uint32, added, removed keys.Set) {
	if !sub.WantsRows() {
		added = nil
	}
	var firstUnheard uint64
	for _, edit := range sub.shape.editions.after(r.Edition) {
		firstUnheard = earlier(firstUnheard, edit.edition)
	}
	r.At = r.At.Owing(added, firstUnheard)
	r.Clear = sub.Parts[part].Territory.Intersect(r.Clear.Bounds().Union(added).Union(removed))
}

// leadersStart returns the timestamp at which part 0 resumes. Where a sink's parts share each table, it defines the tables for all,
// and must not be past a DDL before which another has rows to write. They have passed only the former rules' DDLs together,
// so under new rules it goes back to the slowest. See journal/tables-to-sinks.md.
func (s *Subscription) leadersStart(acked PartProgress, slowestTS uint64) uint64 {
	uri := s.head.Spec.Sink
	switch _, former := s.shape.editions.splitTables(acked.edition); {
	case len(former) == 0 || uri == "" || KeepsPositions(uri):
		return acked.TS
	case slowestTS == s.StartTS: // That part may owe rows as of then.
		return slowestTS
	}
	// A DDL just above the slowest may have been made, and others may have gone on. It must not be repeated.
	return min(acked.TS, slowestTS+1)
}

// FindsRowsByAddress reports whether s fills a copy that knows no ids and no renames, as that of a topic's reader.
func (s *Subscription) FindsRowsByAddress() bool {
	scheme, rest, _ := strings.Cut(strings.ToLower(s.head.Spec.Sink), ":")
	_, query, _ := strings.Cut(rest, "?")
	params, _ := url.ParseQuery(query)
	return scheme == "kafka" && params.Get("readers") != "events"
}
