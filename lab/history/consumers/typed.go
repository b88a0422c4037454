package consumers

import (
	"encoding/hex"
	"fmt"
	"iter"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/lab/history/record"
)

func definitionOf(t *fairfeedv1.Table) *record.Definition {
	if t == nil {
		return nil
	}
	d := &record.Definition{ID: t.Id, Database: t.Database, Name: t.Name}
	for _, c := range t.Columns {
		column := record.Column{ID: c.Id, Name: c.Name, Type: c.Type.String()}
		if c.AddedValue != nil {
			column.Added = plainValue(c.AddedValue)
		}
		d.Columns = append(d.Columns, column)
	}
	for _, p := range t.GetPartitioning().GetPartitions() {
		d.Partitions = append(d.Partitions, p.Id)
	}
	return d
}

func tableChangeOf(c *fairfeedv1.TableChange) record.TableChange {
	return record.TableChange{Before: definitionOf(c.Before), After: definitionOf(c.After), Emptied: c.Emptied, EmptiedPartitions: c.EmptiedPartitions, Snapshot: c.Snapshot}
}

func plainTypedRow(r *fairfeedv1.Row) record.TypedRow {
	return record.TypedRow{
		TableID: r.TableId, PartitionID: r.PartitionId, Key: r.Key, Op: record.Op(r.Op.String()), StartTS: r.StartTs, TS: r.CommitTs,
		Values: each(r.Values, plainValue), Previous: each(r.PreviousValues, plainValue),
	}
}

func plainValue(v *fairfeedv1.Value) record.Value {
	switch v := v.Value.(type) {
	case nil:
		return record.Null
	case *fairfeedv1.Value_Int:
		return spell(v.Int)
	case *fairfeedv1.Value_Uint:
		return spell(v.Uint)
	case *fairfeedv1.Value_Double:
		return spell(v.Double)
	case *fairfeedv1.Value_Text:
		return spell(v.Text)
	case *fairfeedv1.Value_Binary:
		return spell(hex.EncodeToString(v.Binary))
	}
	return spell(v) // No column has such a type.
}

func clientTypedRows(rows iter.Seq2[*client.Row, error]) (typed []record.TypedRow, _ error) {
	for r, err := range rows {
		if err != nil {
			return nil, err
		}
		typed = append(typed, record.TypedRow{
			TableID: r.Table.Id, PartitionID: r.PartitionID, Key: slices.Clone(r.Key), Op: record.Op(r.Op.String()), StartTS: r.StartTS, TS: r.CommitTS,
			Values: clientValues(r.Table, r.Values), Previous: clientValues(r.Table, r.PreviousValues),
		})
	}
	return typed, nil
}

func clientValues(t *fairfeedv1.Table, values []client.Value) (spelled []record.Value) {
	for i, v := range values {
		value := spell(v.String())
		switch kind := t.Columns[i].Type; {
		case v.IsNull():
			value = record.Null
		case kind == fairfeedv1.Column_DOUBLE:
			value = spell(v.Float64())
		case kind == fairfeedv1.Column_VARBINARY:
			value = spell(hex.EncodeToString(v.Bytes()))
		}
		spelled = append(spelled, value)
	}
	return spelled
}

func spell(v any) record.Value { return record.ValueOf(fmt.Append(nil, v)) }

func each[From, To any](list []From, convert func(From) To) (converted []To) {
	for _, item := range list {
		converted = append(converted, convert(item))
	}
	return converted
}
