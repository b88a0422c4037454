package kafka

import (
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// An archive keeps the rows of a table's former partitions until the whole table's go. Those ids have no entries by then,
// so one of the table's present ids has the offsets from which a purge must read for them.

// findHeirs returns, by that id, the entries of a table before a schema change.
func (w *tableWriter) findHeirs(changes []*fairfeedv1.TableChange) map[int64][]tableEntry {
	heirs := map[int64][]tableEntry{}
	for _, c := range changes {
		if c.After == nil || !w.part.Keeps(c) || c.Removal != fairfeedv1.TableChange_REMOVAL_UNSPECIFIED || nameOf(c.Before) != nameOf(c.After) {
			continue
		}
		heir := schema.PhysicalIDs(c.After)[0]
		for _, id := range schema.PhysicalIDs(c.Before) {
			heirs[heir] = append(heirs[heir], w.register.tables[id])
		}
	}
	return heirs
}

func (w *tableWriter) inherit(heirs map[int64][]tableEntry) error {
	for id, former := range heirs {
		entry := w.register.tables[id]
		for _, earlier := range former {
			if earlier.Topic == entry.Topic && entry.lowerFrom(earlier.From) {
				w.putTable(id, entry)
			}
		}
	}
	return w.commit()
}
