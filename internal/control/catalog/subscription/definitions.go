package subscription

import (
	"context"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// A debt names keys, and DDLs give tables other keys. A stream that passes a DDL makes up for that itself. So only what takes
// a copy past DDLs by another way must ask what they did: a seek that skips them, and new rules, if the former ones may have passed them.
// journal/debts-follow-tables.md has the reasons.

// DefinitionsPatience ends before the command line gives up.
const DefinitionsPatience = 10 * time.Second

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
	// EachSkipped visits the schema changes of sub's tables above from, and up to to, one commit at a time.
	EachSkipped(ctx context.Context, sub *Subscription, from, to uint64, visit func([]*fairfeedv1.TableChange)) error
	// CheckSkipped fails as a part's stream would, if a DDL above its position and up to ts would stop that.
	CheckSkipped(ctx context.Context, sub *Subscription, part uint32, ts uint64) error
	// Renamed returns the keys whose rows a copy of some time from from to to misplaces, if it matches the tables at ts by their names.
	// With missedList, the copy may also have tables under any name that was free at from.
	Renamed(ctx context.Context, sub *Subscription, from, ts, to uint64, missedList bool) (keys.Set, error)
	// Compare returns how sub's rules differ from former ones, at any time from ts until now.
	Compare(ctx context.Context, sub *Subscription, former Rules, ts uint64) (Difference, error)
}

// ErrNoDefinitions says that this process cannot tell what a change of rules owes.
var ErrNoDefinitions = fail.Unavailable("this process does not read TiDB's definitions")

// Difference has the keys of the tables that new rules treat otherwise than former ones.
type Difference struct {
	// A copy may lack some of Added. It must not have Removed as the stream begins.
	Added, Removed keys.Set
	// It has other columns or rows of Changed, and finds those of Rekeyed under other keys.
	Changed, Rekeyed keys.Set
	// It has rows or values of Narrowed that the new rules withhold.
	Narrowed keys.Set
	// Widened has those of Changed that gain a column.
	Widened keys.Set
}

// OwedByRules returns what the changes of rules after an edition ask of a position at ts: rows, and clears that bring none.
func (s *Subscription) OwedByRules(ctx context.Context, tables Definitions, edition, ts uint64) (rows, removed keys.Set, _ error) {
	_, ofRules := s.Shape.Editions.SplitTables(edition)
	if len(ofRules) > 0 && tables == nil {
		return nil, nil, ErrNoDefinitions
	}
	for _, edit := range ofRules {
		difference, err := tables.Compare(ctx, s, edit.FormerRules, ts)
		if err != nil {
			return nil, nil, err
		}
		rows, removed = rows.Union(difference.Rekeyed), removed.Union(difference.Removed)
		if edit.Brings >= fairfeedv1.Edit_BRINGS_CHANGED && !s.SinkKind().EventsOnly {
			rows = rows.Union(difference.Changed)
		}
		if edit.Brings >= fairfeedv1.Edit_BRINGS_CHANGED && s.SinkKind().RunsDDLs { // No statement could fill that column.
			rows = rows.Union(difference.Widened)
		}
		if edit.Brings == fairfeedv1.Edit_BRINGS_ALL {
			rows = rows.Union(difference.Added)
		}
	}
	return rows, removed, nil
}

// ApplyRules completes what Resume has returned, with the changes of rules that its position has yet to hear of.
func (s *Subscription) ApplyRules(ctx context.Context, tables Definitions, part uint32, start Resumption) (Resumption, error) {
	start, err := s.withoutLaterTables(ctx, tables, start)
	if err == nil && start.Skips && tables != nil {
		err = tables.CheckSkipped(ctx, s, part, start.At.TS)
	}
	if err != nil {
		return start, err
	}
	rows, removed, err := s.OwedByRules(ctx, tables, start.Edition, start.At.TS)
	if len(rows)+len(removed) == 0 {
		return start, err
	}
	start.At = start.At.Owing(rows, s.Shape.Editions.After(start.Edition)[0].Edition)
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
	named := s.Shape.Editions.Advance(position.Position{TS: from.TS}, start.Edition).Unscanned
	start.At.Unscanned = start.At.Unscanned.Intersect(present.Union(named))
	return start, err
}

// RewoundFrom returns the time of the last seek, import or change of parts that may have taken a copy of whole tables back, or 0.
func (s *Subscription) RewoundFrom() uint64 {
	switch {
	case !s.WantsRows() && !s.MayHaveTakenOver():
		return 0
	case s.Generation > 1 || s.ImportTS() != 0:
		return max(s.Division, s.PlacedTS())
	}
	return s.Division
}

// MayHaveTakenOver reports whether s's sink may keep whole tables although it has had no snapshot, as after TiCDC.
func (s *Subscription) MayHaveTakenOver() bool { return s.SinkKind().Mirrors || s.SinkKind().ByAddress }

// MayGoByNames reports whether somebody else's program keeps a whole copy of s's tables. Nothing shows how that reads a list of them.
func (s *Subscription) MayGoByNames() bool {
	return len(s.Tables) > 0 && s.WantsRows() && (!s.IsSink() || s.SinkKind().GetsLists)
}
