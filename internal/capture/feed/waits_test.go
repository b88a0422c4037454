package feed

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// distantPlacement answers only while it has a safepoint.
type distantPlacement struct {
	Store
	safepoint atomic.Pointer[uint64]
}

func (p *distantPlacement) Safepoint(context.Context) (uint64, error) {
	if ts := p.safepoint.Load(); ts != nil {
		return *ts, nil
	}
	return 0, errors.New("it cannot be reached")
}

func TestACatchUpWithoutPlacement(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.joinAfterRound()
		placement := &distantPlacement{Store: r.store}
		placement.safepoint.Store(new(uint64))
		r.store = placement
		r.wakeChecker.Raise()
		go r.checkSafepoints(r.t.Context())
		r.pass(time.Second)

		placement.safepoint.Store(nil)
		r.send(right, initialized)
		r.pass(time.Minute)
		r.publishOnce()
		var wrong error
		if _, resolved := r.coverage(keys.Set{right.Range}); resolved < 200 {
			wrong = fmt.Errorf("after a minute it is resolved only to %d", resolved)
		}

		// A collector that ignores holds has run meanwhile. No fix may hide that.
		placement.safepoint.Store(new(uint64(150)))
		r.pass(time.Second)
		r.publishOnce()
		r.wantCoverage(right.Range, 150, 200)
		testtool.KnownIssue(r.t, "heirs-wait-for-placement", wrong)
	})
}

func TestAShardIsResolvedPastATransactionThatCanBePushed(t *testing.T) {
	withPolls(t, plentyOfMemory, set("r", "s"), &polledStore{lockTS: 130}, func(r *rig) {
		r.pass(time.Minute)
		r.reroute()
		r.publishOnce()
		var wrong error
		if _, resolved := r.coverage(set("r", "s")); tso.Sub(r.Now(), resolved) > time.Minute {
			wrong = fmt.Errorf("it is held at %d", resolved)
		}
		testtool.KnownIssue(r.t, "open-transaction-holds-watermark", wrong)
	})
}
