package catalog

import (
	"errors"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func TestATakeoverDuringADDLsScanOutdatesNoExport(t *testing.T) {
	w := newWorld(t)
	w.create("shop", 1, span("t", "u"))
	takeOverOwing := func(unscanned keys.Set) uint64 {
		sub := must(w.TakeOver(w.ctx, "shop", 0, nil))
		check(t, w.Ack(w.ctx, "shop", token(sub, 0, must(w.Now(w.ctx)), unscanned...)))
		return must(w.Refresh(w.ctx, "shop")).head.Stamp
	}
	var wrong error
	if before := takeOverOwing(nil); takeOverOwing(keys.Set{span("t\x80\x01", "t\x80\x02")}) != before {
		wrong = errors.New("the copy counts as restored")
	}
	testtool.KnownIssue(t, "takeover-in-a-ddls-scan-outdates-exports", wrong)
}
