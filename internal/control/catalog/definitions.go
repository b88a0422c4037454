package catalog

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// A debt names keys, and DDLs give tables other keys. A stream that passes a DDL makes up for that itself. So only what takes
// a copy past DDLs by another way must ask what they did: a seek that skips them, and new rules, if the former ones may have passed them.
// journal/debts-follow-tables.md has the reasons.

// definitionsPatience ends before the command line gives up.
const definitionsPatience = 10 * time.Second

// Definitions is the history of TiDB's tables. Its methods fail with OUT_OF_RANGE if that is gone.
type Definitions interface {
	// TableKeys returns where DDLs and imports may change the keys of set, if anywhere.
	TableKeys(ctx context.Context, set keys.Set) keys.Set
	// Narrow returns sub with only the keys that its tables are known to have now.
	Narrow(sub *Subscription) *Subscription
	// Picked returns the keys of the tables that rules pick at any time from from to to.
	Picked(ctx context.Context, rules []string, from, to uint64) (keys.Set, error)
	// Skipped returns the keys that a stream of sub would clear or scan for the DDLs and imports above from, and up to to.
	Skipped(ctx context.Context, sub *Subscription, from, to uint64) (keys.Set, error)
	// Renamed returns the keys whose rows a copy of some time from from to to misplaces, if it matches the tables at ts by their names.
	// With missedList, the copy may also have tables under any name that was free at from.
	Renamed(ctx context.Context, sub *Subscription, from, ts, to uint64, missedList bool) (keys.Set, error)
	// Compare returns how sub's rules differ from former ones, at any time from ts until now.
	Compare(ctx context.Context, sub *Subscription, former Rules, ts uint64) (Difference, error)
}

// ErrNoDefinitions says that this process cannot tell what a change of rules owes.
var ErrNoDefinitions = unavailable("this process does not read TiDB's definitions")

// definitions returns nil in a process that reads none.
func (c *Catalog) definitions() Definitions {
	if c.config.Definitions == nil {
		return nil
	}
	return c.config.Definitions()
}

// Difference has the keys of the tables that new rules treat otherwise than former ones.
type Difference struct {
	// A copy may lack some of Added. It must not have Removed as the stream begins.
	Added, Removed keys.Set
	// It has other columns or rows of Changed, and finds those of Rekeyed under other keys.
	Changed, Rekeyed keys.Set
}

// owedByRules returns what the changes of rules after an edition ask of a position at ts: rows, and clears that bring none.
func (s *Subscription) owedByRules(ctx context.Context, tables Definitions, edition, ts uint64) (rows, removed keys.Set, _ error) {
	_, ofRules := s.shape.editions.splitTables(edition)
	if len(ofRules) > 0 && tables == nil {
		return nil, nil, ErrNoDefinitions
	}
	for _, edit := range ofRules {
		difference, err := tables.Compare(ctx, s, edit.formerRules, ts)
		if err != nil {
			return nil, nil, err
		}
		rows, removed = rows.Union(difference.Rekeyed), removed.Union(difference.Removed)
		if edit.brings >= fairfeedv1.Edit_BRINGS_CHANGED && !s.SinkKind().EventsOnly {
			rows = rows.Union(difference.Changed)
		}
		if edit.brings == fairfeedv1.Edit_BRINGS_ALL {
			rows = rows.Union(difference.Added)
		}
	}
	return rows, removed, nil
}

// ApplyRules completes what Resume has returned, with the changes of rules that its position has yet to hear of.
func (s *Subscription) ApplyRules(ctx context.Context, tables Definitions, part uint32, start Resumption) (Resumption, error) {
	start, err := s.withoutLaterTables(ctx, tables, start)
	if err != nil {
		return start, err
	}
	rows, removed, err := s.owedByRules(ctx, tables, start.Edition, start.At.TS)
	if len(rows)+len(removed) == 0 {
		return start, err
	}
	start.At = start.At.Owing(rows, s.shape.editions.after(start.Edition)[0].edition)
	start.Clear = s.Parts[part].Territory.Intersect(start.Clear.Bounds().Union(rows).Union(removed))
	return start, nil
}

// withoutLaterTables is for readers of events. A snapshot begins by owing every key, and a stream keeps the owed keys of tables
// that are yet to come, since an edit may have named them. Rows that a DDL moves there would then come a second time.
func (s *Subscription) withoutLaterTables(ctx context.Context, tables Definitions, start Resumption) (Resumption, error) {
	from := start.From
	if !s.SinkKind().EventsOnly || len(from.Unscanned) == 0 || start.Edition > from.TS || s.Edition <= from.TS || tables == nil {
		return start, nil
	}
	present, err := tables.Picked(ctx, s.Tables, from.TS, from.TS)
	named := s.shape.editions.advance(position.Position{TS: from.TS}, start.Edition).Unscanned
	start.At.Unscanned = start.At.Unscanned.Intersect(present.Union(named))
	return start, err
}

