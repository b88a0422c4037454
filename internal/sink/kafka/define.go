package kafka

import (
	"maps"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/addressed"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

var errWatermarksOfParts = destination.Permanentf("TiCDC's watermarks name no part, so readers would take one part's for that of all; " +
	"change the subscription to one part, or leave out watermarks and enable-tidb-extension")

// Passes implements destination.Passer. Readers of DDL messages, a registry and hashed columns may each have a say in any change.
func (w *tableWriter) Passes(changes []*fairfeedv1.TableChange) bool {
	hashesColumns := func(c *fairfeedv1.TableChange) bool { return w.dispatcherOf(c.After).namesColumns() }
	return !w.ddl && w.registry == nil && addressed.IsNeutral(changes) && !slices.ContainsFunc(changes, hashesColumns)
}

// Define has the leading part make the topics match the tables, for every part's rows. The others wait for it meanwhile.
func (w *tableWriter) Define(s destination.Schema) error {
	return w.withTimeout(func() error {
		if w.watermarks && w.part.Count > 1 {
			return errWatermarksOfParts
		}
		w.setTime()
		if w.Passes(s.Changes) {
			err := w.postponed.Drain(w.insert)
			if err == nil {
				_, err = w.tables.Take(s)
			}
			return err
		}
		if s.Listed != nil || !s.Lead {
			if err := w.readRegister(); err != nil {
				return err
			}
			if s.Listed != nil {
				w.loadPages()
				w.loadSharedProgress()
			}
		} else if err := w.checkNoneLost(); err != nil {
			return err
		}
		announced := s.Changes
		s.Changes = w.deletingRehashed(s.Changes)
		step, err := w.tables.Take(s)
		defined := step.Defined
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
		}
		if err := w.separateTopics(defined); err != nil {
			return err
		}
		if s.Listed != nil {
			s.Unseen = s.Unseen || w.followsAnother()
			if err := w.matchList(step, s); err != nil {
				return err
			}
			if err := w.announceList(s); err != nil {
				return err
			}
			return w.noteWidened(s.Listed)
		}
		told, err := w.asReadersTakeThem(announced, s.Departed)
		if err != nil {
			return err
		}
		w.unscanned = nil // A schema change brings the rows of every id that it brings.
		if err := w.checkChangesSeen(s); err != nil {
			return err
		}
		if err := w.checkChanged(s.Changes, defined); err != nil {
			return err
		}
		if err := w.checkWritable(defined); err != nil {
			return err
		}
		heirs := w.findHeirs(s.Changes)
		if err := w.vacate(s, w.tables.Vacated(step, w.register.tables), defined); err != nil {
			return err
		}
		if err := w.emptyEventTopics(w.topicsOf(defined), nil); err != nil {
			return err
		}
		if err := w.enter(defined); err != nil {
			return err
		}
		if err := w.inherit(heirs); err != nil {
			return err
		}
		return w.announce(told, false)
	})
}

// checkChanged finds what would stop the sink at the tables of a schema change, before any row is deleted.
func (w *tableWriter) checkChanged(changes []*fairfeedv1.TableChange, defined []int64) error {
	for _, c := range changes {
		if c.After == nil {
			continue
		}
		id := schema.PhysicalIDs(c.After)[0]
		t := w.tables.ByID[id]
		if w.registry != nil {
			if err := w.compile(t); err != nil {
				return err
			}
		}
		if t.partitioning.namesColumns() && !slices.Contains(defined, id) {
			if err := w.enterSpread(t, true); err != nil {
				return err
			}
		}
	}
	return nil
}

// losingRows returns those of the listed ids whose tables or topics are about to lose rows.
func (w *tableWriter) losingRows(listed, vacated []int64, owed keys.Set) []int64 {
	topics, moved := map[string]bool{}, row.Ranges(vacated)
	for _, id := range vacated {
		topics[w.register.tables[id].Topic] = true
	}
	return slices.DeleteFunc(slices.Clone(listed), func(id int64) bool {
		_, known := w.register.tables[id]
		topic := w.tables.ByID[id].topic
		return !topics[topic] && !moved.Overlaps(row.Range(id)) && (!known || !owed.Overlaps(row.Range(id)))
	})
}

// checkWritable finds what would keep the rows of some ids from their topics. It comes before any that they replace are deleted.
func (w *tableWriter) checkWritable(ids []int64) error {
	if err := w.checkOneTableEach(ids); err != nil {
		return err
	}
	for _, id := range ids {
		t := w.tables.ByID[id]
		if err := w.checkHashed(w.register.spreads[t.FullName()], t); err != nil {
			return err
		}
		if w.registry != nil && t.encoder == nil {
			if err := w.compile(t); err != nil {
				return err
			}
		}
	}
	return nil
}

