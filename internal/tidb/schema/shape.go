package schema

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
)

// A store with very many tables has a copy of the same few for each tenant. The columns and indexes are most of a
// definition's text, and nearly all of its memory. So a snapshot reads and keeps them once for all the tables that agree on them.

// shapes has the first table that was read with each shape. A nil one keeps none.
type shapes map[shapeKey]*Definition

type shapeKey struct {
	text digest
	// pkIsHandle adds an index that the text lacks.
	pkIsHandle bool
}

// parse is parseDefinition.
func (m shapes) parse(text []byte) *Definition {
	if m == nil {
		return parseDefinition(text)
	}
	var stored storedTable
	hash := sha256.New()
	rest := cutShape(text, func(shape []byte) { hash.Write(shape) })
	if json.Unmarshal(rest, &stored) != nil || stored.Columns != nil || stored.Indexes != nil {
		return parseDefinition(text)
	}
	key := shapeKey{digest(hash.Sum(nil)), stored.PKIsHandle}
	if like := m[key]; like != nil {
		if table, err := stored.outline(); table != nil && err == nil {
			if table.Partitioning, err = stored.Partition.proto(stored.ID); err == nil {
				table.Columns, table.VirtualColumns, table.Indexes = like.Columns, like.VirtualColumns, like.Indexes
				d := stored.define(table)
				d.indexIDs, d.globalIndexIDs = like.indexIDs, like.globalIndexIDs
				return d
			}
		}
	}
	d := parseDefinition(text)
	if d != nil && d.Err == nil {
		m[key] = d
	}
	return d
}

// cutShape returns a definition with null for its lists of columns and of indexes, and gives take each with its name.
// It only counts brackets. Whoever decodes the parts finds out whether they are JSON.
func cutShape(text []byte, take func([]byte)) (rest []byte) {
	depth, name, list, copied := 0, 0, 0, 0
	for i := 0; i < len(text); i++ {
		switch text[i] {
		case '"':
			if depth == 1 {
				name = i
			}
			for i++; i < len(text) && text[i] != '"'; i++ {
				if text[i] == '\\' {
					i++
				}
			}
		case '[', '{':
			if depth++; depth == 2 {
				list = i
			}
		case ']', '}':
			if depth--; depth == 1 && name < list && isShape(text[name:list]) {
				take(text[name : i+1])
				rest, copied = append(append(rest, text[copied:list]...), "null"...), i+1
			}
		}
	}
	return append(rest, text[copied:]...)
}

func isShape(name []byte) bool {
	return bytes.Equal(name, []byte(`"cols":`)) || bytes.Equal(name, []byte(`"index_info":`))
}
