package tidb

import (
	"time"

	"github.com/fairfeed/fairfeed/lab/history/chance"
)

// tool announces an import into a table, and returns what ends it.
type tool func(*session, *table) (end func())

// tangle plays imports that overlap, or one that is retried.
func (s *session) tangle() {
	tools := []tool{(*session).startJob, (*session).setMode}
	if s.Labels {
		tools = append(tools, (*session).label)
	}
	// Those that name no table make every young one come again, which would mend what other faults have lost.
	if s.Labels && s.Seed%4 < 2 {
		tools = append(tools, task("restore"), task("restore"), task("lightning"), task("lightning"))
	}
	first, second := chance.Pick(s.random, tools...), chance.Pick(s.random, tools...)
	if s.random.IntN(2) == 0 {
		s.begin("retried import")
		s.retry(first)
	} else {
		s.begin("overlapping imports")
		s.overlap(first, second)
	}
}

// retry fails halfway. The second try may begin before the pullers have taken the first for ended, or after.
func (s *session) retry(start tool) {
	t := s.truncate(s.anyTable())
	t.reserved = true
	end, half := start(s, t), (t.low+t.bound())/2
	s.ingest(t, t.low, half)
	end()
	s.work(s.ctx, chance.Between(s.random, 0, chance.Pick(s.random, time.Second, 8*time.Second)))
	end = start(s, t)
	s.ingest(t, half, t.bound())
	end()
	t.reserved = false
}

// overlap fills two tables. Either import may end first, and the other still has rows to bring.
func (s *session) overlap(startFirst, startSecond tool) {
	a := s.truncate(s.anyTable())
	a.reserved = true
	endA, halfA := startFirst(s, a), (a.low+a.bound())/2
	s.ingest(a, a.low, halfA)
	b := s.createEmpty(s.drawTable(s.random.IntN(3) == 0))
	b.reserved = true
	endB, halfB := startSecond(s, b), (b.low+b.bound())/2
	s.ingest(b, b.low, halfB)
	if s.random.IntN(2) == 0 {
		a, endA, halfA, b, endB, halfB = b, endB, halfB, a, endA, halfA
	}
	s.ingest(a, halfA, a.bound())
	endA()
	s.ingest(b, halfB, b.bound())
	endB()
	a.reserved, b.reserved = false, false
}

func (s *session) setMode(t *table) (end func()) {
	t.mode, t.importing = restoreMode, true
	s.define(nil, nil, t)
	return func() { s.clearMode(t) }
}

// task is a tool that leaves only a key in PD's etcd, which names no table.
func task(kind string) tool {
	return func(s *session, t *table) func() {
		began, err := s.Store.Now(s.ctx)
		s.failOn(err)
		s.tasks, s.labelled = append(s.tasks, began), append(s.labelled, t.ids()...)
		end, err := s.Rig.RegisterTask(s.ctx, kind)
		s.failOn(err)
		return func() { s.failOn(end()) }
	}
}
