package view

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// Rules go with the rows that EXCHANGE PARTITION moves. But a staging table may have been emptied unseen, so what it
// passes on is a guess. That may narrow a table that is yet to be sent, and stops the stream at one that is being sent.

// exchange takes a table that has got rows of owner. former is its last version, or nil if that was not followed.
// A whole table that becomes a partition is swapped in, as by a rename, unless it was a withheld partition itself.
func (t *Tracer) exchange(owner view, table, former *fairfeedv1.Table) {
	var was view
	if former != nil {
		was = t.before(former)
	}
	wasSent, fromOutside := former != nil && !was.isHeld(), t.tables[owner.table.Id] == nil
	give := func(alias *catalogv1.Alias, copyOf []string) {
		got := &catalogv1.Alias{Database: alias.Database, Name: alias.Name, SinceTs: t.ts, CopyOf: copyOf, ReplacedBy: alias.ReplacedBy, Exchanged: true}
		got.Unsure = wasSent && (fromOutside || alias.Exchanged) && !was.isSureOf(got)
		t.add(table, got)
	}
	own := t.rules.named(namesOf(table))
	for _, alias := range append(owner.aliases, t.aliasOf(owner.table)) {
		if !within(t.rules.named(namesIn(alias)), own) {
			give(alias, nil)
		}
	}
	t.carryColumns(owner.table, table, noneConverted)
	for _, hold := range owner.holds {
		if owner.table.Partitioning != nil || hold.Exchanged {
			give(hold, hold.CopyOf)
		}
	}
}

// findExchanges takes the tables that there are after DDLs that no trail has had. Exchanged rows keep their physical id.
func (t *Tracer) findExchanges(created []*fairfeedv1.TableChange) {
	l, owners := t.rules.lineage, make(map[int64]*catalogv1.TableLineage)
	ids := slices.SortedFunc(maps.Keys(l.Tables), l.byAge)
	for _, gone := range []bool{true, false} { // The latest to have had an id is its owner. One that is gone may only be outside the rules.
		for _, id := range ids {
			if last := l.Tables[id]; last.Gone == gone && last.Outline != nil {
				owners[id] = last
				for _, step := range last.PartitionSteps {
					id += step
					owners[id] = last
				}
			}
		}
	}
	for _, c := range created {
		for _, id := range schema.PhysicalIDs(c.After) {
			last := owners[id]
			if last == nil || last.Outline.Id == c.After.Id {
				continue
			}
			owner, former := proto.CloneOf(last.Outline), c.After
			if len(last.PartitionSteps) > 0 {
				owner.Partitioning = new(fairfeedv1.Partitioning)
			}
			if !last.Gone && (owner.Partitioning == nil || c.After.Partitioning == nil) { // One exchange does that, with no third table.
				former = nil
			}
			t.exchange(t.before(owner), c.After, former)
		}
	}
}

func partitionSteps(table *fairfeedv1.Table) (steps []int64) {
	previous := table.Id
	for _, partition := range table.GetPartitioning().GetPartitions() {
		steps, previous = append(steps, partition.Id-previous), partition.Id
	}
	return steps
}

// doubtSuccessor takes a table that comes from outside the rules, in the place of one that was being sent.
func (t *Tracer) doubtSuccessor(table *fairfeedv1.Table, was view) {
	v := t.before(table)
	for _, alias := range slices.Concat(v.aliases, v.holds) {
		if alias.Exchanged && !was.isSureOf(alias) {
			t.add(table, &catalogv1.Alias{Database: alias.Database, Name: alias.Name, SinceTs: t.ts, CopyOf: alias.CopyOf, Exchanged: true, Unsure: true})
		}
	}
}

// replacers returns the hashes of the rules that take the place of an alias's. One that has settled a guess settles all of its table's.
func (l *lineage) replacers(table *fairfeedv1.Table, alias *catalogv1.Alias) (hashes []uint64) {
	if !alias.Unsure {
		return alias.ReplacedBy
	}
	for _, guess := range l.Tables[table.Id].GetAliases() {
		if guess.Unsure {
			hashes = append(hashes, guess.ReplacedBy...)
		}
	}
	return hashes
}

// isSureOf reports whether v is under the rules of that alias already.
func (v view) isSureOf(alias *catalogv1.Alias) bool {
	return !isHold(alias) && slices.ContainsFunc(v.aliases, func(own *catalogv1.Alias) bool { return !own.Unsure && namesIn(own) == namesIn(alias) })
}

// checkSure fails if a guess would withhold more of a table than its own rules do.
func (r *Rules) checkSure(v view) error {
	addsTo := func(inherited *rule) bool {
		return inherited.body != "*" && !inherited.takesAllRows() && !slices.ContainsFunc(v.groups[0], func(own *rule) bool {
			return own.body == inherited.body && (own.where == nil) == (inherited.where == nil)
		})
	}
	guesses := slices.Clone(v.holds)
	for i, alias := range v.aliases {
		if slices.ContainsFunc(v.groups[i+1], addsTo) {
			guesses = append(guesses, alias)
		}
	}
	i := slices.IndexFunc(guesses, (*catalogv1.Alias).GetUnsure)
	if i < 0 || r.excludes(namesOf(v.table)) {
		return nil
	}
	return v.errorf("it may have got withheld rows of %q.%q, by an exchange through another table; with `subscription change`, add a new list and a new condition "+
		"that name it to the other rules, such as --columns '%[3]s: *' --where '%[3]s: TRUE' to send it whole", guesses[i].Database, guesses[i].Name, v.table.Database+"."+v.table.Name)
}
