package check

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// The timeline's DDL, each of which ends the era with its number.
const addColumn, truncate, addPartition = 0, 1, 2

// tableStream is a perfect stream of three tables, for a test to damage before it is played.
type tableStream struct {
	*workload.Workload
	rolling  bool
	byTable  bool
	tables   []*fairfeedv1.Table
	snapshot []client.Change
	eras     [4]era
}

// era is some changes, a checkpoint, and then any schema change.
type era struct {
	rows                   []client.Change
	checkpointTS, changeTS uint64
	change                 *fairfeedv1.TableChange
}

func newTableStream(t testing.TB) *tableStream {
	sc, err := scenario.Parse([]byte(`
duration_s: 60
store: {nodes: 1, shards: 7, data: [{range: [0, 1], rows_per_shard: 0}, {range: [1, 7], rows_per_shard: 5, value_bytes: [[70, 1]]}]}
tables: [{name: shop.orders, range: [1, 2]}, {name: shop.carts, range: [2, 3]}, {name: shop.visits, range: [3, 5], partitions: 2}]
writes: [{id: w, range: [1, 7], changes_per_s: 600, delete_share: 0.2}]
timeline:
  - {at_s: 0.1, do: add_column, table: shop.orders}
  - {at_s: 0.2, do: truncate_table, table: shop.carts, range: [5, 6]}
  - {at_s: 0.3, do: add_partition, table: shop.visits, range: [6, 7]}`))
	if err != nil {
		t.Fatal(err)
	}
	s := &tableStream{Workload: workload.New(sc, origin)}
	s.SetZero(start)
	for _, table := range s.Tables() {
		s.tables = append(s.tables, definitionOf(table.Schemas[0]))
	}
	s.eras[3].checkpointTS = start + 400*workload.Millisecond
	for i, ddl := range s.DDL {
		s.eras[i] = era{checkpointTS: s.SchemaTS(ddl) - 1, changeTS: s.SchemaTS(ddl), change: proto.CloneOf(changeTo(ddl))}
	}
	for h := range s.Histories([]byte("t"), nil) {
		n := h.At(start)
		if !h.Deleted(n) {
			s.snapshot = append(s.snapshot, s.row(h, n, true))
		}
		for i := range s.eras {
			for ; n < h.At(min(s.eras[i].checkpointTS, droppedTS(s.Workload, h.Physical())-1)); n++ {
				s.eras[i].rows = append(s.eras[i].rows, s.row(h, n+1, false))
			}
			slices.SortFunc(s.eras[i].rows, func(a, b client.Change) int { return cmp.Compare(a.CommitTS, b.CommitTS) })
		}
	}
	return s
}

func (s *tableStream) row(h *workload.History, n int64, snapshot bool) client.Change {
	change := client.Change{Key: h.AppendKey(nil), StartTS: h.Version(n).StartTS, CommitTS: h.CommitTS(n), Op: client.Put}
	if snapshot {
		change.StartTS, change.CommitTS, change.Op = 0, start, client.Snapshot
	} else if h.Deleted(n) {
		change.Op = client.Delete
	}
	op, version := rowOf(h, h.Value(n), snapshot)
	change.Value = NewCells().truth(h.Physical(), s.Handle(h.Row), op, version, s.SchemaAt(h.Physical().Table, change.CommitTS).Added)
	return change
}

func (s *tableStream) newChecker() *Checker {
	return New(Config{
		Workload: s.Workload, Tables: s.Tables(), Keys: Keys{Ranges: []*fairfeedv1.KeyRange{{Start: []byte("t")}}},
		StartTS: start, Snapshot: true, Rolling: s.rolling, OrderByTable: s.byTable, FirstReceipt: func(uint64, uint64) {},
	})
}

func (s *tableStream) verdict() string {
	c := s.newChecker()
	if c.Open(); s.tables != nil {
		c.ListTables(s.tables)
	}
	c.Receive(c.Verify(slices.Values(s.snapshot), start))
	for i, e := range s.eras {
		c.Receive(c.Verify(slices.Values(e.rows), start))
		if s.rolling && i <= truncate {
			c.Checkpoint(e.checkpointTS, 0)
		} else {
			c.Checkpoint(e.checkpointTS, e.checkpointTS)
		}
		if e.change != nil {
			c.ChangeSchema(e.changeTS, []*fairfeedv1.TableChange{e.change})
		}
	}
	c.Finish(NewRecord(s.Workload, nil))
	return strings.Join(c.Examples, "\n")
}

