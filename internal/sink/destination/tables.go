package destination

import (
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// TableWriter is what Open returns for a subscription to tables. It may be a Committer too.
type TableWriter interface {
	Writer
	// Define gives the tables of the rows that follow. No row is unflushed before it, unless a Passer has agreed.
	// A Committer must store the next checkpoint, even if that brings no rows.
	Define(Schema) error
	// ClearTables takes the place of Clear. ids lists the partitions, and the tables
	// that have none, of which it covers all of this part's rows.
	ClearTables(cleared keys.Share, ids []int64, beforeTS uint64) error
}

// Passer is a TableWriter that can take some schema changes between two Writes.
type Passer interface {
	TableWriter
	// Passes reports whether Define may come with rows unflushed, and with no barrier among the parts. It must then end by
	// itself what it has of the changed tables. With Traits.SharedTables, every part must give the same answer.
	Passes(changes []*fairfeedv1.TableChange) bool
}

// Schema is a stream's tables from one timestamp on.
type Schema struct {
	TS uint64
	// Listed has every table, at the start of a stream or an epoch. It is nil for a schema change, which has Changes.
	Listed  []*fairfeedv1.Table
	Changes []*fairfeedv1.TableChange
	// FormerIDs has, by the id of a table that Changes empty, the partitions that it no longer had, and of which an archive has kept rows. Those go too.
	FormerIDs map[int64][]int64
	// Departed has, for an archive, the ids of the tables that have left the stream with their rows, up to and with Changes.
	// No other table may write over those rows.
	Departed map[int64]bool
	// Unseen says that a list follows DDLs which nobody could read. Any table that it lacks may have departed.
	Unseen bool
	// Decoder reads the changes until the next Schema. Any goroutine may use it.
	Decoder *row.Tables
	// Before is the checkpoint just below a schema change, which covers all that has been written. It is zero before the stream's first.
	Before Checkpoint
	// Lead says that this part is the one to change or announce the tables. With Traits.SharedTables only part 0 is.
	Lead bool
}

// Voided returns the keys whose rows a schema change empties or replaces, for readers that go by versions, and the part's share of them.
func (p Part) Voided(s Schema) (all keys.Set, own keys.Share) {
	var ids []int64
	for _, c := range s.Changes {
		if !p.Keeps(c) {
			ids = append(ids, slices.Concat(schema.Emptied(c), schema.Scanned(c), s.FormerIDs[c.Before.GetId()])...)
		}
	}
	all = row.Ranges(ids)
	return all, p.Scope().Territory.Intersect(all)
}
