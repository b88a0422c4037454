package replica

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// Reading is what a Conn needs to read its rows back.
type Reading interface {
	Scanner
	// Freeze returns the statements that begin a transaction in which the rows stay as they are, and to which LeaseTerm applies.
	Freeze() []string
	// FreezeBriefly is Freeze with AuditLeaseTerm and AuditStatementLimit.
	FreezeBriefly() []string
	// Ordered returns the condition that some columns come before or after a tuple of literals. operator is <, > or >=.
	Ordered(columns []Column, operator string, tuple []string) string
	// Share returns a query that takes a lock which other sessions may have too. The one from Shared has a row while any does.
	Share(name string) string
	Shared(name string) string
	// Select returns an expression for a column, whose name is quoted. AppendSelected appends what that gives for a value.
	Select(c *fairfeedv1.Column, name string) string
	AppendSelected(dst []byte, v row.Value) []byte
	// Decimals returns how many a column of floats shows, if it rounds them.
	Decimals(Column) (_ int, rounds bool)
}

// frozen is a destination.Copy. It is one transaction, for which the sink's schema changes wait.
type frozen struct {
	conn Conn
	// session takes conn's queries once the transaction has begun.
	session  Scanner
	progress progress
	// owned is by the source's ids, and so is contested.
	owned map[int64]*Table
	// contested says whether a table's rows can take each other's unique values, once that is known.
	contested map[int64]bool
	// expected belongs to Expect.
	expected map[int64]*digester
}

func newFrozen(conn Conn) *frozen {
	return &frozen{conn: conn, owned: map[int64]*Table{}, contested: map[int64]bool{}, expected: map[int64]*digester{}}
}

func (r *replica) Freeze(ctx context.Context, env destination.Environment, source destination.Source, _ *scratch.Disk) (destination.Copy, error) {
	connect := func() (Conn, error) { return r.server.Connect(ctx, env, ComparisonName(), func(error) {}) }
	witness, err := connect()
	if err != nil {
		return nil, err
	}
	defer witness.Close()
	conn, err := connect()
	if err != nil {
		return nil, err
	}
	f := newFrozen(conn)
	if err := f.begin(source.ID, witness); err != nil {
		f.conn.Close()
		return nil, err
	}
	f.session = Renew(ctx, f.conn)
	return f, nil
}

// begin has a witness outside the transaction, since no snapshot hides a schema change that comes before the locks.
func (f *frozen) begin(subscriptionID uint64, witness Conn) error {
	if err := execAll(f.conn, append(f.conn.Freeze(), f.conn.Share(comparisonLock(subscriptionID)))...); err != nil {
		return err
	}
	definitions, err := f.readState(subscriptionID)
	if err != nil {
		return err
	}
	err = f.lock(definitions)
	later, progressErr := readProgress(witness, subscriptionID)
	laterDefinitions, definitionsErr := readDefinitions(witness, subscriptionID)
	if failure := cmp.Or(progressErr, definitionsErr); failure != nil || later.Intent != nil || !slices.EqualFunc(definitions, laterDefinitions, slices.Equal) {
		return cmp.Or(failure, destination.ErrNotWhole)
	}
	return err
}

// readState reads the progress, and returns the tables' definitions. It fails unless they are the store's as of a watermark.
func (f *frozen) readState(subscriptionID uint64) (definitions [][]string, err error) {
	f.progress, err = readProgress(f.conn, subscriptionID)
	if p := f.progress; err != nil || p.Watermark == 0 || p.Watermark < p.AheadTS || p.Intent != nil || len(p.Stale) > 0 {
		return nil, cmp.Or(err, destination.ErrNotWhole)
	}
	return readDefinitions(f.conn, subscriptionID)
}

func readDefinitions(conn Conn, subscriptionID uint64) ([][]string, error) {
	return Query(conn, fmt.Sprintf("SELECT definition FROM fairfeed.owned_tables WHERE subscription_id = %d ORDER BY table_schema, table_name", subscriptionID))
}

func (f *frozen) lock(definitions [][]string) error {
	present, err := listTables(f.conn)
	if err != nil {
		return err
	}
	for _, r := range definitions {
		t, err := parseTable(r[0])
		switch {
		case err != nil:
			return err
		case t.abandoned():
			continue
		case !present[t.Name]:
			return fmt.Errorf("%s is gone from the replica, or hidden from the sink's user: %w", t.Name, destination.ErrNotWhole)
		}
		filled, err := hasRows(f.conn, t.Name, f.progress.Samples[t.ID]...)
		if err != nil {
			return err
		}
		if !filled && f.progress.Filled[t.ID] { // The sink will find that too.
			f.progress.noteLack(t.PhysicalIDs)
		}
		f.owned[t.ID] = t
	}
	return nil
}

func (f *frozen) Checkpoints() []destination.Checkpoint {
	return []destination.Checkpoint{{Position: f.progress.Position, ResumeTS: f.progress.ResumeTS, Watermark: f.progress.Watermark}}
}

func (f *frozen) Expect(c *change.Change, source *fairfeedv1.Table, values []row.Value) destination.Entry {
	d := f.expected[source.Id]
	if d == nil {
		t := f.owned[source.Id]
		if t == nil {
			t = design(f.conn, source, nil, "", false)
		}
		d = newDigester(f.conn, source, t)
		f.expected[source.Id] = d
	}
	return d.ofValues(c.Key, values)
}

func (f *frozen) Scan(tableOf func([]byte) *fairfeedv1.Table, visit func(*destination.Entry)) error {
	for _, t := range f.owned {
		d, err := f.digesterOf(t, tableOf)
		if err != nil {
			return err
		}
		if err := d.scan(f.session, "", visit); err != nil {
			return fmt.Errorf("table %s: %w", t.Name, err)
		}
	}
	return nil
}

func (f *frozen) digesterOf(t *Table, tableOf func([]byte) *fairfeedv1.Table) (*digester, error) {
	source := tableOf([]byte(row.Range(t.PhysicalIDs[0]).Start))
	if source.GetId() != t.ID {
		return nil, fmt.Errorf("it has the table %s, which the store has not", t.Name)
	}
	return newDigester(f.conn, source, t), nil
}

// NeedsReload is true wherever a row may have to go, since only a table's reload proves that. An extra
// row has no key in the store, and a changed one may have a unique value that another needs.
func (f *frozen) NeedsReload(source *fairfeedv1.Table, kind fairfeedv1.Difference_Kind) (bool, error) {
	switch t := f.owned[source.Id]; {
	case t == nil || kind == fairfeedv1.Difference_EXTRA:
		return true, nil
	case kind == fairfeedv1.Difference_CHANGED:
		return f.isContested(t)
	}
	return false, nil
}

func (f *frozen) Doubted() keys.Set {
	ids := slices.Collect(maps.Keys(f.progress.Lacking))
	for id := range f.progress.Audit.Mending {
		if t := f.owned[id]; t != nil {
			ids = append(ids, t.PhysicalIDs...)
		}
	}
	return KeysLeftOut(f.progress.LeftOut).Union(row.Ranges(ids))
}

// isContested asks the server, where others may have added an index.
func (f *frozen) isContested(t *Table) (bool, error) {
	if _, known := f.contested[t.ID]; !known {
		found, err := describe(f.session, Describing{Indexes: f.conn.Describe(t.Name).Indexes})
		if err != nil {
			return false, err
		}
		uniques := slices.DeleteFunc(found.indexes, func(index describedIndex) bool { return index.constraint == "" })
		f.contested[t.ID] = len(uniques) > 1
	}
	return f.contested[t.ID], nil
}

func (f *frozen) Close() { f.session.Close() }
