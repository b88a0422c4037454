package binlog

import (
	"errors"

	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

// Rows is some changes of one kind to one table.
type Rows struct {
	Database, Table string

	kind   byte
	layout *tableMap
	body   cursor
}

// Inserts reports whether the rows are all new.
func (r Rows) Inserts() bool { return r.kind == insertEvent }

// Image is a row, and its partition's place among the table's, from 0.
type Image struct {
	Row       tidbenc.Row
	Partition int
}

// Change lacks the Row of Before if it is an insert, and that of After if it is a delete.
type Change struct{ Before, After Image }

type tableMap struct {
	database, name string
	cells          []cellFormat
}

func parseTableMap(c cursor) *tableMap {
	c.take(2)
	m := &tableMap{database: string(c.counted(1))}
	c.take(1)
	m.name = string(c.counted(1))
	c.take(1)
	types := c.take(c.packed())
	details := cursor(c.take(c.packed()))
	for _, t := range types {
		m.cells = append(m.cells, parseCellFormat(tidbenc.Type(t), &details))
	}
	return m
}

// Decode takes the table's visible columns, in order.
func (r Rows) Decode(columns []tidbenc.Column) ([]Change, error) {
	const partitionTag = 1
	c, hasBefore, hasAfter := r.body, r.kind != insertEvent, r.kind != deleteEvent
	c.take(2)
	var change Change
	if extra := c.take(int(c.little(2)) - 2); len(extra) > 0 && extra[0] == partitionTag {
		// Only an update has two.
		change.After.Partition, change.Before.Partition = int(le.Uint16(extra[1:])), int(le.Uint16(extra[len(extra)-2:]))
	}
	// The hidden columns of indexes over expressions come last, and only in some rows.
	logged := c.packed()
	inBefore := c.bitmap(logged)
	inAfter := inBefore
	if hasBefore && hasAfter {
		inAfter = c.bitmap(logged)
	}
	if logged < len(columns) || inBefore.count(len(columns)) < len(columns) || inAfter.count(len(columns)) < len(columns) {
		return nil, errors.New("the binary log lacks some columns; leave binlog_row_image as FULL")
	}
	var lastID int64
	for i := range columns {
		lastID = max(lastID, columns[i].ID)
	}
	next := func(present bitmap) tidbenc.Row {
		row, nulls := make(tidbenc.Row, lastID), c.bitmap(present.count(logged))
		for i := range columns {
			if row[columns[i].ID-1] = tidbenc.Null(); !nulls.has(i) {
				row[columns[i].ID-1] = c.cell(r.layout.cells[i], &columns[i].Type)
			}
		}
		for i := len(columns); i < logged; i++ {
			if present.has(i) && !nulls.has(present.count(i)) {
				c.cell(r.layout.cells[i], &tidbenc.FieldType{Charset: "ascii"})
			}
		}
		return row
	}
	var changes []Change
	for len(c) > 0 {
		if hasBefore {
			change.Before.Row = next(inBefore)
		}
		if hasAfter {
			change.After.Row = next(inAfter)
		}
		changes = append(changes, change)
	}
	return changes, nil
}
