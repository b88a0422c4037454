package consumer

import (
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
			cells = cells.Begin(len(row.Values), row.Op, row.Table.Id, row.PartitionID)
			for i := range row.Values {
				cells = appendDecoded(cells, row.Table.Columns[i], &row.Values[i])
			}
			if !yield(client.Change{Key: row.Key, Value: cells, StartTS: row.StartTS, CommitTS: row.CommitTS, Op: changeOp(row.Op)}) {
				return
			}
		}
	}
}

func appendDecoded(cells check.Cells, column *fairfeedv1.Column, v *client.Value) check.Cells {
	switch {
	case v.IsNull():
		return cells.Null()
	case column.Unsigned:
		return cells.Uint(v.Uint64())
	case column.Type <= fairfeedv1.Column_BIGINT:
		return cells.Int(v.Int64())
	case column.Type == fairfeedv1.Column_DOUBLE:
		return cells.Double(v.Float64())
	case column.Type == fairfeedv1.Column_DATETIME:
		var text [32]byte
		return cells.Text(v.AppendSQL(text[:0]))
	}
	return cells.Text(v.Bytes())
}
