package schema

import (
	"fmt"
	"hash/crc32"
)

// Homes has the table that each physical id belongs to. A database's name is under the negative of its id.
type Homes map[int64]home

type home struct {
	place
	name string
}

// Load takes one row of a snapshot of Keys.
func (h Homes) Load(key, value []byte) {
	switch p, ok := parseKey(key); {
	case !ok:
	case p.table == 0:
		d := new(database)
		if d.define(p.database, key, value); d.visible {
			h[-p.database] = home{p, d.name}
		}
	default:
		if table := parseDefinition(cutShape(value, func([]byte) {})); table != nil {
			for _, id := range PhysicalIDs(table.Table) {
				h[id] = home{p, table.Name}
			}
		}
	}
}

// Mark returns a checksum of id's home, or of its having none. Records of imports store it.
func (h Homes) Mark(id int64) uint32 {
	return crc32.ChecksumIEEE(fmt.Appendf(nil, "%d.%s%s", h[id].database, h[id].name, h[-h[id].database].name))
}

// Moves finds the ids that have not always had their last homes.
type Moves struct {
	last    Homes
	byPlace map[place][]int64
	moved   map[int64]bool
}

// NewMoves takes the homes at the end of some history.
func NewMoves(last Homes) *Moves {
	m := &Moves{last, make(map[place][]int64), make(map[int64]bool)}
	for id, home := range last {
		m.byPlace[home.place] = append(m.byPlace[home.place], id)
	}
	return m
}

// Take takes a version of some definition, in any order. The value of a delete is empty.
func (m *Moves) Take(key, value []byte) {
	p, _ := parseKey(key)
	then := make(Homes)
	if len(value) > 0 {
		then.Load(key, value)
	}
	for _, id := range m.byPlace[p] {
		m.moved[id] = m.moved[id] || then[id] != m.last[id]
	}
}

// Has reports whether some version gave id, or its database, another name or none.
func (m *Moves) Has(id int64) bool { return m.moved[id] || m.moved[-m.last[id].database] }
