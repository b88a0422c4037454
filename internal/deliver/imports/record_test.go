package imports

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/tikv/client-go/v2/util/codec"

	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

func definition(id int64, name string) (key, value string) {
	hash := codec.EncodeUint(codec.EncodeBytes([]byte("m"), []byte("DB:2")), 'h')
	return string(codec.EncodeBytes(hash, fmt.Append(nil, "Table:", id))), fmt.Sprintf(`{"id":%d,"name":{"O":%q},"state":5}`, id, name)
}

func named(names map[int64]string) schema.Homes {
	homes := make(schema.Homes)
	for id, name := range names {
		key, value := definition(id, name)
		homes.Load([]byte(key), []byte(value))
	}
	return homes
}

func TestOnlyTablesWithOtherNamesCountAsMoved(t *testing.T) {
	noted := named(map[int64]string{1: "kept", 3: "old", 5: "dropped", 7: "back"})
	first := named(map[int64]string{1: "kept", 3: "new", 5: "dropped", 7: "away"})
	last := named(map[int64]string{1: "kept", 3: "new", 7: "back"})
	r := &Record{Source: restorePrefix + "a"}
	want := func(first schema.Homes, ids ...int64) {
		t.Helper()
		if got, want := r.Moved(first, last), (&Record{Filled: newIDSet(ids)}).FilledKeys().Keys; fmt.Sprint(got) != fmt.Sprint(want) {
			t.Errorf("%v have moved, want the keys of %v", got, ids)
		}
	}
	for _, id := range []int64{7, 1, 5, 3} {
		if proved := map[int64]uint32{id: noted.Mark(id)}; !r.addOccupied(proved) || r.addOccupied(proved) {
			t.Errorf("%d was not new just once", id)
		}
	}
	want(first, 3, 7)
	want(nil, 3)
	r.Marks = nil
	want(first, 7)
}

func TestARecordOfVeryManyTablesFitsInEtcd(t *testing.T) {
	r, proved := &Record{Source: restorePrefix + "a"}, make(map[int64]uint32)
	for id := range int64(3 * maxMarks) {
		proved[id] = 1
	}
	r.addOccupied(proved)
	if text, err := json.Marshal(r); err != nil || len(text) > 3<<19 {
		t.Errorf("it has %d bytes (error: %v)", len(text), err)
	}
}

func TestARenameLongBeforeARestoreBringsNoScan(t *testing.T) {
	s := newSite(t)
	for _, name := range []string{"first", "second"} {
		key, value := definition(busy, name)
		s.write(key, value, s.pass(0))
		s.check(s.findWitnesses(t.Context()))
	}
	s.cut(schema.Keys)
	if s.findWitnesses(t.Context()) == nil {
		t.Error("it has not read the definitions")
	}
	r := s.ends(s.put(restorePrefix+"a", ""))
	for name, moved := range map[string]int{"first": 1, "second": 0} {
		if got := r.Moved(nil, named(map[int64]string{busy: name})); len(got) != moved {
			t.Errorf("under the name %s, %v have moved", name, got)
		}
	}
}
