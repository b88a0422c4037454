package kafka

import (
	"slices"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/addressed"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// spread says how the rows under one table's name are divided among a topic's partitions. It outlasts keys and ids.
//
// Flink and Kafka Connect find a row by its values, and take partitions in any order. If a row's delete under a former key were
// the last of its records in some partition, they could lose it. So rows are hashed by the name's first key for as long as the
// present one includes that. After any other key, no hash leads to a row's earlier records, so each record must go to every partition.
// So it is if the URI hashes other columns, and those are replaced.
// That is wrong for a reader with a state for each partition, so the sink stops unless the URI asks for it.
type spread struct {
	Format  int          `json:"format"`
	TopicID string       `json:"topic_id"`
	By      partitioning `json:"by,omitzero"`
	// First is a fairfeed.v1.Table with just the columns that were first hashed, and Address its schema.Address.
	First   []byte `json:"first"`
	Address string `json:"address"`
	// KeyForm stands in for both if the register was lost, and every record of the name has a key of that form, by which it was hashed.
	KeyForm string `json:"key_form,omitempty"`
	// Columns says what those are now called, in the table of TableID.
	Columns []columnName `json:"columns"`
	TableID int64        `json:"table_id,string"`
	// Used says that the topic has records of some id that has since been vacated.
	Used       bool `json:"used,omitempty"`
	Everywhere bool `json:"everywhere,omitempty"`
	// Mixed says that a sink of events has hashed the name's records in several ways. For copies that is as bad as Everywhere.
	Mixed bool `json:"mixed,omitempty"`
	// Checked is false if an earlier release began it. That let rows move between partitions unasked, and its manual told readers what to do.
	Checked bool `json:"checked,omitempty"`
	// LeftIn is the topic in which the table of TableID has left an archive's rows, if it no longer has the name.
	LeftIn string `json:"left_in,omitempty"`
	// WidenedTS is about when new rules last gave an archive more of the table, and WidenedIn the generation that has had the rows since.
	WidenedTS uint64 `json:"widened_ts,omitempty,string"`
	WidenedIn uint64 `json:"widened_in,omitempty"`
	// KeyMark follows the name in an archive's keys, once DDL messages have renamed a table from it. So compaction spares that one's records.
	KeyMark string `json:"key_mark,omitempty"`
	// Told is nil unless the sink sends DDL messages, and its readers have had a table of that name.
	Told *told `json:"told,omitempty"`
}

type columnName struct {
	ID   int64  `json:"id"`
	Name string `json:"name"`
}

func newSpread(t *table, topicID string) spread {
	first := &fairfeedv1.Table{Database: t.Database, Name: t.Name}
	key := &fairfeedv1.Index{Primary: true}
	for _, place := range t.hashed {
		c := t.Columns[place]
		first.Columns = append(first.Columns, &fairfeedv1.Column{
			Name: c.Name, Type: c.Type, Length: c.Length, Scale: c.Scale, Members: c.Members, Nullable: c.Nullable, Unsigned: c.Unsigned,
		})
		first.Indexes, key.Parts = []*fairfeedv1.Index{key}, append(key.Parts, &fairfeedv1.Index_Part{Column: c.Name})
	}
	encoded, _ := proto.Marshal(first) // It has been received, so its text is valid.
	return spread{TopicID: topicID, First: encoded, Address: t.Address, Checked: true}.naming(t, t.hashed)
}

func (s spread) naming(t *table, places []int) spread {
	s.By, s.TableID, s.Columns, s.LeftIn = t.partitioning, t.Id, nil, ""
	for _, place := range places {
		s.Columns = append(s.Columns, columnName{t.Columns[place].Id, t.Columns[place].Name})
	}
	return s
}

// find returns the columns that were first hashed, and their places in t. It reports false unless t is still hashed by those,
// or by a key that has them all, and their values are written alike.
func (s spread) find(t *table) (first *fairfeedv1.Table, places []int, ok bool) {
	first = new(fairfeedv1.Table)
	if s.First == nil || proto.Unmarshal(s.First, first) != nil || len(first.Columns) != len(s.Columns) {
		return nil, nil, false
	}
	for i, wanted := range s.Columns {
		place := s.placeOf(wanted, t)
		if place < 0 || !schema.WrittenAlike(first.Columns[i], t.Columns[place]) {
			return nil, nil, false
		}
		places = append(places, place)
	}
	switch same := s.By.equal(t.partitioning); {
	case s.By.byKey() || t.partitioning.byKey():
		return first, places, same && (places == nil) == (t.KeyColumns == nil)
	case t.lacked != "": // They have been renamed.
		return first, places, same
	}
	return first, places, slices.Equal(places, t.hashed)
}

// placeOf goes by a key's names, as readers do. It follows any other column's values, unless those were converted.
func (s spread) placeOf(wanted columnName, t *table) int {
	byName := slices.IndexFunc(t.Columns, func(c *fairfeedv1.Column) bool { return c.Name == wanted.Name })
	byID := slices.IndexFunc(t.Columns, func(c *fairfeedv1.Column) bool { return c.Id == wanted.ID && t.Id == s.TableID })
	switch {
	case !s.By.byKey() && byID < 0, s.By.byKey() && slices.Contains(t.KeyColumns, byName):
		return byName
	case !s.By.byKey(), slices.Contains(t.KeyColumns, byID):
		return byID
	}
	return -1
}

// after returns the spread once t has the name. form returns its keyForm.
func (s spread) after(t *table, topicID string, form func() string) spread {
	switch _, places, found := s.find(t); {
	case s.TopicID != topicID, !found && !s.Used:
		return newSpread(t, topicID)
	case found:
		return s.naming(t, places)
	case s.First == nil && !s.Everywhere && t.partitioning.Kind == "" && (s.Address == t.Address || s.KeyForm == form()):
		s = newSpread(t, topicID)
		s.Used = true
	default:
		if s.Everywhere, s.LeftIn = true, ""; s.TableID != t.Id { // The columns' ids were another table's.
			s.TableID, s.Columns = t.Id, slices.Clone(s.Columns)
			for i := range s.Columns {
				s.Columns[i].ID = 0
			}
		}
	}
	return s
}

// nextSpread returns former once t has the name, or why the sink must not go on.
func (w *tableWriter) nextSpread(former spread, t *table) (spread, error) {
	topic := w.register.topics[t.topic]
	if err := w.checkHashed(former, t); err != nil {
		return former, err
	}
	next := former.after(t, topic.ID, func() string { return t.keyForm(w.protocolOf(topic)) })
	mixed := next.Everywhere || former.Mixed && former.TopicID == topic.ID
	if w.eventsOnly && next.Everywhere { // Its next rows may go anywhere.
		next = newSpread(t, topic.ID)
	}
	next.WidenedTS, next.WidenedIn = former.WidenedTS, former.WidenedIn
	next.Told, next.KeyMark, next.Mixed, next.Everywhere = former.Told, former.KeyMark, mixed && w.eventsOnly, mixed && !w.eventsOnly
	if next.Checked = next.Checked || topic.EventsBy != 0; next.Checked && !next.Everywhere && topic.Partitions > 1 {
		if err := w.checkRowsStay(t, next); err != nil {
			if topic.EventsBy != 0 || !w.register.wasNeverChecked(t.partitioning) {
				return next, err
			}
			next.Checked = false
		}
	}
	// An earlier release stored Everywhere for events too, and nobody had asked for it.
	if former.Everywhere && topic.EventsBy == 0 {
		return next, nil
	}
	return next, w.checkSpread(t.FullName(), next, topic)
}

// wasNeverChecked reports whether an earlier release has hashed some table so. Its readers take any other table's rows the same way.
func (r *register) wasNeverChecked(by partitioning) bool {
	for _, s := range r.spreads {
		if !s.Checked && s.By.equal(by) {
			return true
		}
	}
	return false
}

// checkRowsStay fails if one key's records may fall into several partitions. No records could then suit every reader:
// a row's former partition must end with its delete, and a reader of all partitions may take that one last.
func (w *tableWriter) checkRowsStay(t *table, s spread) error {
	_, places, _ := s.find(t)
	if w.eventsOnly || w.byPartition || !slices.ContainsFunc(places, func(place int) bool { return !slices.Contains(t.KeyColumns, place) }) {
		return nil
	}
	return destination.Permanentf("the URI partitions table %q.%q by columns outside its key, so a row can move to another partition, and a reader with one copy "+
		"of all partitions could apply its delete last. Add readers=partitions to the URI if each reader keeps a copy for each partition, or lets the higher "+
		"commit_ts win, or readers=events if none keeps a copy. Otherwise partition it by its key, in new topics if it has records", t.Database, t.Name)
}

// checkHashed fails if t lacks a column by which it is to be partitioned, under that name or a former one.
func (w *tableWriter) checkHashed(former spread, t *table) error {
	if _, _, found := former.find(t); t.lacked != "" && (!found || former.TopicID != w.register.topics[t.topic].ID) {
		return destination.Permanentf("the URI partitions table %q.%q by %s, which it lacks; update the URI", t.Database, t.Name, t.lacked)
	}
	return nil
}

func (w *tableWriter) checkSpread(name addressed.Name, s spread, topic topicEntry) error {
	if !s.Everywhere || topic.Partitions == 1 || w.broadcasts || w.eventsOnly {
		return nil
	}
	return destination.Permanentf("table %q.%q has another key or partitioning than its earlier records, so a row's records would fall into several "+
		"partitions, and readers could lose the row. Add replaced-key=broadcast to the URI to send each to every partition, "+
		"which suits no reader that keeps a state for each partition, such as Kafka Streams. Or pause the subscription, "+
		"give it new topics, and `seek --to now --snapshot`", name.Database, name.Table)
}

// deletingRehashed has a table's rows deleted before they come again, if a hashed column is not the one that it was.
func (w *tableWriter) deletingRehashed(changes []*fairfeedv1.TableChange) []*fairfeedv1.TableChange {
	changes = slices.Clone(changes)
	for i, c := range changes {
		isGone := func(hashed columnName) bool {
			return !slices.ContainsFunc(c.After.Columns, func(column *fairfeedv1.Column) bool { return column.Id == hashed.ID })
		}
		if c.Overwritten && slices.ContainsFunc(w.register.spreads[addressed.Name{Database: c.After.Database, Table: c.After.Name}].Columns, isGone) {
			changes[i] = &fairfeedv1.TableChange{Before: c.Before, After: c.After, Emptied: true, Snapshot: true}
		}
	}
	return changes
}

// findRekeyed returns the stop that each of some ids would cause by having had a record, once those of defined have their names.
func (w *tableWriter) findRekeyed(ids, defined []int64) map[int64]error {
	successors, stops := map[addressed.Name]*table{}, map[int64]error{}
	for _, id := range defined {
		successors[w.tables.ByID[id].FullName()] = w.tables.ByID[id]
	}
	for _, id := range ids {
		entry := w.register.tables[id]
		if t := successors[entry.Name]; t != nil {
			if _, err := w.nextSpread(w.usedSpread(entry), t); err != nil {
				stops[id] = err
			}
		}
	}
	return stops
}

// presentSpread is told whether the table's present ids may have records.
func (w *tableWriter) presentSpread(t *table, entered bool) spread {
	s := w.register.spreads[t.FullName()]
	if _, _, found := s.find(t); entered && !found {
		s.Used = true
	}
	return s
}

func (w *tableWriter) enterSpread(t *table, entered bool) error {
	former := w.presentSpread(t, entered)
	next, err := w.nextSpread(former, t)
	same := next.By.equal(former.By) && next.TableID == former.TableID && slices.Equal(next.Columns, former.Columns) &&
		next.Everywhere == former.Everywhere && next.Mixed == former.Mixed && next.Checked == former.Checked && next.LeftIn == former.LeftIn
	if err == nil && (next.Format == 0 || !same) {
		w.putSpread(t.FullName(), next)
	}
	return err
}

// usedSpread takes the entry of an id that has had records. One of format 1 has no spread yet, and tells only its address.
func (w *tableWriter) usedSpread(entry tableEntry) spread {
	s, known := w.register.spreads[entry.Name]
	if !known {
		s = spread{TopicID: w.register.topics[entry.Topic].ID, Address: entry.Address}
	}
	s.Used = true
	return s
}

// router carries a spread out for one version of a table. Any goroutine may use it.
type router struct {
	partitions int
	everywhere bool
	// The values at places are hashed by hasher, or else written by first as a key that is hashed. Without either, the record's own key is.
	hasher *encoding.Hasher
	first  encoding.Table
	places []int
}

func (w *tableWriter) newRouter(t *table) *router {
	topic := w.register.topics[t.topic]
	s, known := w.register.spreads[t.FullName()]
	first, places, found := s.find(t)
	r := &router{partitions: topic.Partitions, everywhere: known && (s.Everywhere || !found) && !w.eventsOnly}
	switch {
	case !found:
	case t.partitioning.Kind != "":
		r.hasher, r.places = w.protocol.Hasher(first), places
	case (s.Address != t.Address || s.KeyMark != "") && !s.Everywhere:
		r.first, r.places = w.protocolOf(topic).Table(first), places
	}
	return r
}
