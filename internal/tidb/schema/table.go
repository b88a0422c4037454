package schema

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// types is by MySQL's number for each.
var types = map[byte]fairfeedv1.Column_Type{
	1: fairfeedv1.Column_TINYINT, 2: fairfeedv1.Column_SMALLINT, 3: fairfeedv1.Column_INT, 4: fairfeedv1.Column_FLOAT,
	5: fairfeedv1.Column_DOUBLE, 7: fairfeedv1.Column_TIMESTAMP, 8: fairfeedv1.Column_BIGINT, 9: fairfeedv1.Column_MEDIUMINT,
	10: fairfeedv1.Column_DATE, 11: fairfeedv1.Column_TIME, 12: fairfeedv1.Column_DATETIME, 13: fairfeedv1.Column_YEAR,
	15: fairfeedv1.Column_VARCHAR, 16: fairfeedv1.Column_BIT, 225: fairfeedv1.Column_VECTOR, 245: fairfeedv1.Column_JSON,
	246: fairfeedv1.Column_DECIMAL, 247: fairfeedv1.Column_ENUM, 248: fairfeedv1.Column_SET, 249: fairfeedv1.Column_TINYTEXT,
	250: fairfeedv1.Column_MEDIUMTEXT, 251: fairfeedv1.Column_LONGTEXT, 252: fairfeedv1.Column_TEXT,
	253: fairfeedv1.Column_VARCHAR, 254: fairfeedv1.Column_CHAR,
}

// binaryTypes has the types that the charset "binary" turns into others.
var binaryTypes = map[fairfeedv1.Column_Type]fairfeedv1.Column_Type{
	fairfeedv1.Column_CHAR: fairfeedv1.Column_BINARY, fairfeedv1.Column_VARCHAR: fairfeedv1.Column_VARBINARY,
	fairfeedv1.Column_TINYTEXT: fairfeedv1.Column_TINYBLOB, fairfeedv1.Column_TEXT: fairfeedv1.Column_BLOB,
	fairfeedv1.Column_MEDIUMTEXT: fairfeedv1.Column_MEDIUMBLOB, fairfeedv1.Column_LONGTEXT: fairfeedv1.Column_LONGBLOB,
}

// ParseTable reads TiDB's definition of a table, which does not name its database. It returns nil for one that
// has no rows in the store, such as a view, or that is being made or dropped. With an error it returns the id and name, as far as it has read them.
func ParseTable(definition []byte) (*fairfeedv1.Table, error) {
	return new(storedTable).parse(definition)
}

// KeysOfDefinition returns the keys of a table's rows and indexes, and whether a DDL is filling or removing one of its columns or indexes.
func KeysOfDefinition(text []byte) (_ keys.Set, changing bool) {
	stored := new(storedTable)
	table, _ := stored.parse(text) // With an error, it has the id still.
	if table == nil {
		return nil, false
	}
	var all []keys.Range
	for _, id := range PhysicalIDs(table) {
		all = append(all, IDKeys(id, id))
	}
	return keys.NewSet(all...), slices.ContainsFunc(stored.Columns, func(c storedColumn) bool { return c.State != public }) ||
		slices.ContainsFunc(stored.Indexes, func(i storedIndex) bool { return i.State != public })
}

// parseDefinition is ParseTable, and also finds the table's keys, even if its columns cannot be read.
func parseDefinition(text []byte) *Definition {
	stored := new(storedTable)
	table, err := stored.parse(text)
	if table == nil {
		return nil
	}
	keysUnknown := false
	if err != nil {
		var lenient struct {
			storedTable
			Columns json.RawMessage `json:"cols"`
		}
		stored = &lenient.storedTable
		err := json.Unmarshal(text, &lenient)
		if err == nil && stored.ID != 0 && stored.State != public {
			return nil
		} else if err == nil {
			table.Partitioning, err = stored.Partition.proto(stored.ID)
		}
		keysUnknown = err != nil || stored.ID == 0
	}
	d := stored.define(table)
	d.Err, d.keysUnknown = err, keysUnknown
	return d
}

