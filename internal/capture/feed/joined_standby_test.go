package feed

import (
	"slices"
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func TestAStandbyBetweenAReadersSlicesStaysOne(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		between := set("h", "p")
		r.SetSlices([]keys.Range{{End: "h"}, between[0], {Start: "p", End: keys.Infinity}})
		r.SetStandby(between)
		r.start(route(1, 1, 1, "a", "h"), route(2, 1, 1, "h", "p"), route(3, 1, 1, "p", "q"))
		defer r.Watch(set("a", "h").Union(set("p", "q")), 100, change.NoPrevious).Close()
		first := r.Standby()
		if r.SetStandby(between); !slices.Equal(first, between) || !slices.Equal(r.Standby(), between) {
			r.t.Errorf("the standby keys are %v, and then %v", first, r.Standby())
		}
	})
}
