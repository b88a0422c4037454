package schema

import "github.com/fairfeed/fairfeed/internal/model/keys"

// DatabaseKeys is the part of Keys that defines the databases.
var DatabaseKeys = keys.Prefix([]byte("mDBs"))

// Databases returns their names, also of those that have no table.
func (s *Schema) Databases() (names []string) {
	for _, d := range s.databases {
		if d.visible {
			names = append(names, d.name)
		}
	}
	return names
}
