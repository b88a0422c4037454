package kafka

import (
	"bytes"
	"errors"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

func TestASeekBackTakesReadersBackOverARename(t *testing.T) {
	f, before := newFixture(t), newDefinition(5, "t")
	rename := destination.Schema{TS: 9, Lead: true, Changes: []*fairfeedv1.TableChange{{Before: before, After: newDefinition(5, "u")}}}
	w := f.openTables("orders?ddl=true&readers=events")
	must(t, w.list(before), w.Define(rename))
	restarted := f.openTables("orders?ddl=true&readers=events")
	must(t, restarted.Define(destination.Schema{TS: 8, Lead: true, Listed: []*fairfeedv1.Table{before}}), restarted.Define(rename))
	if err := f.openTables("orders?ddl=true&readers=events").list(before); !errors.Is(err, destination.ErrChanged) {
		t.Errorf("with no rows to come, the list ended with %v", err)
	}
	sought := f.openTables("orders?ddl=true&readers=events", owing(5))
	must(t, sought.list(before), sought.deliver(edit(5, 1, "", "1=a")), sought.Define(rename))
	f.expectMessages("orders", "RENAME u =", "RENAME u =", "ERASE u =", "CREATE t =", "INSERT t 1=a", "RENAME u =")
	if records := f.records(); !bytes.Equal(records[0].Key, records[1].Key) || bytes.Equal(records[0].Key, records[5].Key) {
		t.Errorf("the rename has the key %s, then %s after a restart, and %s after a seek", records[0].Key, records[1].Key, records[5].Key)
	}
}
