package kafka

import (
	"maps"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

var errWatermarksOfParts = destination.Permanentf("TiCDC's watermarks name no part, so readers would take one part's for that of all; " +
	"change the subscription to one part, or leave out watermarks and enable-tidb-extension")

// Define has the leading part make the topics match the tables, for every part's rows. The others wait for it meanwhile.
func (w *tableWriter) Define(s destination.Schema) error {
	return w.withTimeout(func() error {
		if w.watermarks && w.part.Count > 1 {
			return errWatermarksOfParts
		}
		w.setTime()
		if w.definedTS = s.TS; s.Listed != nil || !s.Lead {
			if err := w.readRegister(); err != nil {
				return err
			}
		} else if err := w.checkNoneLost(); err != nil {
			return err
		}
		emptied, defined, err := w.takeDefinitions(s)
		switch {
		case err != nil:
			return err
		case !s.Lead:
			unmigrated, err := w.findUnmigrated()
			if err != nil {
				return err
			}
			maps.Copy(w.register.tables, unmigrated)
			return w.follow(w.topicsOf(defined))
		case s.Listed != nil:
			return w.matchList(defined)
		}
		w.unscanned = nil // A schema change brings the rows of every id that it brings.
		if err := w.checkChangesSeen(s); err != nil {
			return err
		}
		if err := w.vacate(append(emptied, w.findDisplaced(defined)...), defined); err != nil {
			return err
		}
		if err := w.emptyEventTopics(w.topicsOf(defined), nil); err != nil {
			return err
		}
		return w.enter(defined)
	})
}

// matchList makes the topics match the tables with which a stream begins, whatever has happened since the register was written.
func (w *tableWriter) matchList(ids []int64) error {
	if err := w.migrate(); err != nil {
		return err
	}
	if err := w.settleUnseen(); err != nil {
		return err
	}
	vacated := w.findUnlisted()
	vacated = append(vacated, w.findDisplaced(ids)...)
	owed, err := w.findOwed()
	if err != nil {
		return err
	}
	cleared := slices.DeleteFunc(slices.Clone(ids), func(id int64) bool { return !owed.Overlaps(row.Range(id)) })
	if err := w.checkSeen(append(cleared, vacated...)); err != nil {
		return err
	}
	if err := w.owe(w.findRefills(vacated)); err != nil {
		return err
	}
	if err := w.vacate(vacated, ids); err != nil {
		return err
	}
	if err := w.rebuildEventTopics(ids); err != nil {
		return err
	}
	if err := w.findLost(); err != nil {
		return err
	}
	if owed, err = w.findOwed(); err != nil {
		return err
	}
	w.unscanned = keys.Set{keys.Everything}.Subtract(owed)
	if len(w.lost) > 0 {
		return w.replaceLost(w.unscanned)
	}
	if err := w.enter(ids); err != nil {
		return err
	}
	return w.noteAllSeen()
}

// follow finds the topics that the leading part has entered. One that has gone since matters only if a row comes for it.
func (w *tableWriter) follow(topics []*description) error {
	if err := w.lookFor(topics); err != nil {
		return err
	}
	defer w.sizeBatches()
	return w.findTopics(w.client, false, slices.DeleteFunc(topics, func(topic *description) bool { return !topic.exists() })...)
}

// takeDefinitions returns the physical ids whose rows go, and those that have come or got another address.
func (w *tableWriter) takeDefinitions(s destination.Schema) (emptied, defined []int64, _ error) {
	changes := s.Changes
	if s.Listed != nil {
		w.tables = map[int64]*table{}
	}
	for _, listed := range s.Listed {
		changes = append(changes, &fairfeedv1.TableChange{After: listed})
	}
	addresses := map[int64]string{}
	for _, change := range changes {
		for _, id := range schema.PhysicalIDs(change.Before) {
			if t := w.tables[id]; t != nil {
				addresses[id] = t.address
			}
			delete(w.tables, id)
		}
		if change.Overwritten {
			continue
		}
		if emptied = append(append(emptied, change.EmptiedPartitions...), schema.Scanned(change)...); change.Emptied {
			emptied = append(emptied, schema.PhysicalIDs(change.Before)...)
		}
	}
	for _, id := range emptied {
		delete(addresses, id)
	}
	for _, change := range changes {
		if change.After == nil {
			continue
		}
		t, err := w.newTable(change.After)
		if err != nil {
			return nil, nil, err
		}
		for _, id := range schema.PhysicalIDs(change.After) {
			if w.tables[id] = t; addresses[id] != t.address {
				defined = append(defined, id)
			}
		}
	}
	return emptied, defined, nil
}

// findUnlisted returns the ids that a subscription of this name has written, and that the stream no longer has.
func (w *tableWriter) findUnlisted() (ids []int64) {
	for id, entry := range w.register.tables {
		switch {
		case w.tables[id] != nil:
		case entry.Subscription == w.part.Name:
			ids = append(ids, id)
		default:
			w.register.strangers[entry.tableName] = append(w.register.strangers[entry.tableName], id)
		}
	}
	return ids
}

// findDisplaced returns those of some ids that have rows under another address, and the ids that others have left under their names.
func (w *tableWriter) findDisplaced(defined []int64) (ids []int64) {
	for _, id := range defined {
		t := w.tables[id]
		name := t.name()
		for _, stranger := range w.register.strangers[name] {
			if w.tables[stranger] == nil {
				ids = append(ids, stranger)
			}
		}
		if delete(w.register.strangers, name); w.register.tables[id].Address != t.address {
			ids = append(ids, id)
		}
	}
	return ids
}

// vacate deletes the rows of some ids, and then their entries. Those of defined may take their place.
func (w *tableWriter) vacate(ids, defined []int64) error {
	ids = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(ids))), func(id int64) bool { return w.register.tables[id].Topic == "" })
	if err := w.checkSeen(ids); err != nil {
		return err
	}
	if len(ids) == 0 {
		return w.commit()
	}
	b := w.findBookmark(clearing{Cleared: keys.Share{Ranges: row.Ranges(ids)}, BeforeTS: w.definedTS + 1})
	if err := w.purge(ids, b, w.findRekeyed(ids, defined)); err != nil {
		return err
	}
	for _, id := range ids {
		entry := w.register.tables[id]
		if w.isIntact(w.topics[entry.Topic]) {
			w.register.vacated[entry.Topic] = w.definedTS
		}
		if (b.Met[id] || w.eventsOnly) && !w.register.spreads[entry.tableName].Used {
			if err := w.putSpread(entry.tableName, w.usedSpread(entry)); err != nil {
				return err
			}
		}
		if err := w.removeTable(id); err != nil {
			return err
		}
	}
	if err := w.commit(); err != nil {
		return err
	}
	w.forget(b)
	return nil
}

// ClearTables deletes this part's rows. Those that the leading part has found to be of no table are gone already.
func (w *tableWriter) ClearTables(cleared keys.Share, _ []int64, beforeTS uint64) error {
	return w.withTimeout(func() error {
		w.setTime()
		bounds := cleared.Bounds()
		if len(w.lost) > 0 {
			scope, err := w.part.Scope()
			if err == nil {
				err = w.replaceLost(scope.Territory.Bounds().Subtract(bounds))
			}
			if err != nil {
				return err
			}
		}
		ids := slices.DeleteFunc(slices.Sorted(maps.Keys(w.tables)), func(id int64) bool {
			return w.register.tables[id].Topic == "" || !bounds.Overlaps(row.Range(id))
		})
		if err := w.purge(ids, w.findBookmark(clearing{Cleared: cleared, BeforeTS: beforeTS}), nil); err != nil {
			return err
		}
		w.saveProgress() // It is repeated until the rows that follow it are acknowledged.
		return w.clearLeftOut(ids, cleared, beforeTS)
	})
}
