package tidbenc

import (
	"cmp"
	"slices"
	"strings"
)

// Weigher returns the sort key of a text under a collation that is not binary.
type Weigher func(collation, text string) string

// Encoder writes the rows of one version of a table. It is safe for concurrent use if its Weigher is.
type Encoder struct {
	weigh   Weigher
	intKey  int64     // the column of an integer handle, or 0
	handle  []keyPart // the columns of any other clustered key
	stored  []stored  // by ascending id
	indexes []index
}

type stored struct {
	id        int64
	omitsNull bool
}

type index struct {
	id               int64
	unique, writable bool
	parts            []keyPart
}

type keyPart struct {
	id     int64
	prefix int
	FieldType
}

// lossy reports whether a key cannot give the column's value back.
func (p keyPart) lossy() bool {
	exact := !p.Tp.IsString() || p.Collate == "binary" || p.Collate == "utf8mb4_0900_bin" ||
		p.Tp != TypeVarchar && strings.HasSuffix(p.Collate, "_bin")
	return p.prefix > 0 || !exact
}

// NewEncoder keeps nothing of t. Only keys over text whose collation does not end in _bin need weigh.
func NewEncoder(t *Table, weigh Weigher) *Encoder {
	e := &Encoder{weigh: weigh}
	for _, x := range t.Indexes {
		var parts []keyPart
		for _, part := range x.Columns {
			c := &t.Columns[part.Offset]
			parts = append(parts, keyPart{c.ID, part.Length, c.Type})
		}
		if x.Primary && t.IsCommonHandle {
			e.handle = parts
		} else {
			e.indexes = append(e.indexes, index{x.ID, x.Unique, x.State.Writable(), parts})
		}
	}
	for _, c := range t.Columns {
		switch {
		case t.PKIsHandle && c.Type.Flag&FlagPrimaryKey != 0:
			e.intKey = c.ID
		case slices.ContainsFunc(e.handle, func(p keyPart) bool { return p.id == c.ID && !p.lossy() }):
		case c.State.Writable() && !c.Virtual():
			e.stored = append(e.stored, stored{c.ID, c.Default == nil && c.OriginDefault == nil})
		}
	}
	slices.SortFunc(e.stored, func(a, b stored) int { return cmp.Compare(a.id, b.id) })
	return e
}

// AppendHandle writes the end of a row's key. Only a table that is not clustered uses rowID.
func (e *Encoder) AppendHandle(b []byte, row Row, rowID int64) []byte {
	if e.intKey != 0 {
		rowID = int64(row.Get(e.intKey).number)
	}
	if e.handle == nil {
		return AppendIntHandle(b, rowID)
	}
	// The padding tells it from an integer's 8 bytes.
	shortest := len(b) + 9
	b = e.appendParts(b, e.handle, row)
	return append(b, make([]byte, max(0, shortest-len(b)))...)
}

func (e *Encoder) appendParts(b []byte, parts []keyPart, row Row) []byte {
	for i := range parts {
		v := row.Get(parts[i].id)
		if v.kind == text {
			v.body = e.sortKey(&parts[i], v.body)
		}
		b = v.appendKeyDatum(b)
	}
	return b
}

func (e *Encoder) sortKey(p *keyPart, s string) string {
	if p.Collate == "binary" {
		if p.prefix > 0 {
			return s[:min(len(s), p.prefix)]
		}
		return s
	}
	if p.prefix > 0 {
		characters := []rune(s)
		s = string(characters[:min(len(characters), p.prefix)])
	}
	if !strings.Contains(p.Collate, "_0900_") {
		s = strings.TrimRight(s, " ")
	}
	if strings.HasSuffix(p.Collate, "_bin") {
		return s
	}
	return e.weigh(p.Collate, s)
}

// AppendValue writes a row's value. Only a checksum uses the handle.
func (e *Encoder) AppendValue(b []byte, format Format, row Row, handle []byte) []byte {
	cells := make([]cell, 0, 32)
	for _, c := range e.stored {
		if v := row.Get(c.id); v.kind != absent && (v.kind != null || !c.omitsNull) {
			cells = append(cells, cell{c.id, v})
		}
	}
	switch format {
	case Format1:
		return appendFormat1(b, cells)
	case Format2Checksum:
		return appendChecksum(appendFormat2(b, cells), len(b), handle)
	default:
		return appendFormat2(b, cells)
	}
}

// IndexEntry is a row's entry in an index. Value is nil if the index takes only deletes.
type IndexEntry struct{ Key, Value []byte }

// IndexEntries returns those of a row of the table or partition with that id.
// Unlike TiDB's, their values do not repeat the text that a sort key loses.
func (e *Encoder) IndexEntries(id int64, row Row, handle []byte) []IndexEntry {
	entries := make([]IndexEntry, len(e.indexes))
	for i, x := range e.indexes {
		key := appendOrderedInt(append(AppendTablePrefix(make([]byte, 0, 64), id), "_i"...), x.id)
		key = e.appendParts(key, x.parts, row)
		// Any number of rows may have NULL in a unique index.
		distinct := x.unique && !slices.ContainsFunc(x.parts, func(p keyPart) bool { return row.Get(p.id).kind <= null })
		value := []byte("0")
		switch {
		case distinct && e.handle == nil:
			value = be.AppendUint64(nil, be.Uint64(handle)^1<<63)
		case distinct:
			const versionFlag, handleFlag = 125, 127
			value = append(be.AppendUint16([]byte{0, versionFlag, 1, handleFlag}, uint16(len(handle))), handle...)
		case e.handle == nil:
			key = append(append(key, flagInt), handle...)
		default:
			key = append(key, handle...)
		}
		if entries[i].Key = key; x.writable {
			entries[i].Value = value
		}
	}
	return entries
}
