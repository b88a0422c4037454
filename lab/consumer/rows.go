package consumer

import (
	"fmt"
	"iter"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/lab/check"
)

func changeOp(op fairfeedv1.Row_Op) fairfeedv1.Change_Op {
	switch op {
	case fairfeedv1.Row_SNAPSHOT:
		return client.Snapshot
	case fairfeedv1.Row_DELETE:
		return client.Delete
	default:
		return client.Put
	}
}

// decodedRows yields the Go client's rows as the checker takes them, having read each column by its type.
func decodedRows(rows iter.Seq2[*client.Row, error]) iter.Seq[client.Change] {
	return func(yield func(client.Change) bool) {
		cells := check.NewCells()
		for row, err := range rows {
			if err != nil { // With no operation, it is a violation that quotes the error.
				yield(client.Change{Key: []byte(err.Error())})
				return
			}
			if len(row.Values) != len(row.Table.Columns) {
				yield(client.Change{Key: fmt.Appendf(nil, "%d values for %d columns", len(row.Values), len(row.Table.Columns))})
				return
			}
			cells = appendDecoded(cells.Begin(len(row.Values), row.Op, row.Table.Id, row.PartitionID), row.Values)
			if !yield(client.Change{Key: row.Key, Value: cells, StartTS: row.StartTS, CommitTS: row.CommitTS, Op: changeOp(row.Op)}) {
				return
			}
		}
	}
}

// The places of the columns that are no signed integers, in each of the lab's tables.
const customerColumn, priceColumn, stateColumn, dueColumn, weightColumn, noteColumn = 1, 3, 4, 5, 6, 7

// appendDecoded knows each column's type by its place, as a user's program would. The checker has seen those types in the
// stream's list of tables, and looking them up there for each row costs a cache miss a column.
func appendDecoded(cells check.Cells, values []client.Value) check.Cells {
	for i := range values {
		switch v := &values[i]; {
		case v.IsNull():
			cells = cells.Null()
		case i == customerColumn:
			cells = cells.Uint(v.Uint64())
		case i == priceColumn, i == stateColumn, i == noteColumn:
			cells = cells.Text(v.Bytes())
		case i == dueColumn:
			cells = check.Cells(v.AppendSQL(cells.BeginText())).EndText(len(cells))
		case i == weightColumn:
			cells = cells.Double(v.Float64())
		default:
			cells = cells.Int(v.Int64())
		}
	}
	return cells
}