// define adds what the API's table leaves out.
func (t *storedTable) define(table *fairfeedv1.Table) *Definition {
	d := &Definition{Table: table}
	for _, index := range t.Indexes {
		if index.State != public {
			continue
		}
		if d.indexIDs = append(d.indexIDs, index.ID); index.Global {
			d.globalIndexIDs = append(d.globalIndexIDs, index.ID)
		}
	}
	for _, c := range t.Columns {
		if c.Changing == nil || c.State == public {
			continue
		}
		if at := slices.IndexFunc(t.Columns, func(source storedColumn) bool { return source.Offset == c.Changing.SourceOffset }); at >= 0 {
			d.converting = append(d.converting, conversion{from: t.Columns[at].ID, to: c.ID})
		}
	}
	if d.mode, d.updateTS = t.Mode, t.UpdateTS; t.Partition != nil {
		for _, partition := range t.Partition.Adding {
			d.addingIDs = append(d.addingIDs, partition.ID)
		}
	}
	return d
}

// outline is parse without the columns, indexes and partitions.
func (t *storedTable) outline() (*fairfeedv1.Table, error) {
	table := &fairfeedv1.Table{Id: t.ID, Name: t.Name.O, Charset: t.Charset, Collation: t.Collate, Comment: t.Comment}
	switch {
	case t.ID == 0 || t.Name.O == "":
		return table, errors.New("it has no id or no name")
	case t.State != public || t.View != nil || t.Sequence != nil || t.TempTableType != 0:
		return nil, nil
	case t.PKIsHandle:
		table.Handle = fairfeedv1.Table_INTEGER
	case t.IsCommonHandle:
		table.Handle = fairfeedv1.Table_COMMON
	}
	return table, nil
}

func (t *storedTable) parse(definition []byte) (*fairfeedv1.Table, error) {
	if err := json.Unmarshal(definition, t); err != nil {
		return &fairfeedv1.Table{Id: t.ID, Name: t.Name.O}, err
	}
	table, err := t.outline()
	if table == nil || err != nil {
		return table, err
	}
	slices.SortStableFunc(t.Columns, func(a, b storedColumn) int { return cmp.Compare(a.Offset, b.Offset) })
	for i := range t.Columns {
		switch c, position := &t.Columns[i], len(table.Columns)+len(table.VirtualColumns); {
		case c.State != public || c.Hidden:
		case c.GeneratedExpr != "" && !c.GeneratedStored:
			table.VirtualColumns = append(table.VirtualColumns, c.proto(position))
		default:
			table.Columns = append(table.Columns, c.proto(position))
		}
	}
	if len(table.Columns)+len(table.VirtualColumns) == 0 {
		return table, errors.New("it has no columns")
	}
	if table.Indexes, err = t.indexes(); err == nil {
		table.Partitioning, err = t.Partition.proto(t.ID)
	}
	return table, err
}

func (c *storedColumn) proto(position int) *fairfeedv1.Column {
	has := func(flag uint64) bool { return c.Type.Flag&flag != 0 }
	column := &fairfeedv1.Column{
		Id: c.ID, Name: c.Name.O, Position: uint32(position), Type: types[c.Type.Tp], Length: ifGiven(c.Type.Flen), Scale: ifGiven(c.Type.Decimal),
		Charset: c.Type.Charset, Collation: c.Type.Collate, Members: c.Type.Elems, GeneratedExpression: c.GeneratedExpr, Comment: c.Comment,
		Nullable: !has(notNullFlag), Unsigned: has(unsignedFlag), Zerofill: has(zerofillFlag),
		AutoIncrement: has(autoIncrementFlag), OnUpdateCurrentTimestamp: has(onUpdateNowFlag),
		DefaultValue: (*string)(c.Default), OriginalDefault: (*string)(c.OriginDefault),
	}
	if c.Type.Charset == "binary" {
		column.Type = cmp.Or(binaryTypes[column.Type], column.Type)
	}
	column.LocalDefaults = column.Type == fairfeedv1.Column_TIMESTAMP && c.Version == 0
	dated := column.Type == fairfeedv1.Column_DATE || column.Type == fairfeedv1.Column_DATETIME || column.Type == fairfeedv1.Column_TIMESTAMP
	if text := column.GetDefaultValue(); c.DefaultIsExpr || dated && strings.HasPrefix(text, "CURRENT_") {
		column.DefaultValue, column.DefaultExpression = nil, text
	}
	if column.Type == fairfeedv1.Column_BIT {
		column.DefaultValue, column.OriginalDefault = bitNumber(c.DefaultBit, column.DefaultValue), bitNumber(c.OriginDefaultBit, column.OriginalDefault)
	}
	return column
}

