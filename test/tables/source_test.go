package tables

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tikv/client-go/v2/txnkv"
	"github.com/tikv/client-go/v2/txnkv/transaction"
	"github.com/tikv/client-go/v2/util/codec"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

// The database shop is followed, and attic is not.
const shop, attic = 1, 2

// dropRenamed is for the subscriptions whose tables are renamed out of their rules with nobody to ask.
const dropRenamed = fairfeedv1.SubscriptionSpec_RENAMES_DROP

// source writes random rows and DDLs in TiDB's format, and remembers what shop was after each commit.
type source struct {
	t      testing.TB
	store  *txnkv.Client
	random *rand.Rand
	lastID int64
	tables []*table
	// dropped tables can be recovered, since their rows stay in the store.
	dropped []*table
	// stored is the definitions by key, and writes what the next commit has.
	stored, writes map[string]string
	// committed has the last value that any commit gave each key.
	committed map[string]string
	states    []state
	// version is the schema's, and places has what a diff says of each table's key. While unannounced is set, commits have no diff.
	version     int64
	places      map[string]map[string]any
	unannounced bool
}

type state struct {
	ts   uint64
	text string
}

// table has an integer key, and columns whose name and default come from their id.
type table struct {
	id, database int64
	name         string
	columns      []int64
	partitions   []int64
	// adding is the partition that a reorganization is filling, or 0.
	adding int64
	// updated is the start of the transaction that last defined it.
	updated uint64
	// rows is by physical id and key, and then by column.
	rows map[[2]int64]map[int64]int64
}

func (t *table) physical() []int64 {
	if t.partitions == nil {
		return []int64{t.id}
	}
	return t.partitions
}

func (t *table) definition() string {
	type object = map[string]any
	columns := []object{{"id": 1, "name": object{"O": "id"}, "state": 5, "type": object{"Tp": 8, "Flag": 3}}}
	for i, id := range t.columns {
		columns = append(columns, object{"id": id, "offset": i + 1, "name": object{"O": fmt.Sprint("c", id)}, "state": 5, "type": object{"Tp": 8}, "origin_default": fmt.Sprint(id)})
	}
	var partitions []object
	for _, id := range t.partitions {
		partitions = append(partitions, object{"id": id})
	}
	return string(must(json.Marshal(object{
		"id": t.id, "name": object{"O": t.name}, "state": 5, "pk_is_handle": true, "cols": columns, "update_timestamp": t.updated,
		"partition": object{"enable": partitions != nil, "type": 2, "definitions": partitions, "adding_definitions": []object{{"id": t.adding}}[:min(t.adding, 1)]},
	})))
}

func metaKey(hash, field string) string {
	return string(codec.EncodeBytes(codec.EncodeUint(codec.EncodeBytes([]byte("m"), []byte(hash)), 'h'), []byte(field)))
}

func rowKey(at [2]int64) string {
	return string(codec.EncodeInt(append(codec.EncodeInt([]byte("t"), at[0]), "_r"...), at[1]))
}

func newSource(t testing.TB, store *txnkv.Client, seed uint64) *source {
	s := &source{t: t, store: store, random: rand.New(rand.NewPCG(seed, 0)), lastID: 10, writes: map[string]string{}, committed: map[string]string{}}
	s.places = make(map[string]map[string]any)
	for id, name := range map[int]string{shop: "shop", attic: "attic"} {
		s.writes[metaKey("DBs", fmt.Sprint("DB:", id))] = fmt.Sprintf(`{"id":%d,"db_name":{"O":%q},"state":5}`, id, name)
	}
	s.commit()
	return s
}

func (s *source) newID() int64 {
	s.lastID++
	return s.lastID
}

func (s *source) put(t *table, at [2]int64, values map[int64]int64) {
	row := []byte{8, 4, 0} // a column that no table has
	for id, value := range values {
		row = binary.AppendVarint(append(binary.AppendVarint(append(row, 8), id), 8), value)
	}
	t.rows[at], s.writes[rowKey(at)] = values, string(row)
}

func (s *source) step() {
	switch {
	case len(s.tables) < 3:
		s.create()
	case s.random.IntN(5) == 0:
		s.alter(s.random.IntN(len(s.tables)))
	default:
		for range 5 {
			s.write(s.tables[s.random.IntN(len(s.tables))])
		}
	}
	s.commit()
}

func (s *source) create() {
	t := &table{id: s.newID(), database: shop, name: fmt.Sprint("t", s.lastID), columns: []int64{s.newID()}, rows: make(map[[2]int64]map[int64]int64)}
	if s.random.IntN(2) == 0 {
		t.partitions = []int64{s.newID(), s.newID()}
	}
	s.tables = append(s.tables, t)
}

func (s *source) write(t *table) {
	at := [2]int64{t.physical()[s.random.IntN(len(t.physical()))], s.random.Int64N(6)}
	if s.random.IntN(4) == 0 {
		delete(t.rows, at)
		s.writes[rowKey(at)] = ""
		return
	}
	values := make(map[int64]int64)
	for _, id := range t.columns {
		values[id] = s.random.Int64N(1000)
	}
	s.put(t, at, values)
}

