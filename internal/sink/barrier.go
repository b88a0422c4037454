package sink

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

const (
	// barrierPoll is short, since it reads only a cache.
	barrierPoll = 10 * time.Millisecond
	// barrierPatience is how long a part waits before its status says so.
	barrierPatience = 10 * time.Second
)

// Standing is how far a sink's parts have acknowledged.
type Standing struct {
	Epoch uint64
	Parts []PartStanding
}

// PartStanding is that of one part.
type PartStanding struct {
	// TS is 0 while rows of an exact snapshot are owed.
	TS uint64
	// Acknowledged says that the part has stored some position, and Current that this is of the subscription's epoch.
	Acknowledged, Current bool
	// Lingers says that it may still be writing rows of an earlier epoch.
	Lingers bool
}

// barrier takes the parts that share tables through each schema change together. Part 0 leads: it gets a change once every
// part has acknowledged all that precedes it, and the others go on once it has acknowledged the change. So no row is written
// on the wrong side of one, and a change is repeated only with all that has followed it. A nil barrier holds nobody up.
type barrier struct {
	ctx         context.Context
	part, parts int
	// epoch is the latest that this owner knows of.
	epoch    uint64
	standing func() (Standing, error)
	// acknowledge makes the last flushed position durable.
	acknowledge func() error
	// leave tells the others that this part writes no more rows from before an epoch.
	leave func(epoch uint64)
	// explain is told what a long wait is for.
	explain func(error)

	// awaited says that the others wait for this part's next checkpoint.
	awaited bool
	// ledTS is where the leader last went ahead of the others, until they have followed.
	ledTS uint64
}

func (b *barrier) leads() bool { return b == nil || b.part == 0 }

// awaitListing lets the leader be the first to have the tables of an epoch, once no part writes rows of the last.
func (b *barrier) awaitListing(epoch uint64) error {
	if b == nil {
		return nil
	}
	if b.leads() && b.parts > 1 && epoch > b.epoch { // Only an owner that begins afresh is taken back to the slowest part.
		return cmp.Or(b.acknowledge(), destination.ErrChanged)
	}
	if epoch > b.epoch {
		b.epoch = epoch
		b.leave(epoch)
	}
	return b.await("at the start of the stream", func(s Standing, part int) bool {
		if b.leads() || part != 0 {
			return b.leads() && part != 0 && !s.Parts[0].Current && s.Parts[part].Lingers
		}
		leader, own := s.Parts[0], s.Parts[b.part]
		// A table that the epoch adds may have changed between the leader's position and this part's.
		return !leader.Acknowledged || epoch != s.Epoch || !leader.Current || !own.Current && leader.TS < own.TS
	})
}

func (b *barrier) awaitChange(ts uint64) error {
	if b == nil {
		return nil
	}
	if b.leads() {
		b.ledTS = ts
	}
	return b.await(fmt.Sprint("at the schema change of ", ts), func(s Standing, part int) bool {
		if b.leads() {
			return s.Parts[part].TS < ts-1
		}
		return part == 0 && s.Parts[0].TS < ts
	})
}

func (b *barrier) await(where string, behind func(s Standing, part int) bool) error {
	if err := b.acknowledge(); err != nil {
		return err
	}
	for explained := time.Now(); ; {
		s, err := b.standing()
		if err != nil {
			return err
		}
		last := -1
		for part := range slices.Backward(s.Parts) {
			if behind(s, part) {
				last = part
			}
		}
		switch {
		case last < 0:
			if b.awaited = b.leads(); b.awaited {
				b.ledTS = max(b.ledTS, s.Parts[0].TS)
			}
			return nil
		case s.Epoch > b.epoch:
			// The others may be waiting for this part to begin the new epoch.
			return destination.ErrChanged
		case time.Since(explained) > barrierPatience:
			explained = time.Now()
			b.explain(fmt.Errorf("it waits for part %d %s", last, where))
		}
		if !wait.Sleep(b.ctx, barrierPoll) {
			return b.ctx.Err()
		}
	}
}

// followed reports whether the others have passed the leader's last schema change. Until then
// their watermarks vouch for rows that it may have taken away, so the leader must send none.
func (b *barrier) followed() bool {
	if b == nil || b.ledTS == 0 {
		return true
	}
	if s, err := b.standing(); err == nil && !slices.ContainsFunc(s.Parts[1:], func(p PartStanding) bool { return p.TS < b.ledTS }) {
		b.ledTS = 0
	}
	return b.ledTS == 0
}

// release comes at each checkpoint, and lets the others go on if they wait for it.
func (b *barrier) release(flush func() error) error {
	if b == nil || !b.awaited {
		return nil
	}
	b.awaited = false
	if err := flush(); err != nil {
		return err
	}
	return b.acknowledge()
}
