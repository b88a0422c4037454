package gateway

import (
	"context"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/peers"
)

func TestAStoppingGatewaysConsumersHaveNotHungUp(t *testing.T) {
	g := &Gateway{ends: map[context.Context]context.CancelCauseFunc{}}
	port, closePort := context.WithCancel(t.Context())
	early, leave := g.enter(port)
	defer leave()
	if err := g.Drain(t.Context(), func() {}); err != nil {
		t.Fatal(err)
	}
	late, leave := g.enter(port)
	defer leave()
	closePort()
	if peers.HungUp(early) || peers.HungUp(late) {
		t.Errorf("the streams ended with %v and %v", context.Cause(early), context.Cause(late))
	}
}
