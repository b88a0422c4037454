package consumers

import (
	"context"
	"fmt"
	"time"

	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/extras"
	"github.com/fairfeed/fairfeed/lab/history/record"
)

const (
	laggards = 8
	// catchUpTime is the most that an operator waits for a watermark, at which the copies are compared, before it falls behind again.
	catchUpTime = 10 * time.Second
)

// The cases of the behind extra.
const (
	behindPaused    = "tables paused and behind"
	behindStaggered = "tables' parts at different DDLs"
	behindSought    = "tables sought while behind"
	behindRescanned = "tables rescanned while behind"
	behindRuled     = "rules changed while behind"
	behindDivided   = "parts changed while behind"
)

func (f *Fleet) addLaggards(faults context.Context) {
	if !f.Extras.Has(extras.Behind) {
		return
	}
	for _, play := range []string{behindPaused, behindStaggered, behindSought, behindRescanned, behindRuled, behindDivided} {
		f.count(play, false)
	}
	for i := range laggards {
		f.add(f.open, faults, &subscription{index: i, name: fmt.Sprint("tables-", extras.Behind, i), extra: extras.Behind, byName: true}, false)
	}
}

// operateBehind lets several DDLs pass the subscription by, and seeks or changes it a few times before it reads on.
func (s *subscription) operateBehind(ctx, faults context.Context) error {
	if err := s.catchUp(ctx, faults); err != nil || faults.Err() != nil {
		return err
	}
	defer s.absent.Store(0)
	left, paused := record.Now(), s.random.IntN(2) == 0
	if !paused || s.random.IntN(2) == 0 {
		s.leaveInTurn(faults)
	}
	if s.fleet.count(behindPaused, paused); paused {
		s.fleet.Note("pause subscription", "target", s.name)
		if err := s.setPaused(ctx, true); err != nil {
			return err
		}
	}
	s.fleet.awaitDDLs(faults, 2+s.random.IntN(4))
	for range 1 + s.random.IntN(3) {
		if s.current().Retried { // Its seek may yet undo a change.
			break
		}
		if err := s.amend(ctx, func() error { return s.operateOnce(ctx, record.Now()-left) }); err != nil {
			return err
		}
		s.fleet.awaitDDLs(faults, s.random.IntN(2))
	}
	if paused {
		return s.setPaused(ctx, false)
	}
	return nil
}

func (s *subscription) operateOnce(ctx context.Context, behindBy time.Duration) (err error) {
	play := behindSought
	switch n := s.random.IntN(12); {
	case n < 4: // to now, to among the DDLs that it has missed, or back
		err = s.seek(ctx, start{ago: time.Millisecond + chance.Between(s.random, 0, chance.Pick(s.random, 0, behindBy, 2*behindBy))})
	case n < 5:
		err = s.seek(ctx, s.drawStart(s.random.IntN(4)))
	case n < 7:
		play, err = behindRescanned, s.changeKeys(ctx, s.drawRescanOfTables())
	case n < 10:
		play, err = behindRuled, s.changeKeys(ctx, s.drawChangeOfRules())
	default:
		play, err = behindDivided, s.changeParts(ctx, s.drawChangeOfParts(len(s.current().Parts)))
	}
	s.fleet.count(play, err == nil)
	return err
}

func (s *subscription) catchUp(ctx, faults context.Context) error {
	now, err := s.fleet.Now(ctx)
	for end := record.Now() + catchUpTime; err == nil && record.Now() < end && chance.Sleep(faults, 100*time.Millisecond); {
		if watermark, _ := s.progress(); watermark >= now {
			break
		}
	}
	return err
}

// leaveInTurn sends the parts' consumers away, with DDL between them. Those of later generations stay away too.
func (s *subscription) leaveInTurn(faults context.Context) {
	parts := len(s.current().Parts)
	for _, part := range s.random.Perm(parts) {
		s.absent.Or(1 << part)
		for _, c := range s.active() {
			if c.part == part {
				s.crash(c)
			}
		}
		s.fleet.awaitDDLs(faults, 1)
	}
	s.absent.Store(1<<mostParts - 1)
	s.fleet.count(behindStaggered, parts > 1 && faults.Err() == nil)
}

func (c *consumer) staysAway() bool { return c.absent.Load()&(1<<c.part) != 0 && !c.retired.Load() }

// awaitDDLs returns once that many more have begun, or no more will.
func (f *Fleet) awaitDDLs(faults context.Context, count int) {
	for goal := f.DDLs() + int64(count); f.DDLs() < goal; {
		if !chance.Sleep(faults, 50*time.Millisecond) {
			return
		}
	}
}
