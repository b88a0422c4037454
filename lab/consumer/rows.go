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

// sentRows is decodedRows for plain gRPC.
func sentRows(rows []*fairfeedv1.Row) iter.Seq[client.Change] {
	return func(yield func(client.Change) bool) {
		cells := check.NewCells()
		for _, row := range rows {
			cells = cells.Begin(len(row.Values), row.Op, row.TableId, row.PartitionId)
			for _, v := range row.Values {
				cells = appendSent(cells, v)
			}
			if !yield(client.Change{Key: row.Key, Value: cells, StartTS: row.StartTs, CommitTS: row.CommitTs, Op: changeOp(row.Op)}) {
				return
			}
		}
	}
}

func appendSent(cells check.Cells, value *fairfeedv1.Value) check.Cells {
	switch v := value.GetValue().(type) {
	case nil:
		return cells.Null()
	case *fairfeedv1.Value_Int:
		return cells.Int(v.Int)
	case *fairfeedv1.Value_Uint:
		return cells.Uint(v.Uint)
	case *fairfeedv1.Value_Double:
		return cells.Double(v.Double)
	case *fairfeedv1.Value_Text:
		return cells.Text([]byte(v.Text))
	}
	return cells.Other()
}