// defaulted returns a row that was written without the added column, and shows its default.
func (s *tableStream) defaulted() *client.Change {
	rows := s.eras[addColumn+1].rows
	return &rows[slices.IndexFunc(rows, func(c client.Change) bool {
		return strings.HasSuffix(string(c.Value), string(Cells{}.Int(workload.AddedDefault(0))))
	})]
}

func (s *tableStream) truncatedRow() *workload.History {
	return new(s.History(s.DDL[truncate].Before.Physicals[0].Lo))
}

func TestAnyOneWrongColumnIsCaught(t *testing.T) {
	s := newTableStream(t)
	if got := s.verdict(); got != "" {
		t.Fatal(got)
	}
	names := strings.Split("the operation,the table's id,the partition's id,id,customer,quantity,price,state,due,weight,note,points_0", ",")
	tried := map[string]bool{}
	for _, row := range slices.Concat(s.snapshot[:3], s.eras[3].rows) {
		cells := Cells(row.Value[cellBytes:])
		for i := 0; len(cells) > 0; i++ {
			_, rest := cells.cut()
			last := &cells[len(cells)-len(rest)-1]
			if cells[0] == 'n' {
				last = &cells[0]
			}
			*last++
			if got := s.verdict(); !strings.Contains(got, names[i]+" is ") {
				t.Fatalf("%s was wrong, and the checker said %q", names[i], got)
			}
			*last--
			cells, tried[names[i]] = rest, true
		}
	}
	if len(tried) != len(names) {
		t.Errorf("only tried %v", tried)
	}
}

func TestBrokenStreamsOfTablesAreCaught(t *testing.T) {
	for want, damage := range map[string]func(s *tableStream){
		"points_0 is NULL, not 7": func(s *tableStream) {
			row := s.defaulted()
			row.Value = Cells(row.Value[:len(row.Value)-cellBytes]).Null()
		},
		"with 0 added columns": func(s *tableStream) {
			row := s.defaulted()
			row.Value = row.Value[:len(row.Value)-cellBytes]
			row.Value[1]--
		},
		"added value <nil>], not": func(s *tableStream) { s.eras[addColumn].change.After.Columns[len(firstColumns)].AddedValue = nil },
		"had been truncated": func(s *tableStream) {
			h, after := s.truncatedRow(), &s.eras[truncate+1]
			after.rows = append(after.rows, s.row(h, h.At(s.eras[truncate].changeTS)+1, false))
		},
		"its stream's schema does not have": func(s *tableStream) {
			after := &s.eras[truncate+1]
			s.rolling, after.rows = true, append(after.rows, s.snapshot[slices.IndexFunc(s.snapshot, s.inTruncated)])
		},
		"came after the schemas": func(s *tableStream) {
			before, after := &s.eras[addPartition], &s.eras[addPartition+1]
			after.rows = slices.Insert(after.rows, 0, before.rows[len(before.rows)-1])
		},
		"came before the schema change": func(s *tableStream) {
			before, after := &s.eras[addPartition], &s.eras[addPartition+1]
			before.rows, after.rows = append(before.rows, after.rows[0]), after.rows[1:]
		},
		"not when the next DDL commits": func(s *tableStream) { s.eras[addColumn].changeTS++ },
		"none just below it":            func(s *tableStream) { s.eras[addColumn].checkpointTS-- },
		"is missing at the checkpoint":  func(s *tableStream) { s.eras[addPartition].change, s.eras[3].rows = nil, nil },
		"has [emptied false":            func(s *tableStream) { s.eras[truncate].change.Emptied = false },
		"RANGE partition p2":            func(s *tableStream) { s.eras[addPartition].change.After = s.eras[addPartition].change.Before },
		"not [shop.orders, id":          func(s *tableStream) { s.tables = s.tables[1:] },
		"has 4, not 3":                  func(s *tableStream) { s.tables = append(s.tables, s.tables[0]) },
		"before the list of tables":     func(s *tableStream) { s.tables = nil },
		"missing from the snapshot":     func(s *tableStream) { s.snapshot = slices.DeleteFunc(s.snapshot, s.inTruncated) },
		"missing at the watermark":      func(s *tableStream) { s.eras[truncate].rows = slices.DeleteFunc(s.eras[truncate].rows, s.inTruncated) },
	} {
		s := newTableStream(t)
		damage(s)
		if got := s.verdict(); !strings.Contains(got, want) {
			t.Errorf("want %q, got %q", want, got)
		}
	}
}

