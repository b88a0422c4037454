package view

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"maps"
	"math"
	"slices"
	"strings"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// Catalog format 3 had a lineage in place of a list. This file only reads one as that release did, so that Extend can migrate it.

func (l *list) decodeLineage(encoded []byte) error {
	l.lineage = new(catalogv1.Lineage)
	err := decompress(encoded, l.lineage)
	l.ts = max(l.lineage.RulesTs, l.lineage.BegunTs) // It may have traced later DDLs that no stream has passed.
	for key, hasMatched := range l.lineage.Awaited {
		if !hasMatched {
			l.awaited[key] = true
		}
	}
	return err
}

// RulesTS returns when rules that have a lineage were set.
func (r *Rules) RulesTS() uint64 { return r.list.lineage.GetRulesTs() }

// TracedTS returns how far a lineage has followed the DDLs. No stream need have passed them all.
func (r *Rules) TracedTS() uint64 { return r.list.lineage.GetTracedTs() }

// migrate returns rules with a list that sends what the lineage did along a trail.
func (r *Rules) migrate(trail Trail) *Rules {
	s := r.followLineage(trail)
	for _, v := range s.last {
		v.entry = s.keepSent(s.Former.under(v.table, v.entry))
	}
	return s.finishMigration(slices.Collect(maps.Keys(r.list.awaited)))
}

func (r *Rules) followLineage(trail Trail) *resolver {
	end := trail[len(trail)-1]().TS
	r = r.settledUpTo(end)
	s := &resolver{Command: Command{Former: r, CheckedTS: end}, rules: r}
	s.follow(trail)
	return s
}

func (s *resolver) finishMigration(awaited []string) *Rules {
	l := s.makeList(awaited)
	l.commandTS, l.trustedTS, l.origin = l.since, math.MaxUint64, catalogv1.AllowList_ORIGIN_UNRECORDED
	s.rules.spec.Lineage = nil
	return s.rules
}

// MigrateUnseen returns rules with a list, for a lineage that has not seen the DDLs before the first step of a trail, since those are gone.
// It takes only the tables that the lineage shows to be as they were.
func (r *Rules) MigrateUnseen(listing Step) *Rules {
	lineage, known := r.list.lineage, make(map[int64]bool)
	names := make(map[tableName]bool)
	for id, last := range lineage.Tables {
		known[id], names[joinName(last.Outline.GetDatabase(), last.Outline.GetName())] = true, true
		for _, step := range last.PartitionSteps {
			id += step
			known[id] = true
		}
	}
	s := r.followLineage(TrailOf(listing))
	for id, v := range s.present {
		was, last := r.under(v.table, v.entry), lineage.Tables[id]
		isSame := last.GetOutline() != nil && nameOf(last.Outline) == was.name && slices.Equal(last.PartitionSteps, was.record().PartitionSteps) &&
			last.Shape == strings.Join(append(columnNames(v.table), ""), "\x00")
		isOther := last == nil && !names[was.name] && !slices.ContainsFunc(schema.PhysicalIDs(v.table), func(id int64) bool {
			return known[id] || r.withholds && id > lineage.HighestId
		})
		if v.entry = s.keepSent(was); was.sent && !isSame && !isOther {
			v.entry.Waits = "the store no longer has the DDLs that show where its rows are from"
		}
	}
	return s.finishMigration(nil)
}

func isHold(alias *catalogv1.Alias) bool { return len(alias.CopyOf) > 0 }

func hasBy(alias *catalogv1.Alias, ts uint64) bool { return max(alias.SinceTs, alias.CarriedTs) <= ts }

