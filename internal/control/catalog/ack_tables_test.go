package catalog

import (
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

func TestATakeoverInADDLsScanOutdatesOnlyExportsFromAfterThatDDL(t *testing.T) {
	w := newWorld(t)
	w.create("shop", 1, span("t", "u"))
	takeOverOwing := func(table keys.Set, since uint64) (stamp uint64) {
		sub := must(w.TakeOver(w.ctx, "shop", 0, nil))
		reader, at, err := position.Decode(token(sub, 0, must(w.Now(w.ctx))))
		check(t, err)
		check(t, w.Ack(w.ctx, "shop", must(position.Encode(reader, at.Owing(table, since)))))
		return must(w.Refresh(w.ctx, "shop")).Head.Stamp
	}
	before := takeOverOwing(nil, 0)
	table, ddlTS := keys.Set{span("t\x80\x01", "t\x80\x02")}, must(w.Now(w.ctx))
	if takeOverOwing(table, ddlTS) != before || takeOverOwing(nil, 0) != before {
		t.Error("a copy that went on counts as restored")
	}
	if takeOverOwing(table, ddlTS) == before {
		t.Error("a copy that has lost the table's rows again does not count as restored")
	}
}
