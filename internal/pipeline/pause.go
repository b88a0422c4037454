package pipeline

import "sync/atomic"

// pauseBytes is over a second of a very busy stream.
const pauseBytes = 128 << 20

// gate holds up the pieces that are past a timestamp. One goroutine sets it.
type gate struct{ pause atomic.Pointer[pause] }

type pause struct {
	above   uint64
	hasRoom bool
	over    chan struct{}
}

func (g *gate) set(closed bool, above uint64, hasRoom bool) {
	if current := g.pause.Load(); current != nil && (!closed || current.above != above || current.hasRoom != hasRoom) {
		g.pause.Store(nil)
		defer close(current.over)
	}
	if closed && g.pause.Load() == nil {
		g.pause.Store(&pause{above, hasRoom, make(chan struct{})})
	}
}

func (g *gate) holdsUp(ts uint64) (over <-chan struct{}, hasRoom bool) {
	if p := g.pause.Load(); p != nil && ts > p.above {
		return p.over, p.hasRoom
	}
	return nil, true
}
