package schema

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

var allTables = keys.Set{TableKeys}

// Import is a sign that keys are being put in place which no feed carries.
type Import struct {
	// What names it to people.
	What string
	// It fills the tables whose ids are from FirstID to LastID, and every prefix that Keys touches.
	FirstID, LastID int64
	Keys            keys.Set
}

func (i *Import) fills(d *Definition) []string {
	switch {
	case i == nil:
		return nil
	case i.FirstID <= d.Id && d.Id <= i.LastID:
		return d.prefixes(allTables)
	case len(i.Keys) == 0:
		return nil
	}
	return d.prefixes(i.Keys)
}

// Filled is the keys that an import which named no table may have written. The prefixes that Labelled touches have a scan of their own.
type Filled struct{ Keys, Labelled keys.Set }

// prefixes has the global indexes too, if any partition is filled.
func (f Filled) prefixes(d *Definition) []string {
	prefixes := d.prefixes(f.Keys)
	if len(prefixes) > 0 && d.Partitioning != nil {
		prefixes = append(prefixes, d.prefixes(keys.Set{IDKeys(d.Id, d.Id)})...)
	}
	return slices.DeleteFunc(prefixes, func(prefix string) bool { return meets(f.Labelled, prefix) })
}

// Importing reports whether d is a table that an import is filling.
func (d *Definition) Importing() bool { return d != nil && len(d.importing) > 0 }

// Awaits returns the import, if any, that is filling the table within some keys.
func (d *Definition) Awaits(within keys.Set, withIndexes bool) (what string) {
	if slices.ContainsFunc(d.importing, func(p string) bool { return (withIndexes || len(p) == rowsPrefixEnd) && meets(within, p) }) {
		return d.importer
	}
	return ""
}

// LoadImports takes those that are under way at the snapshot's timestamp, as an Update has them.
func (s *Schema) LoadImports(imports map[string]*Import) {
	maps.Copy(s.imports, imports)
	maps.DeleteFunc(s.imports, func(_ string, i *Import) bool { return i == nil })
}

// importPlaces returns the tables that u's imports concern.
func (s *Schema) importPlaces(u Update) (places []place) {
	var concerned []*Import
	for name, next := range u.Imports {
		if next != nil || s.imports[name] != nil {
			concerned = append(concerned, next, s.imports[name])
		}
	}
	for _, filled := range u.Filled {
		concerned = append(concerned, &Import{Keys: filled.Keys})
	}
	if len(concerned) == 0 {
		return nil
	}
	for id, d := range s.databases {
		for _, table := range d.tables {
			if slices.ContainsFunc(concerned, func(i *Import) bool { return len(i.fills(table)) > 0 }) {
				places = append(places, place{id, table.Id})
			}
		}
	}
	return places
}

// markImports brings the tables at p into line with the imports.
func (s *Schema) markImports(p place) {
	d := s.databases[p.database]
	switch {
	case d == nil:
	case p.table == 0:
		for id, table := range d.tables {
			d.tables[id] = s.marked(table)
		}
	case d.tables[p.table] != nil:
		d.tables[p.table] = s.marked(d.tables[p.table])
	}
}

func (s *Schema) marked(d *Definition) *Definition {
	var importer string
	var importing []string
	for _, name := range slices.Sorted(maps.Keys(s.imports)) {
		if prefixes := s.imports[name].fills(d); len(prefixes) > 0 {
			importer, importing = cmp.Or(importer, s.imports[name].What), append(importing, prefixes...)
		}
	}
	if d.mode != normalMode {
		importer, importing = cmp.Or(importer, "an import or restore that has set the table's mode"), d.prefixes(allTables)
	}
	slices.Sort(importing)
	if importing = slices.Compact(importing); importer == d.importer && slices.Equal(importing, d.importing) {
		return d
	}
	next := *d
	next.importer, next.importing = importer, importing
	return &next
}

// findImported returns the prefixes whose last import ends with u.
func findImported(u Update, before, after map[int64]*Definition) map[string]bool {
	imported := make(map[string]bool)
	for _, table := range before {
		for _, prefix := range table.importing {
			imported[prefix] = true
		}
	}
	for _, table := range after {
		for _, filled := range u.Filled {
			for _, prefix := range filled.prefixes(table) {
				imported[prefix] = true
			}
		}
		for _, prefix := range table.importing {
			delete(imported, prefix)
		}
	}
	return imported
}
