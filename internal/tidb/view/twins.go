package view

import (
	"fmt"
	"math"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// A twin looks like a copy, but was there when the rules were set. It is sent, and so are the tables that have its name after it.

func twinKey(names [2]string) string { return fmt.Sprintf("%q.%q", names[0], names[1]) }

// twinUntil returns, if these are a twin's names by ts, when they cease to be. Otherwise it returns 0.
func (l *lineage) twinUntil(names [2]string, ts uint64) uint64 {
	if key := twinKey(names); l.TwinsSince[key] <= ts {
		return l.Twins[key]
	}
	return 0
}

// settle takes the tables that there are as the rules are set, at ts. It returns those that must not be copied.
func (r *Rules) settle(tables []*fairfeedv1.Table, ts uint64) originals {
	t := NewTracer(r, ts)
	t.ts = ts
	for _, table := range tables {
		t.tables[table.Id] = table
		t.originals.put(r.ofLocked(table, ts))
	}
	if t.noteTwins(0); len(t.originals.families) > 0 {
		r.lineage.HighestId = max(r.lineage.HighestId, slices.MaxFunc(tables, byID).Id)
	}
	return t.originals
}

// noteTwins passes over any table that former rules may have held back, or it would seem that they had sent it.
// They count from since, for streams may have passed a table that was held back under such a name.
func (t *Tracer) noteTwins(since uint64) {
	l := t.rules.lineage
	for _, table := range t.tables {
		if l.hasHolds(table, math.MaxUint64) || t.rules.speaksFor(namesOf(table)) || len(t.originals.of(t.rules.ofLocked(table, t.ts))) == 0 {
			continue
		}
		if key := twinKey(namesOf(table)); l.Twins[key] == 0 {
			if l.Twins[key], t.learned = math.MaxUint64, true; since != 0 {
				l.TwinsSince[key] = since
			}
		}
	}
}

// retireTwin withdraws the name of one that turns out to be a shadow table, since the next of that name is one too.
func (t *Tracer) retireTwin(c *fairfeedv1.TableChange, all []*fairfeedv1.TableChange) {
	former, twins := namesOf(c.Before), t.rules.lineage.Twins
	isWithheld := t.rules.excludes(namesOf(c.After)) || !within(t.rules.named(namesOf(c.After)), t.rules.named(former))
	if key := twinKey(former); twins[key] > t.ts && t.ts > max(t.settledTS, t.rules.lineage.TwinsSince[key]) && isWithheld &&
		!slices.ContainsFunc(all, func(other *fairfeedv1.TableChange) bool { return other.After != nil && namesOf(other.After) == former }) {
		twins[key], t.learned = t.ts, true
	}
}

// checkTwin refuses to begin sending, with no word from the rules, what may be a shadow table with another's withheld columns.
func (r *Rules) checkTwin(v view, all originals, former *Rules, wasSent bool) error {
	if r.speaksFor(namesOf(v.table)) {
		return nil
	}
	for _, original := range all.of(v) {
		if original.isHeld() || all.setsApart(v, original) {
			continue
		}
		before := former.of(original.table).leftOut()
		for _, column := range v.exposes(original) {
			if !wasSent || before[strings.ToLower(column.Name)] == "" {
				return v.errorf("it looks like a copy of %q.%q, whose column %q is left out; name it in a rule of its own, "+
					"with --table or --add-table to send it whole, with ! or --remove-table to leave it out, or with --columns",
					original.table.Database, original.table.Name, column.Name)
			}
		}
	}
	return nil
}
