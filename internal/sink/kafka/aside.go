package kafka

import (
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/addressed"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/internal/tidb/archive"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// A table that is renamed leaves an archive's rows under its former name, where the next table's would replace them.
// So they are set aside before that one comes: each is deleted, and inserted under a name of their own, in one transaction.
// They do not move with their table, since only its rows' values say in which partitions its later changes will be.
// Readers of DDL messages rename their own table instead, and announce keeps compaction from the records.

// aside is where the rows of one name go.
type aside struct {
	from, to *fairfeedv1.Table
	topic    *description
	schemas  encoding.SchemaIDs
}

// makeWay notes the names that tables leave with their rows, and sets those aside if another table takes the name.
func (w *tableWriter) makeWay(s destination.Schema, vacated, defined []int64) error {
	if !w.part.Skips.Any() || w.eventsOnly || w.ddl {
		w.noteDeparted(s, vacated)
		return nil
	}
	online, renamed, removed, lost := map[int64]bool{}, map[int64]bool{}, map[int64]bool{}, map[addressed.Name][]int64{}
	addresses := map[addressed.Name]string{}
	for _, c := range s.Changes {
		online[c.Before.GetId()] = c.OnlineChange
		for _, id := range schema.Removed(c) {
			removed[id] = true
		}
	}
	for _, id := range vacated {
		entry, t := w.register.tables[id], w.tables.ByID[id]
		held := w.register.spreads[entry.Name]
		if t != nil && t.Id == held.TableID && t.FullName() != entry.Name && !online[t.Id] {
			renamed[t.Id] = true
		}
		if !w.tables.IsAhead(entry.Entry) && w.tables.Spares(id) {
			addresses[entry.Name] = entry.Address
		}
		if !removed[id] && !w.tables.IsAhead(entry.Entry) && (t == nil || t.FullName() != entry.Name) {
			lost[entry.Name] = append(lost[entry.Name], id)
		}
		if held.LeftIn == "" && (renamed[held.TableID] || s.Departed[held.TableID] || t == nil && (s.Unseen || entry.SubscriptionID != w.part.ID)) {
			held.LeftIn = entry.Topic
			w.putSpread(entry.Name, held)
		}
	}
	for _, id := range defined {
		t := w.tables.ByID[id]
		var moving keys.Set
		held, former := w.register.spreads[t.FullName()], addresses[t.FullName()]
		if former == "" && held.LeftIn != "" && w.returns(t) {
			former = held.Address
		}
		switch {
		case held.TableID != 0 && held.TableID != t.Id && (held.LeftIn != "" || renamed[t.Id]),
			held.TableID != 0 && former != "" && !w.keepsKeys(t, held, former), s.Listed != nil && w.replaysNarrower(t.Table.Table):
			moving = keys.Set{keys.Everything}
		case held.TableID == t.Id && held.LeftIn != "" && !w.part.Skips.Delete && w.returns(t): // Those rows have missed its deletes.
			if moving = (keys.Set{keys.Everything}); s.Listed != nil {
				if err := w.secure(schema.PhysicalIDs(t.Table.Table)); err != nil {
					return err
				}
			}
		case t.KeyColumns == nil: // Rows that get other ids come again under other keys.
			moving = row.Ranges(lost[t.FullName()])
		}
		delete(addresses, t.FullName())
		if delete(lost, t.FullName()); len(moving) > 0 {
			if err := w.moveAside(t, moving); err != nil {
				return err
			}
		}
	}
	return nil
}

// noteDeparted has the messages set a table aside whenever another takes its name.
func (w *tableWriter) noteDeparted(s destination.Schema, vacated []int64) {
	for _, id := range vacated {
		name := w.register.tables[id].Name
		if held := w.register.spreads[name]; (s.Unseen || s.Departed[held.TableID]) && w.tables.ByID[id] == nil && held.Told != nil && !held.Told.Departed {
			held.Told.Departed = true
			w.putSpread(name, held)
		}
	}
}

// returns reports whether t has been away from its name, other than later in the stream.
func (w *tableWriter) returns(t *table) bool {
	return !slices.ContainsFunc(schema.PhysicalIDs(t.Table.Table), func(id int64) bool {
		entry := w.register.tables[id]
		return entry.Name == t.FullName() || w.tables.IsAhead(entry.Entry)
	})
}

// keepsKeys reports whether t's records are sure to replace those that were written under a former address.
func (w *tableWriter) keepsKeys(t *table, held spread, former string) bool {
	first, _, found := held.find(t)
	if former == t.Address || !found || held.Address != former || w.registry != nil {
		return former == t.Address
	}
	protocol := w.protocolOf(w.register.topics[t.topic])
	return (&table{Table: addressed.Describe(first)}).keyForm(protocol) == t.keyForm(protocol)
}

// moveAside takes the rows of some of the store's keys from t's name. The next writer finishes it, since the spreads change last.
func (w *tableWriter) moveAside(t *table, moving keys.Set) error {
	from, held := w.topicsNamed([]string{t.topic}), w.register.spreads[t.FullName()]
	if err := w.lookFor(from); err != nil || !w.isIntact(from[0]) {
		return err
	}
	held.Used = true
	if _, err := w.nextSpread(held, t); err != nil { // It would stop the sink after the deletes.
		return err
	}
	a, err := w.provideAside(t, held.TableID)
	if err != nil {
		return err
	}
	b := w.findBookmark(clearing{Cleared: keys.Share{Ranges: moving}, BeforeTS: w.tables.TS + 1, Purpose: a.to.Database + "." + a.to.Name})
	if err := w.purgeTopic(from[0], nil, true, &purge{bookmark: b, only: a.takes, aside: a}); err != nil {
		return err
	}
	w.register.vacated[a.topic.name] = w.tables.TS
	w.putSpread(nameOf(a.to), spread{TableID: held.TableID, LeftIn: a.topic.name})
	if moving[0] == keys.Everything {
		held.TableID, held.LeftIn = 0, ""
		w.putSpread(t.FullName(), held)
	}
	if err := w.commit(); err != nil {
		return err
	}
	w.forget(b)
	return nil
}

// provideAside takes a name that has had no rows, since a replay may set one table aside again.
func (w *tableWriter) provideAside(t *table, id int64) (_ *aside, err error) {
	a := &aside{from: t.Table.Table, to: archive.Aside(t.Table.Table, id)}
	for first, n := a.to.Name, 2; w.register.spreads[nameOf(a.to)].Format != 0; n++ {
		a.to.Name = fmt.Sprint(first, "_", n)
	}
	name := w.dispatcherOf(a.from).topicOf(a.to)
	// With Avro a topic takes one table. And the readers of a live topic must not get values again that have since been withheld.
	if name == t.topic && (w.registry != nil || w.part.Scope().Withholds) {
		name = dispatcher{topic: name + ".{table}"}.topicOf(a.to)
	}
	topics := w.topicsNamed([]string{name})
	if err := w.findTopics(w.client, w.createTopic, topics...); err != nil {
		return nil, err
	}
	w.sizeBatches()
	if _, err := w.adopt(topics); err != nil {
		return nil, err
	}
	a.topic = topics[0]
	a.schemas, err = w.registry.Copy(w.ctx, w.env, t.topic, name, a.to.Name)
	return a, err
}

// takes is true of every record in Avro. Those name no table, and their topic has only one.
func (a *aside) takes(record *kgo.Record) bool {
	if a.schemas != nil {
		return true
	}
	database, table := encoding.TableIn(record.Value)
	return database == a.from.Database && table == a.from.Name
}

// appendMoved keeps a row's partition, so that in one topic its insert follows its delete.
func (p *purge) appendMoved(records []*kgo.Record, last *kgo.Record, partition int32) ([]*kgo.Record, error) {
	a, h := p.aside, readHeaders(last)
	if a == nil {
		return records, nil
	}
	key, value, ok := p.protocol.Move(last.Key, last.Value, a.from, a.to, max(p.tables.TS, h.version.CommitTS), p.records.now.UnixMilli())
	if !ok {
		return nil, p.errUnreadable(last, partition)
	}
	record := p.records.newRecord(a.schemas.Apply(key), a.schemas.Apply(value), encoding.OpName(fairfeedv1.Change_SNAPSHOT), p.tables.TS)
	return append(records, p.rows.address(record, h.keyBytes, a.topic.name, partition%int32(p.register.topics[a.topic.name].Partitions))), nil
}

// findLeft returns the topics in which the tables that lose rows to a schema change have left some under other names.
func (w *tableWriter) findLeft(changes []*fairfeedv1.TableChange) (topics []string) {
	if !w.part.Skips.Any() || w.eventsOnly {
		return nil
	}
	changes = slices.DeleteFunc(slices.Clone(changes), w.part.Keeps)
	for _, held := range w.register.spreads {
		if held.LeftIn != "" && slices.ContainsFunc(changes, func(c *fairfeedv1.TableChange) bool { return c.Before.GetId() == held.TableID }) {
			topics = append(topics, held.LeftIn)
		}
	}
	return topics
}

// followsAnother reports whether a list is the first since a former subscription's. Nobody has seen the DDLs between the two.
func (w *tableWriter) followsAnother() bool {
	for id, entry := range w.register.tables {
		if entry.SubscriptionID != w.part.ID && (entry.Subscription == w.part.Name || w.tables.ByID[id] != nil) {
			return true
		}
	}
	return false
}