func TestOrderedByTableARowMayPassOnlyAnotherTablesSchemaChange(t *testing.T) {
	for _, own := range []bool{true, false} {
		s := newTableStream(t)
		before, after := &s.eras[addPartition], &s.eras[addPartition+1]
		i := slices.IndexFunc(after.rows, func(c client.Change) bool {
			h, _ := s.Find(c.Key)
			return (h.Physical().Table == s.DDL[addPartition].Table) == own
		})
		s.byTable, before.rows = true, append(before.rows, after.rows[i])
		after.rows = slices.Delete(after.rows, i, i+1)
		if got := s.verdict(); strings.Contains(got, "came before the schema change") != own || !own && got != "" {
			t.Errorf("for a row of its own table (%v) it says %q", own, got)
		}
	}
}

func TestAStreamThatOpensAfterAnAddedColumnListsItsValue(t *testing.T) {
	s := newTableStream(t)
	for want, value := range map[string]*fairfeedv1.Value{
		"":                  {Value: &fairfeedv1.Value_Int{Int: workload.AddedDefault(0)}},
		"added value <nil>": nil,
		"added value int:8": {Value: &fairfeedv1.Value_Int{Int: 8}},
	} {
		orders := definitionOf(s.DDL[addColumn])
		orders.Columns[len(firstColumns)].AddedValue = value
		c := New(Config{Workload: s.Workload, Tables: s.Tables()[:1], StartTS: s.eras[addColumn].changeTS})
		c.Open()
		c.ListTables([]*fairfeedv1.Table{orders})
		if got := strings.Join(c.Examples, "\n"); !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("want %q, got %q", want, got)
		}
	}
}

func TestAnyWrongFieldOfAListedTableIsCaught(t *testing.T) {
	s := newTableStream(t)
	for i, damage := range []func(*fairfeedv1.Table){
		func(t *fairfeedv1.Table) { t.Database = "depot" },
		func(t *fairfeedv1.Table) { t.Id++ },
		func(t *fairfeedv1.Table) { t.Handle++ },
		func(t *fairfeedv1.Table) { t.Columns = t.Columns[1:] },
		func(t *fairfeedv1.Table) { t.Columns[1].Name = "client" },
		func(t *fairfeedv1.Table) { t.Columns[1].Type++ },
		func(t *fairfeedv1.Table) { t.Columns[1].Unsigned = false },
		func(t *fairfeedv1.Table) { t.Columns[1].Nullable = true },
		func(t *fairfeedv1.Table) { t.Columns[1].DefaultValue = new("1") },
		func(t *fairfeedv1.Table) { t.Columns[1].AddedValue = &fairfeedv1.Value{} },
		func(t *fairfeedv1.Table) { t.Columns[3].Scale = nil },
		func(t *fairfeedv1.Table) { t.Columns[4].Members = nil },
		func(t *fairfeedv1.Table) { t.Partitioning.Method++ },
		func(t *fairfeedv1.Table) { t.Partitioning.Partitions[1].Id++ },
		func(t *fairfeedv1.Table) { t.Partitioning.Partitions[1].Name = "p" },
	} {
		visits, c := proto.CloneOf(s.tables[2]), s.newChecker()
		damage(visits)
		if c.ListTables([]*fairfeedv1.Table{visits, s.tables[0], s.tables[1]}); c.Violations != 1 {
			t.Errorf("damage %d: %q", i, c.Examples)
		}
	}
}

func (s *tableStream) inTruncated(c client.Change) bool {
	return s.PhysicalOf(s.Floor(c.Key)).DroppedBy != nil
}

// BenchmarkTypedRows gives the checker's share of a consumer's CPU.
func BenchmarkTypedRows(b *testing.B) {
	s := newTableStream(b)
	c, rows := s.newChecker(), s.eras[3].rows
	for b.Loop() {
		spareBatches.Put(c.Verify(slices.Values(rows), start))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(rows)), "ns/row")
}
