package schema

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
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

func TestOnlyATruncateOrADropIsARemoval(t *testing.T) {
	type writes = []change.Change
	const none, truncates, drops = fairfeedv1.TableChange_REMOVAL_UNSPECIFIED, fairfeedv1.TableChange_TRUNCATE, fairfeedv1.TableChange_DROP
	redefined := func(more string) writes { return writes{put(tableRow(1, 20, "t", more))} }
	filling := strings.TrimSuffix(partitions(21, 22), "}") + `,"adding_definitions":[{"id":100,"name":{"O":"p1"}}]}`
	for name, test := range map[string]struct {
		steps []writes
		want  fairfeedv1.TableChange_Removal
	}{
		"DROP TABLE":                     {[]writes{{drop(1, 20)}}, drops},
		"DROP PARTITION":                 {[]writes{redefined(partitions(21))}, drops},
		"TRUNCATE TABLE":                 {[]writes{{drop(1, 20), put(tableRow(1, 100, "t", partitions(101, 102)))}}, truncates},
		"TRUNCATE PARTITION":             {[]writes{redefined(partitions(21, 100))}, truncates},
		"a reorganization into the same": {[]writes{redefined(filling), redefined(partitions(21, 100))}, none},
		"a further hash partition":       {[]writes{redefined(partitions(100, 101, 102))}, none},
		"an exchange":                    {[]writes{redefined(partitions(21, 30))}, none},
		"a rename out of the rules":      {[]writes{{put(tableRow(1, 20, "other", partitions(21, 22)))}}, none},
		"the end of a run of gh-ost":     {[]writes{{put(tableRow(1, 20, "_t_del", partitions(21, 22)))}, {drop(1, 20)}}, none},
	} {
		s := withTable(partitions(21, 22))
		var effects []*fairfeedv1.TableChange
		for _, step := range test.steps {
			effects, _ = s.Apply(Update{Writes: step}).Effect(func(_, table string) bool { return table != "other" })
		}
		if len(effects) != 1 || effects[0].Removal != test.want {
			t.Errorf("%s gives %v, want %v", name, effects, test.want)
		}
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
