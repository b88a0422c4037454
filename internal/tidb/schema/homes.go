package schema

import (
	"fmt"
	"hash/crc32"
)

// Homes has the table that each physical id belongs to.
type Homes map[int64]home

type home struct {
	database int64
	table    string
}

// Load takes one row of a snapshot of Keys.
func (h Homes) Load(key, value []byte) {
	if p, ok := parseKey(key); ok && p.table != 0 {
		if table := parseDefinition(value); table != nil {
			for _, id := range PhysicalIDs(table.Table) {
				h[id] = home{p.database, table.Name}
			}
		}
	}
}

// Mark returns a checksum of id's home, or of its having none. Records of imports store it.
func (h Homes) Mark(id int64) uint32 {
	return crc32.ChecksumIEEE(fmt.Appendf(nil, "%d.%s", h[id].database, h[id].table))
}