// ifGiven returns nil for TiDB's -1.
func ifGiven(n int64) *uint32 {
	if n < 0 {
		return nil
	}
	return new(uint32(min(n, math.MaxUint32)))
}

// bitNumber prefers the bytes, since JSON has replaced those of the text that are not UTF-8.
func bitNumber(bytes []byte, text *string) *string {
	if bytes == nil {
		if text == nil || strings.ContainsRune(*text, '\uFFFD') {
			return text
		}
		bytes = []byte(*text)
	}
	return new(new(big.Int).SetBytes(bytes).String())
}

func (t *storedTable) indexes() (indexes []*fairfeedv1.Index, _ error) {
	for _, stored := range t.Indexes {
		if stored.State != public {
			continue
		}
		index := &fairfeedv1.Index{Name: stored.Name.O, Primary: stored.Primary, Unique: stored.isUnique(), Invisible: stored.Invisible}
		for _, part := range stored.Columns {
			i, found := slices.BinarySearchFunc(t.Columns, part.Offset, func(c storedColumn, offset int) int { return cmp.Compare(c.Offset, offset) })
			switch {
			case !found:
				return nil, fmt.Errorf("the index %q has a column that the table lacks", index.Name)
			case t.Columns[i].Hidden:
				index.Parts = append(index.Parts, &fairfeedv1.Index_Part{Expression: t.Columns[i].GeneratedExpr})
			default:
				index.Parts = append(index.Parts, &fairfeedv1.Index_Part{Column: t.Columns[i].Name.O, PrefixLength: uint32(max(part.Length, 0))})
			}
		}
		if index.Primary {
			indexes = slices.Insert(indexes, 0, index)
		} else {
			indexes = append(indexes, index)
		}
	}
	// TiDB lists no index for a primary key that is an integer handle.
	key := slices.IndexFunc(t.Columns, func(c storedColumn) bool { return c.Type.Flag&primaryKeyFlag != 0 })
	if t.PKIsHandle && key >= 0 && (len(indexes) == 0 || !indexes[0].Primary) {
		parts := []*fairfeedv1.Index_Part{{Column: t.Columns[key].Name.O}}
		indexes = slices.Insert(indexes, 0, &fairfeedv1.Index{Name: "PRIMARY", Primary: true, Unique: true, Parts: parts})
	}
	return indexes, nil
}

func (p *storedPartition) proto(tableID int64) (*fairfeedv1.Partitioning, error) {
	switch {
	case p == nil || !p.Enable:
		return nil, nil
	case len(p.Definitions) == 0:
		return nil, errors.New("it is partitioned, and has no partitions")
	case p.Type == 0 && len(p.Definitions) == 1 && p.Definitions[0].ID == tableID: // it is about to be partitioned
		return nil, nil
	}
	partitioning := &fairfeedv1.Partitioning{Expression: p.Expr}
	if _, known := fairfeedv1.Partitioning_Method_name[p.Type]; known { // The numbers are TiDB's.
		partitioning.Method = fairfeedv1.Partitioning_Method(p.Type)
	}
	for _, column := range p.Columns {
		partitioning.Columns = append(partitioning.Columns, column.O)
	}
	for _, d := range p.Definitions {
		partition := &fairfeedv1.Partitioning_Partition{Id: d.ID, Name: d.Name.O, Values: valuesClause(d.LessThan, d.InValues)}
		partitioning.Partitions = append(partitioning.Partitions, partition)
	}
	return partitioning, nil
}

func valuesClause(lessThan []string, in [][]string) string {
	list := func(items []string) string { return "(" + strings.Join(items, ", ") + ")" }
	var tuples []string
	for _, tuple := range in {
		if len(tuple) == 1 {
			tuples = append(tuples, tuple[0])
		} else {
			tuples = append(tuples, list(tuple))
		}
	}
	switch {
	case len(lessThan) > 0:
		return "LESS THAN " + list(lessThan)
	case len(tuples) > 0:
		return "IN " + list(tuples)
	}
	return ""
}

// PhysicalIDs returns the ids under which a table's rows lie.
func PhysicalIDs(table *fairfeedv1.Table) []int64 {
	if table != nil && table.Partitioning == nil {
		return []int64{table.Id}
	}
	var ids []int64
	for _, partition := range table.GetPartitioning().GetPartitions() {
		ids = append(ids, partition.Id)
	}
	return ids
}