// RewoundFrom returns the time of the last seek, import or change of parts that may have taken a copy of whole tables back, or 0.
func (s *Subscription) RewoundFrom() uint64 {
	switch {
	case !s.WantsRows() && !s.mayHaveTakenOver():
		return 0
	case s.Generation > 1 || s.ImportTS() != 0:
		return max(s.Division, s.placedTS())
	}
	return s.Division
}

// mayHaveTakenOver reports whether s's sink may keep whole tables although it has had no snapshot, as after TiCDC.
func (s *Subscription) mayHaveTakenOver() bool { return s.SinkKind().Mirrors || s.SinkKind().ByAddress }

// mayGoByNames reports whether somebody else's program keeps a whole copy of s's tables. Nothing shows how that reads a list of them.
func (s *Subscription) mayGoByNames() bool {
	return len(s.Tables) > 0 && s.WantsRows() && (!s.IsSink() || s.SinkKind().GetsLists)
}

// mayHaveMissedList reports whether a copy may have tables that an earlier seek's list lacked. That seek has left their ids owed.
func (e Standing) mayHaveMissedList() bool {
	return slices.ContainsFunc(e.Progress, func(p PartProgress) bool { return !p.Acknowledged() && len(p.Owed) > 0 })
}

// owedByDefinitions returns the rows that a seek's generation owes, although e's positions do not say so yet.
func (s seek) owedByDefinitions(ctx context.Context, e Standing, env Env) (keys.Set, error) {
	tables := env.Definitions
	ts, from, edition := s.ts, e.Progress.Slowest().TS, e.Progress.oldestEdition()
	byNames := e.mayGoByNames() && s.move == nil
	_, ofRules := e.shape.editions.splitTables(edition)
	e.Subscription = e.WithList(s.list)
	if tables == nil || ts <= from && len(ofRules) == 0 && !byNames {
		return nil, nil
	}
	if e.SinkKind().EventsOnly && len(ofRules) == 0 && len(e.allOwedRows()) == 0 { // It has no copy that DDLs could leave wrong.
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, definitionsPatience)
	defer cancel()
	tableKeys := tables.TableKeys(ctx, e.Ranges)
	if len(tableKeys) == 0 {
		return nil, nil
	}
	var owed keys.Set
	var err error
	isGone := min(from, ts) < env.Safepoint || e.Lost
	if !isGone {
		owed, err = owedBetween(ctx, tables, e.Subscription, edition, from, ts)
	}
	if !isGone && err == nil && byNames {
		var renamed keys.Set // The copy may be anywhere beyond its position.
		renamed, err = tables.Renamed(ctx, e.Subscription, min(from, ts), ts, env.Now, e.mayHaveMissedList())
		owed = owed.Union(renamed.Subtract(e.ChangesOnlyKeys()))
	}
	if isGone || status.Code(err) == codes.OutOfRange {
		unasked := tableKeys.Intersect(e.ChangesOnlyKeys())
		if len(unasked) == 0 || e.mayHaveTakenOver() {
			return tableKeys, nil
		}
		// New rules have asked for rows all the same, and the definitions from ts on show whose.
		owed, err = owedBetween(ctx, tables, e.Subscription, edition, ts, ts)
		owed = owed.Union(tableKeys.Subtract(unasked))
	}
	if err == nil || status.Code(err) == codes.OutOfRange {
		return owed, err
	}
	return nil, unavailable("cannot tell yet which schema changes subscription %q would pass: %s; try again, or seek with a snapshot",
		e.Name, status.Convert(err).Message())
}

// owedBetween is owedByDefinitions for a position of some edition whose history the store has.
func owedBetween(ctx context.Context, tables Definitions, sub *Subscription, edition, from, to uint64) (keys.Set, error) {
	rows, _, err := sub.owedByRules(ctx, tables, edition, from)
	if err != nil || to <= from {
		return rows, err
	}
	skipped, err := tables.Skipped(ctx, sub, from, to)
	return rows.Union(skipped), err
}

// ApplyRules completes what Resume has returned, by TiDB's definitions.
func (c *Catalog) ApplyRules(ctx context.Context, sub *Subscription, part uint32, start Resumption) (Resumption, error) {
	return sub.ApplyRules(ctx, c.definitions(), part, start)
}
