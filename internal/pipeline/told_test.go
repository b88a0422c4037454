package pipeline

import (
	"fmt"
	"slices"
	"testing"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

func TestEachSchemaChangeLeadsOnFromWhatTheStreamWasTold(t *testing.T) {
	type changes = []*fairfeedv1.TableChange
	a, renamed, b := &fairfeedv1.Table{Id: 1, Name: "a"}, &fairfeedv1.Table{Id: 1, Name: "z"}, &fairfeedv1.Table{Id: 2, Name: "b"}
	same := &fairfeedv1.TableChange{Before: a, After: a}
	for name, c := range map[string]struct {
		schemaChange
		want string
	}{
		"an ordinary DDL":         {schemaChange{tables: changes{{Before: a, After: renamed}}}, "a>z false false;"},
		"an unknown table fills":  {schemaChange{tables: changes{{Before: b, After: b, Emptied: true, Snapshot: true}}}, ">b false true;"},
		"an unknown table goes":   {schemaChange{tables: changes{{Before: b, Emptied: true}}}, ""},
		"a known table comes":     {schemaChange{tables: changes{{After: a}}}, "a>a true true;"},
		"a restore of nothing":    {schemaChange{whole: true, tables: changes{same}}, ""},
		"an ingested rename":      {schemaChange{whole: true, tables: changes{{Before: renamed, After: renamed}}}, "a>z true true;"},
		"an ingested replacement": {schemaChange{whole: true, tables: changes{{Before: b, After: b}}}, "a> true false;>b false true;"},
	} {
		known := make(told)
		known.reconcile(&schemaChange{tables: changes{{After: a}}})
		known.reconcile(&c.schemaChange)
		var got string
		for _, e := range c.tables {
			got += fmt.Sprintf("%s>%s %v %v;", e.Before.GetName(), e.After.GetName(), e.Emptied, e.Snapshot)
		}
		if got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestRawKeysFollowTheListAtTheEndOfARestore(t *testing.T) {
	k, list := &keyStream{shown: map[string]bool{"gone": true, "kept": true}}, &schemaChange{whole: true}
	for _, prefix := range []string{"kept", "new"} {
		list.raw = append(list.raw, &pullerv1.SchemaStep{Step: &pullerv1.SchemaStep_Shown{Shown: []byte(prefix)}})
	}
	hidden, scanned := k.apply(list)
	if !slices.Equal(hidden, keys.Set{keys.Prefix([]byte("gone"))}) || !slices.Equal(scanned, keys.Set{keys.Prefix([]byte("new"))}) {
		t.Errorf("it hides %v and scans %v", hidden, scanned)
	}
}

func TestAScanStandsInForTheChangesOfAFlashback(t *testing.T) {
	replaced, returned, altered := &fairfeedv1.Table{Id: 1}, &fairfeedv1.Table{Id: 2}, &fairfeedv1.Table{Id: 3}
	s := &tableStream{sequencer: &sequencer{schemaTS: 5}, ids: map[int64]int64{1: 1, 2: 2, 3: 3}}
	s.renewed = renewedBy(&schemaChange{tables: []*fairfeedv1.TableChange{
		replacement(replaced, replaced), replacement(nil, returned), {Before: altered, After: altered, Emptied: true, Snapshot: true},
	}})
	for id := range s.ids {
		passes := func(op fairfeedv1.Change_Op, ts uint64) bool {
			return len(s.followed(change.Append(nil, &change.Change{Key: []byte(row.Range(id).Start + "12345678"), Op: op, CommitTS: ts}))) > 0
		}
		if passes(fairfeedv1.Change_PUT, 5) != (id == altered.Id) || !passes(fairfeedv1.Change_SNAPSHOT, 5) || !passes(fairfeedv1.Change_PUT, 6) {
			t.Errorf("table %d gets the wrong changes", id)
		}
	}
}