// releasedEntryOf returns an entry that sends no more of a table than the lineage did.
func (r *Rules) releasedEntryOf(table *fairfeedv1.Table) *catalogv1.ListedTable {
	name, record := nameOf(table), r.list.lineage.Tables[table.Id]
	entry, ts := &catalogv1.ListedTable{Listed: r.tables().Matches(splitName(name))}, max(r.ts, r.list.lineage.RulesTs)
	for _, alias := range record.GetAliases() {
		other := joinName(alias.Database, alias.Name)
		if !hasBy(alias, ts) || alias.Reused || alias.ColumnId != 0 {
			continue
		}
		hashes, inherited := slices.Clone(alias.ReplacedBy), r.named(other)
		for _, guess := range record.Aliases {
			if guess.Unsure && alias.Unsure {
				hashes = append(hashes, guess.ReplacedBy...)
			}
		}
		for _, replacer := range only(r.all, func(r *rule) bool { return len(hashes) > 0 && slices.Contains(hashes, r.hash()) }) {
			inherited = only(inherited, func(r *rule) bool { return r.picksColumns() != replacer.picksColumns() })
		}
		addsRules := !within(inherited, r.named(name))
		if isHold(alias) && (r.excludes(other) || addsRules) && !r.hasEnded(table, alias) {
			if entry.Listed = false; !isToolsTable(name) || r.permits(name) {
				entry.Waits = "it may have withheld data of " + strings.Join(alias.CopyOf, ".")
			}
		}
		if !addsRules || isHold(alias) && !r.hasSucceeded(table, alias) {
			continue
		}
		if slices.ContainsFunc(inherited, (*rule).picksColumns) && !slices.Contains(entry.ColumnsOf, other) {
			entry.ColumnsOf = append(entry.ColumnsOf, other)
		}
		if slices.ContainsFunc(inherited, (*rule).picksRows) && !slices.Contains(entry.WhereOf, other) {
			entry.WhereOf = append(entry.WhereOf, other)
		}
	}
	v := r.under(table, entry)
	for _, column := range table.Columns {
		var reusedTS uint64 // The aliases from before then are of a column that a flashback undid.
		for _, alias := range record.GetAliases() {
			if alias.Reused && alias.ColumnId == column.Id && alias.SinceTs <= r.ts && strings.EqualFold(alias.Name, column.Name) {
				reusedTS = alias.SinceTs
			}
		}
		for _, alias := range record.GetAliases() {
			if alias.ColumnId == column.Id && hasBy(alias, ts) && !alias.Reused && alias.SinceTs >= reusedTS && !v.lists(column.Name) {
				addAlias(entry, column.Name, alias.Name)
			}
		}
	}
	return entry
}

func (r *rule) hash() uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(r.text))
	return hash.Sum64()
}

func (r *Rules) speaksFor(name tableName) bool {
	return r.tables().Spells(splitName(name)) || len(r.plain[name]) > 0 || slices.ContainsFunc(r.named(name), (*rule).takesAllRows)
}

// hasEnded reports whether a hold no longer counts.
func (r *Rules) hasEnded(table *fairfeedv1.Table, hold *catalogv1.Alias) bool {
	lineage, name := r.list.lineage, nameOf(table)
	record, sentNames := lineage.Tables[table.Id], []tableName{name}
	// If it is still held as it gives up its name, later rules and twins mean another table of that name.
	if i := slices.IndexFunc(record.Renames, func(rename *catalogv1.Rename) bool { return rename.Ts > r.ts }); i >= 0 {
		next := record.Renames[i]
		comesBetween := func(a *catalogv1.Alias) bool { return a.Exchanged && !hasBy(a, r.ts) && hasBy(a, next.Ts-1) }
		if next.Held && !next.Excluded && name == joinName(next.Database, next.Name) && !slices.ContainsFunc(record.Aliases, comesBetween) {
			return lineage.RulesTs < next.Ts && r.speaksFor(name)
		}
	}
	for _, rename := range record.Renames {
		switch {
		case rename.Ts <= hold.SinceTs || max(rename.Ts, rename.CarriedTs) > r.ts:
		case rename.Held:
			sentNames = sentNames[:1]
		default:
			sentNames = append(sentNames, joinName(rename.Database, rename.Name))
		}
	}
	var excludedTS uint64 // when it first had the excluded name
	for _, a := range record.Aliases {
		if a.ColumnId == 0 && !isHold(a) && hasBy(a, r.ts) && a.Database == hold.Database && a.Name == hold.Name && r.excludes(joinName(a.Database, a.Name)) {
			excludedTS = cmp.Or(excludedTS, a.SinceTs)
		}
	}
	return slices.ContainsFunc(sentNames, func(name tableName) bool {
		database, table := splitName(name)
		twin := fmt.Sprintf("%q.%q", database, table)
		isTwin := excludedTS == 0 && lineage.TwinsSince[twin] <= r.ts && hold.SinceTs < lineage.Twins[twin]
		isOfName := func(a *catalogv1.Alias) bool {
			return a.SinceTs > excludedTS && hasBy(a, r.ts) && slices.Equal(a.CopyOf, []string{database, table})
		}
		return !r.excludes(name) && (r.speaksFor(name) || !hold.Exchanged && (isTwin || slices.ContainsFunc(record.Aliases, isOfName)))
	})
}

// hasSucceeded reports whether a table has taken the place of a hold's original.
func (r *Rules) hasSucceeded(table *fairfeedv1.Table, hold *catalogv1.Alias) bool {
	original := strings.Join(hold.CopyOf, "\x00")
	hadName := func(a *catalogv1.Alias) bool {
		return a.ColumnId == 0 && !isHold(a) && hasBy(a, r.ts) && joinName(a.Database, a.Name) == original
	}
	return hasBy(hold, r.ts) && !r.excludes(original) &&
		(nameOf(table) == original || slices.ContainsFunc(r.list.lineage.Tables[table.Id].Aliases, hadName))
}
