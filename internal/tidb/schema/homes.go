package schema

import "github.com/fairfeed/fairfeed/internal/model/keys"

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

// Moved returns the keys of those of ids that have a home, and had another or none before.
func (h Homes) Moved(before Homes, ids []int64) keys.Set {
	var moved []keys.Range
	for _, id := range ids {
		if now, has := h[id]; has && now != before[id] {
			moved = append(moved, IDKeys(id, id))
		}
	}
	return keys.NewSet(moved...)
}
