package schema

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// withTable returns a schema whose one table has the id 20.
func withTable(more string) *Schema {
	s := New()
	s.Load(databaseRow(1, "shop", public))
	s.Load(tableRow(1, 20, "t", more))
	s.Load(lastIDKey, []byte("99"))
	s.Loaded()
	return s
}

func TestADefinitionThatGoesBackReplacesItsTable(t *testing.T) {
	for written, want := range map[int]bool{6: true, 8: false} {
		for _, next := range []string{columns(1), columns(1, 2, 3)} {
			write := put(tableRow(1, 20, "t", fmt.Sprint(next, `,"update_timestamp":`, written)))
			effects, _ := withTable(columns(1, 2) + `,"update_timestamp":7`).Apply(Update{Writes: []change.Change{write}}).Effect(All)
			if e := effects[0]; e.Replaced != want || e.Emptied != want || e.Snapshot != want {
				t.Errorf("a definition from %d, after one from 7, gives %v", written, e)
			}
		}
	}
}

func TestATableThatGetsAnotherIDBringsItsRows(t *testing.T) {
	writes := []change.Change{drop(1, 20), put(tableRow(1, 100, "t", partitions(21, 22)))}
	effects, _ := withTable(partitions(21, 22)).Apply(Update{Writes: writes}).Effect(All)
	if !effects[0].Emptied || !slices.Equal(Scanned(effects[0]), []int64{21, 22}) {
		t.Errorf("got %v", effects)
	}
}

const localAndGlobal = `,"index_info":[{"id":1,"state":5},{"id":2,"state":5,"is_global":true}]`

func indexPrefix(id int64, index byte) string {
	return indexesPrefix(id) + string([]byte{0x80, 0, 0, 0, 0, 0, 0, index})
}

func TestALocalIndexGoesWithItsRowsWhenATableIsPartitioned(t *testing.T) {
	write := put(tableRow(1, 20, "t", localAndGlobal+partitions(21, 22)))
	effect, _ := withTable(localAndGlobal).Apply(Update{Writes: []change.Change{write}}).KeyEffect(keys.Set{IDKeys(20, 20)})
	if want := []string{indexPrefix(20, 1), rowsPrefix(20)}; !slices.Equal(effect.Hidden, want) {
		t.Errorf("it hides %q, want %q", effect.Hidden, want)
	}
}

func TestAFilledPartitionHasTheGlobalIndexScanned(t *testing.T) {
	filled := []Filled{{Keys: keys.Set{IDKeys(21, 21)}}}
	effect, _ := withTable(localAndGlobal + partitions(21, 22)).Apply(Update{Filled: filled}).KeyEffect(keys.Set{IDKeys(20, 20)})
	if want := []string{indexPrefix(20, 2)}; !slices.Equal(effect.Scanned, want) {
		t.Errorf("it scans %q, want %q", effect.Scanned, want)
	}
}

func TestTheEndOfARestoreShowsEveryPrefixAndHidesRowsOfNoTable(t *testing.T) {
	u := Update{Whole: true, Writes: []change.Change{put(databaseRow(1, "shop", public)), put(tableRow(1, 20, "t", ""))}, WithRows: []int64{19, 20, 100}}
	effect, _ := withTable("").Apply(u).KeyEffect(allTables)
	if !slices.Equal(effect.Shown, []string{rowsPrefix(20)}) || !slices.Equal(effect.Hidden, []string{indexesPrefix(19), rowsPrefix(19)}) || effect.Scanned != nil {
		t.Errorf("got %#v", effect)
	}
}