// matchList makes the topics match the tables with which a stream begins, whatever has happened since the register was written.
func (w *tableWriter) matchList(step addressed.Step, s destination.Schema) error {
	if err := w.checkSkips(); err != nil {
		return err
	}
	if err := w.migrate(); err != nil {
		return err
	}
	if err := w.checkTopicsKept(); err != nil {
		return err
	}
	if err := w.settleUnseen(); err != nil {
		return err
	}
	if err := w.noteRewind(); err != nil {
		return err
	}
	ids, vacated, remade := step.Defined, w.tables.Vacated(step, w.register.tables), w.remadeIDs(s.Listed)
	// The deletes of a table's rows must come while readers have its columns.
	vacated = slices.Compact(slices.Sorted(slices.Values(append(vacated, w.entered(remade)...))))
	owed := w.part.Scope().Owed
	if err := w.checkSeen(append(addressed.Within(ids, owed), vacated...)); err != nil {
		return err
	}
	if !w.eventsOnly {
		remade = slices.Concat(remade, w.tables.Refills(vacated, w.register.tables), w.findUnfilled(ids))
	}
	if err := w.secure(remade); err != nil {
		return err
	}
	if err := w.checkWritable(w.losingRows(ids, vacated, owed)); err != nil {
		return err
	}
	if err := w.vacate(s, vacated, ids); err != nil {
		return err
	}
	if err := w.purgeForgotten(ids); err != nil {
		return err
	}
	if err := w.rebuildEventTopics(ids); err != nil {
		return err
	}
	if err := w.findLost(); err != nil {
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

// entered returns those of some ids that the register has.
func (w *tableWriter) entered(ids []int64) []int64 {
	return slices.DeleteFunc(slices.Clone(ids), func(id int64) bool { return w.register.tables[id].Topic == "" })
}

// follow finds the topics that the leading part has entered. One that has gone since matters only if a row comes for it.
func (w *tableWriter) follow(topics []*description) error {
	if err := w.lookFor(topics); err != nil {
		return err
	}
	defer w.sizeBatches()
	topics = slices.DeleteFunc(topics, func(topic *description) bool { return !topic.exists() })
	if err := w.findTopics(w.client, false, topics...); err != nil {
		return err
	}
	// A batch that landed in a gap would fill it, and hide the loss from the other parts.
	_, err := w.findEnds(slices.DeleteFunc(topics, w.knowsNoEnd))
	return err
}

// vacate deletes the rows of some ids, and then their entries. Those of defined may take their place.
func (w *tableWriter) vacate(s destination.Schema, ids, defined []int64) error {
	if err := w.checkSeen(ids); err != nil {
		return err
	}
	if err := w.makeWay(s, ids, defined); err != nil {
		return err
	}
	if len(ids) == 0 {
		return w.commit()
	}
	// A table may be destroyed while another is only renamed.
	cleared := slices.Concat(slices.DeleteFunc(slices.Clone(ids), w.tables.Spares), slices.Concat(slices.Collect(maps.Values(s.FormerIDs))...))
	b := w.findBookmark(clearing{Cleared: keys.Share{Ranges: row.Ranges(cleared)}, BeforeTS: w.tables.TS + 1})
	if err := w.purge(ids, w.findLeft(s.Changes), b, w.findRekeyed(ids, defined)); err != nil {
		return err
	}
	for _, id := range ids {
		entry := w.register.tables[id]
		if w.isIntact(w.topics[entry.Topic]) {
			w.register.vacated[entry.Topic] = w.tables.TS
			w.enterTopic(entry.Topic, w.register.topics[entry.Topic])
		}
		if (b.Met[id] || w.eventsOnly || w.tables.Spares(id)) && !w.register.spreads[entry.Name].Used {
			w.putSpread(entry.Name, w.usedSpread(entry))
		}
		w.removeTable(id)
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
		if err := w.replaceLost(w.part.Scope().Territory.Bounds().Subtract(bounds)); err != nil {
			return err
		}
		ids := w.entered(w.tables.Within(bounds))
		if w.part.Skips.Any() {
			return w.clearLeftOut(ids, cleared, beforeTS)
		}
		if err := w.purge(ids, nil, w.findBookmark(clearing{Cleared: cleared, BeforeTS: beforeTS}), nil); err != nil {
			return err
		}
		w.saveProgress() // It is repeated until the rows that follow it are acknowledged.
		return w.clearLeftOut(ids, cleared, beforeTS)
	})
}
