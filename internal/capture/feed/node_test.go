package feed

import (
	"testing"

	"github.com/fairfeed/fairfeed/internal/tikv"
)

type hurriedStream struct {
	idleStream
	hurried bool
}

func (s *hurriedStream) Hurry(hurry bool) { s.hurried = hurry }

// A slot that waited for the tick would serve a tenth of the registrations.
func TestAStreamWaitsForTicksOnlyWhileNoCatchUpHoldsASlot(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.start(left, right)
		stream := new(hurriedStream)
		r.nodes[left.Node].conn = stream
		if r.send(left, initialized); !stream.hurried {
			t.Fatal("the second catch-up waits for a tick")
		}
		if r.reject(right, tikv.ShardError{Reason: tikv.ShardNotFound}); stream.hurried {
			t.Fatal("live rows do not wait for a tick")
		}
		if r.reroute(); !stream.hurried {
			t.Fatal("a new registration waits for a tick")
		}
	})
}
