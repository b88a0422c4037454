package slots

import (
	"fmt"
	"time"

	"golang.org/x/time/rate"
)

// auditor checks in production what the simulation checks in tests.
type auditor struct {
	broker  *Broker
	audits  rate.Sometimes
	reports rate.Sometimes
}

func newAuditor(b *Broker) *auditor {
	return &auditor{
		broker:  b,
		audits:  rate.Sometimes{Every: int(time.Second / tick)},
		reports: rate.Sometimes{Interval: time.Minute},
	}
}

func (a *auditor) tick() {
	a.audits.Do(func() {
		b := a.broker
		violations := append(b.lender.audit(), b.borrower.audit(b.now())...)
		if len(violations) == 0 {
			return
		}
		b.metrics.violations.Add(float64(len(violations)))
		a.reports.Do(func() {
			b.logger.Error("scheduler invariant violated", "violations", len(violations), "first", violations[0])
		})
	})
}

// audit finds the pools with a leaked, overdrawn or needlessly idle slot.
func (l *lender) audit() (violations []error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	unseen := make(map[*pool]int)
	for _, s := range l.sessions {
		for _, c := range s.unseen {
			unseen[c.account.pool]++
		}
	}
	for _, p := range l.pools {
		if p.suspended() {
			continue
		}
		held, _ := p.load()
		if err := p.queue.CheckSlots(held + unseen[p]); err != nil {
			violations = append(violations, fmt.Errorf("storage node %d: %w", p.id, err))
		}
	}
	return violations
}

// audit finds the nodes on which a task has waited too long.
func (b *borrower) audit(now time.Duration) (violations []error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, n := range b.nodes {
		if err := n.waiting.CheckWaits(now); err != nil {
			violations = append(violations, fmt.Errorf("storage node %d: %w", n.id, err))
		}
	}
	return violations
}
