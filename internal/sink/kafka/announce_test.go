package kafka

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

func TestASeekBackTakesReadersBackOverARename(t *testing.T) {
	f, before := newFixture(t), newDefinition(5, "t")
	w := f.openTables("all?ddl=true")
	rename := []*fairfeedv1.TableChange{{Before: before, After: newDefinition(5, "u")}}
	must(t, w.list(before), w.Define(destination.Schema{TS: 9, Lead: true, Changes: rename}))
	w = f.openTables("all?ddl=true", func(part *destination.Part) {
		part.Generation++
		sinktest.Owe(part, func() keys.Set { return keys.Set{row.Range(5)} })
	})
	w.Begin(9)
	must(t, w.list(before), w.deliver(edit(5, 1, "", "1=a")))
	var wrong error
	if got := f.messages("all"); slices.Equal(got, []string{"RENAME u =", "INSERT t 1=a"}) {
		wrong = fmt.Errorf("a row comes for a table that readers no longer have: %s", strings.Join(got, ", "))
	} else {
		t.Log(got)
	}
	testtool.KnownIssue(t, "seek-back-does-not-undo-ddl", wrong)
}
