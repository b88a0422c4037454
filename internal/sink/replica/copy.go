package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// Reading is what a Conn needs to read its rows back.
type Reading interface {
	// Freeze returns the statements that begin a transaction in which the rows stay as they are.
	Freeze() []string
	// Scan gives each value as text, and NULL as nil. It keeps no row.
	Scan(query string, visit func(cells [][]byte)) error
	// Select returns an expression for a column, whose name is quoted. AppendSelected appends what that gives for a value, and Literal undoes it.
	Select(c *fairfeedv1.Column, name string) string
	AppendSelected(dst []byte, v row.Value) []byte
	Literal(c *fairfeedv1.Column, selected []byte) string
}

// frozen is a destination.Copy. It is one transaction, whose locks make the sink's schema changes wait.
type frozen struct {
	conn           Conn
	subscriptionID uint64
	progress       progress
	// owned is by the source's ids. Those that somebody has dropped are not present.
	owned   map[int64]*Table
	present map[Name]bool
	// expected belongs to Expect.
	expected map[int64]*digester
}

func (r *replica) Freeze(ctx context.Context, env destination.Environment, source destination.Source, _ *scratch.Disk) (destination.Copy, error) {
	connect := func() (Conn, error) { return r.server.Connect(ctx, env, "fairfeed verify", func(error) {}) }
	witness, err := connect()
	if err != nil {
		return nil, err
	}
	defer witness.Close()
	f := &frozen{subscriptionID: source.ID, owned: map[int64]*Table{}, expected: map[int64]*digester{}}
	if f.conn, err = connect(); err != nil {
		return nil, err
	}
	if err := f.begin(source.ID, witness); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// begin has a witness outside the transaction, since no snapshot hides a schema change that comes before the locks.
func (f *frozen) begin(subscriptionID uint64, witness Conn) (err error) {
	if err = execAll(f.conn, f.conn.Freeze()...); err == nil {
		f.progress, err = readProgress(f.conn, subscriptionID)
	}
	if p := f.progress; err != nil || p.Watermark == 0 || p.Watermark < p.AheadTS || p.Intent != nil {
		return cmp.Or(err, destination.ErrNotWhole)
	}
	query := fmt.Sprintf("SELECT definition FROM fairfeed.owned_tables WHERE subscription_id = %d ORDER BY table_schema, table_name", subscriptionID)
	definitions, err := Query(f.conn, query)
	if err == nil {
		err = f.lock(definitions)
	}
	later, progressErr := readProgress(witness, subscriptionID)
	laterDefinitions, definitionsErr := Query(witness, query)
	if failure := cmp.Or(progressErr, definitionsErr); failure != nil || later.Intent != nil || !slices.EqualFunc(definitions, laterDefinitions, slices.Equal) {
		return cmp.Or(failure, destination.ErrNotWhole)
	}
	return err
}

func (f *frozen) lock(definitions [][]string) (err error) {
	if f.present, err = listTables(f.conn); err != nil {
		return err
	}
	for _, r := range definitions {
		t, err := parseTable(r[0])
		if err == nil && f.present[t.Name] {
			_, err = Query(f.conn, "SELECT 1 FROM "+t.SQL(f.conn)+" LIMIT 0")
		}
		if err != nil {
			return err
		}
		if !t.abandoned() {
			f.owned[t.ID] = t
		}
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
			t = design(f.conn, source, "", false)
		}
		d = newDigester(f.conn, source, t)
		f.expected[source.Id] = d
	}
	return d.ofValues(c.Key, values)
}

func (f *frozen) Scan(tableOf func([]byte) *fairfeedv1.Table, visit func(*destination.Entry)) error {
	for _, t := range f.owned {
		source := tableOf([]byte(row.Range(t.PhysicalIDs[0]).Start))
		if source.GetId() != t.ID {
			return fmt.Errorf("it has the table %s, which the store has not", t.Name)
		}
		if !f.present[t.Name] {
			continue
		}
		var entry destination.Entry
		var cells [][]byte
		d := newDigester(f.conn, source, t)
		contested := slices.ContainsFunc(t.Indexes, func(index Index) bool { return index.Unique && index.Name != t.Key })
		locate := func() any { return locator{d, d.condition(cells), entry.Digest} }
		err := f.conn.Scan(d.query(), func(next [][]byte) {
			cells, entry = next, d.ofCells(next)
			entry.Locate, entry.Contested = locate, contested
			visit(&entry)
		})
		if err != nil {
			return fmt.Errorf("table %s: %w", t.Name, err)
		}
	}
	return nil
}

type locator struct {
	*digester
	where  string
	digest uint64
}

// Discard gives each row a transaction of its own, which cannot deadlock with the sink's.
func (f *frozen) Discard(locators []any) error {
	err := execAll(f.conn, "COMMIT")
	for i := 0; err == nil && i < len(locators); i++ {
		l := locators[i].(locator)
		if err = f.discard(l); err != nil {
			return fmt.Errorf("deleting a wrong row of %s: %w", l.table.Name, err)
		}
	}
	return err
}

func (f *frozen) discard(l locator) error {
	if err := execAll(f.conn, "BEGIN"); err != nil {
		return err
	}
	same := false
	err := f.conn.Scan(l.query()+" WHERE "+l.where+" FOR UPDATE", func(cells [][]byte) { same = l.ofCells(cells).Digest == l.digest })
	if err == nil && same {
		err = cmp.Or(execAll(f.conn, "DELETE FROM "+l.table.SQL(f.conn)+" WHERE "+l.where), f.conn.CheckCascades([]Name{l.table.Name}), excuseIfEmpty(f.conn, f.subscriptionID, l.table))
	}
	if err != nil {
		return err
	}
	return execAll(f.conn, "COMMIT")
}

func (f *frozen) Close() { f.conn.Close() }