func (s *source) alter(i int) {
	t, other := s.tables[i], s.tables[(i+1)%len(s.tables)]
	switch choice := s.random.IntN(14); {
	case choice <= 1:
		t.columns = slices.Insert(t.columns, 0, s.newID())
	case choice == 2 && len(t.columns) > 0:
		t.columns = t.columns[1:]
	case choice == 3: // truncate
		t.id = s.newID()
		for p := range t.partitions {
			t.partitions[p] = s.newID()
		}
	case choice == 4:
		s.tables, s.dropped = slices.Delete(s.tables, i, i+1), append(s.dropped, t)
	case choice == 5 && len(s.dropped) > 0:
		s.tables, s.dropped = append(s.tables, s.dropped[0]), s.dropped[1:]
	case choice == 6:
		t.database = shop + attic - t.database
	case choice == 7:
		t.name, other.name = other.name, t.name
	case choice == 8 && t.partitions != nil:
		t.partitions = append(t.partitions, s.newID())
	case choice == 9 && len(t.partitions) > 1:
		t.partitions = t.partitions[1:]
	case choice == 10 && t.partitions != nil: // reorganize
		id := s.newID()
		t.adding = id
		s.commit()
		for at, values := range maps.Clone(t.rows) {
			if at[0] == t.partitions[0] {
				s.put(t, [2]int64{id, at[1]}, values)
			}
		}
		s.commit()
		t.partitions[0], t.adding = id, 0
	case choice >= 11 && t.partitions != nil && other.partitions == nil: // exchange
		t.partitions[0], other.id = other.id, t.partitions[0]
		maps.Copy(t.rows, other.rows)
		other.rows = maps.Clone(t.rows)
	default:
		s.create()
	}
	for _, t := range []*table{t, other} {
		maps.DeleteFunc(t.rows, func(at [2]int64, _ map[int64]int64) bool { return !slices.Contains(t.physical(), at[0]) })
	}
}

func (t *table) key() string {
	return metaKey(fmt.Sprint("DB:", t.database), fmt.Sprint("Table:", t.id))
}

func (s *source) commit() {
	txn := must(s.store.Begin())
	for _, t := range s.tables {
		if s.stored[t.key()] != t.definition() {
			t.updated = txn.StartTS()
		}
	}
	s.commitAsDefined(txn)
}

// mark returns a function that flashes the cluster back to the present.
func (s *source) mark() (flashBack func()) {
	tables, dropped, committed := cloneTables(s.tables), cloneTables(s.dropped), maps.Clone(s.committed)
	return func() {
		for key, value := range s.committed {
			if key[0] == 't' && value != committed[key] {
				s.writes[key] = committed[key]
			}
		}
		s.tables, s.dropped = tables, dropped
		s.announce(`{"type":62,"table_id":-1}`)
		s.unannounced = true
		s.commitAsDefined(must(s.store.Begin()))
		s.unannounced = false
		s.announce(`{"type":62,"table_id":-1,"regenerate_schema_map":true}`)
	}
}

func cloneTables(tables []*table) (clones []*table) {
	for _, t := range tables {
		clone := *t
		clone.columns, clone.partitions, clone.rows = slices.Clone(t.columns), slices.Clone(t.partitions), maps.Clone(t.rows)
		clones = append(clones, &clone)
	}
	return clones
}

func (s *source) commitAsDefined(txn *transaction.KVTxn) {
	definitions := map[string]string{string(codec.EncodeUint(codec.EncodeBytes([]byte("m"), []byte("NextGlobalID")), 's')): fmt.Sprint(s.lastID)}
	for _, t := range s.tables {
		definitions[t.key()], s.places[t.key()] = t.definition(), map[string]any{"schema_id": t.database, "table_id": t.id}
	}
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(s.stored)), maps.Keys(definitions)) {
		if definitions[key] != s.stored[key] {
			s.writes[key] = definitions[key]
		}
	}
	if diff := s.diff(); diff != "" && !s.unannounced {
		s.writes[s.raiseVersion()] = diff
	}
	for key, value := range s.writes {
		if value == "" {
			check(s.t, txn.Delete([]byte(key)))
		} else {
			check(s.t, txn.Set([]byte(key), []byte(value)))
		}
	}
	check(s.t, txn.Commit(s.t.Context()))
	maps.Copy(s.committed, s.writes)
	s.stored, s.writes = definitions, make(map[string]string)
	s.states = append(s.states, state{transaction.TxnProbe{KVTxn: txn}.GetCommitTS(), s.text()})
}

// diff returns that of the next commit, if it defines anything.
func (s *source) diff() string {
	var places []map[string]any
	for key := range s.writes {
		if strings.HasPrefix(key, "mDB") && s.places[key] == nil {
			return `{"type":1}`
		} else if s.places[key] != nil {
			places = append(places, s.places[key])
		}
	}
	if len(places) == 0 {
		return ""
	}
	diff := maps.Clone(places[0])
	diff["affected_options"] = places[1:]
	return string(must(json.Marshal(diff)))
}

// raiseVersion returns the key of the new version's diff.
func (s *source) raiseVersion() string {
	s.version++
	s.set(string(tidbenc.SchemaVersionKey()), fmt.Sprint(s.version))
	return string(tidbenc.DiffKey(s.version))
}

func (s *source) announce(diff string) { s.set(s.raiseVersion(), diff) }

func (s *source) set(key, value string) {
	txn := must(s.store.Begin())
	check(s.t, txn.Set([]byte(key), []byte(value)))
	check(s.t, txn.Commit(s.t.Context()))
}

func (s *source) text() string {
	var lines []string
	for _, t := range s.tables {
		if t.database != shop {
			continue
		}
		lines = append(lines, t.name)
		for at, stored := range t.rows {
			values := map[string]string{"id": fmt.Sprint(at[1])}
			for _, id := range t.columns {
				value, written := stored[id]
				if !written {
					value = id
				}
				values[fmt.Sprint("c", id)] = fmt.Sprint(value)
			}
			if slices.Contains(t.physical(), at[0]) {
				lines = append(lines, fmt.Sprint(t.name, values))
			}
		}
	}
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}
