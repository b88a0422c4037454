package view

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/condition"
)

const (
	tableAllowed  = catalogv1.Verdict_TABLE_UNSPECIFIED
	tableWithheld = catalogv1.Verdict_TABLE_WITHHELD
	tableUnseen   = catalogv1.Verdict_TABLE_UNSEEN
)

// verdict is a decoded Verdict: what is sent of a table for some of the past. It names no rule, so no later rule can widen it.
type verdict struct {
	since, until uint64
	table        catalogv1.Verdict_Table
	// hides and lacks are sorted.
	hides, lacks []string
	tests        []*rule
	hiddenIDs    []int64
}

// verdict returns what v sends. A shadow table's values may only enter its original.
func (v view) verdict() verdict {
	switch {
	case v.past != nil:
		return *v.past
	case !v.allowed || v.ruledAs() != v.name:
		return verdict{table: tableWithheld}
	}
	return verdict{hides: slices.Sorted(maps.Keys(v.leftOut())), tests: only(v.rules, (*rule).picksRows)}
}

func (p *verdict) sameAs(other *verdict) bool {
	return p.table == other.table && slices.Equal(p.hides, other.hides) && slices.Equal(p.lacks, other.lacks) &&
		slices.Equal(p.hiddenIDs, other.hiddenIDs) && hasTests(p.tests, other.tests) && hasTests(other.tests, p.tests)
}

func hasTests(all, some []*rule) bool {
	return !slices.ContainsFunc(some, func(a *rule) bool {
		return !slices.ContainsFunc(all, func(b *rule) bool {
			return a.body == b.body && maps.EqualFunc(a.columns, b.columns, func(x, y *fairfeedv1.Column) bool { return proto.Equal(x, y) })
		})
	})
}

// addVerdict keeps a table's in order of time, and joins those that meet and are the same.
func (l *list) addVerdict(id int64, p verdict) {
	all := slices.Clone(l.verdicts[id])
	i, _ := slices.BinarySearchFunc(all, p.since, func(other *verdict, ts uint64) int { return cmp.Compare(other.since, ts) })
	if i < len(all) && all[i].since == p.until && all[i].sameAs(&p) {
		p.until = all[i].until
		all = slices.Delete(all, i, i+1)
	}
	if i > 0 && all[i-1].until == p.since && all[i-1].sameAs(&p) {
		i--
		p.since = all[i].since
		all = slices.Delete(all, i, i+1)
	}
	l.verdicts[id] = slices.Insert(all, i, &p)
}

// copyPast adds what another list says of the times from since, and until until.
func (l *list) copyPast(other *list, since, until uint64) {
	for id, all := range other.verdicts {
		for _, p := range all {
			clipped := *p
			if clipped.since, clipped.until = max(p.since, since), min(p.until, until); clipped.since < clipped.until {
				l.addVerdict(id, clipped)
			}
		}
	}
	for id, all := range other.past {
		for _, entry := range all {
			entry = proto.CloneOf(entry)
			if entry.SinceTs, entry.UntilTs = max(entry.SinceTs, since), min(entry.UntilTs, until); entry.SinceTs < entry.UntilTs {
				l.past[id] = append(l.past[id], entry)
			}
		}
	}
}

// encodeVerdicts stores one for all the tables that share it.
func (l *list) encodeVerdicts(stored *catalogv1.AllowList) {
	texts, shared, lastID := make(map[string]uint32), make(map[string]*catalogv1.Verdict), make(map[*catalogv1.Verdict]int64)
	for _, id := range slices.Sorted(maps.Keys(l.verdicts)) {
		for _, p := range l.verdicts[id] {
			one := &catalogv1.Verdict{SinceTs: p.since, UntilTs: p.until, Table: p.table, Hides: p.hides, Lacks: p.lacks, HiddenIds: p.hiddenIDs}
			for _, test := range p.tests {
				if _, isKnown := texts[test.body]; !isKnown {
					texts[test.body], stored.Conditions = uint32(len(stored.Conditions)), append(stored.Conditions, test.body)
				}
				one.Conditions = append(one.Conditions, &catalogv1.PastCondition{Text: texts[test.body], Columns: test.columns})
			}
			key, _ := proto.MarshalOptions{Deterministic: true}.Marshal(one) // compress meets any error again.
			if shared[string(key)] == nil {
				shared[string(key)], stored.Verdicts = one, append(stored.Verdicts, one)
			}
			one = shared[string(key)]
			one.IdSteps, lastID[one] = append(one.IdSteps, id-lastID[one]), id
		}
	}
}

func (l *list) decodeVerdicts(stored *catalogv1.AllowList) (err error) {
	conditions := make([]*condition.Condition, len(stored.Conditions))
	for i, text := range stored.Conditions {
		if conditions[i], err = condition.Parse(text); err != nil {
			return fmt.Errorf("its list of tables is damaged: %w", err)
		}
	}
	for _, one := range stored.Verdicts {
		p := &verdict{since: one.SinceTs, until: one.UntilTs, table: one.Table, hides: one.Hides, lacks: one.Lacks, hiddenIDs: one.HiddenIds}
		for _, test := range one.Conditions {
			if int(test.Text) >= len(conditions) {
				return errors.New("its list of tables is damaged: it lacks a condition")
			}
			text := stored.Conditions[test.Text]
			p.tests = append(p.tests, &rule{text: text, body: text, where: conditions[test.Text], columns: test.Columns})
		}
		var id int64
		for _, step := range one.IdSteps {
			id += step
			l.verdicts[id] = append(l.verdicts[id], p)
		}
	}
	for _, all := range l.verdicts {
		slices.SortFunc(all, func(a, b *verdict) int { return cmp.Compare(a.since, b.since) })
	}
	return nil
}

// Turns returns the ids of the tables of which something else may be sent from some time on, for the times above after and up to upTo.
// That needs no DDL, since a command's widening counts from the command. A stream must take each as a change of that table into itself.
func (r *Rules) Turns(after, upTo uint64) map[uint64][]int64 {
	if after >= r.list.ts {
		return nil
	}
	turns := make(map[uint64][]int64)
	ids := slices.AppendSeq(slices.Collect(maps.Keys(r.list.verdicts)), maps.Keys(r.list.past))
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		for _, ts := range r.list.bounds(id) {
			if ts > after && ts <= upTo {
				turns[ts] = append(turns[ts], id)
			}
		}
	}
	return turns
}

// bounds returns in order the times at which something begins or ends to hold for a table's past.
func (l *list) bounds(id int64) (times []uint64) {
	for _, p := range l.verdicts[id] {
		times = append(times, p.since, p.until)
	}
	for _, entry := range l.past[id] {
		times = append(times, entry.SinceTs, entry.UntilTs)
	}
	slices.Sort(times)
	return slices.Compact(times)
}

// RewoundFrom returns the rules for a copy that was taken back at ts. No change of rules from before then still owes it rows, so its streams scan those.
func (r *Rules) RewoundFrom(ts uint64) *Rules {
	rewound := *r
	rewound.rewoundTS = ts
	return &rewound
}
