package sink

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/roster"
)

const (
	// cpuMargin is how many times a starved runner's CPU another must have to spare, so that no part moves to and fro.
	cpuMargin = 2
	// A part that has failed for suspectAfter has its destination checked. A check's outcome stands for recheckAfter.
	suspectAfter, recheckAfter = 5 * time.Second, 30 * time.Second
	firstPenalty, lastPenalty  = time.Minute, time.Hour
)

var errStarved = errors.New("this process is short of CPU")

// fitness finds how well this process can run each sink, which assign goes by. It belongs to Host.Run.
//
//   - Before it takes a part from a living runner, it checks the destination, and that it has the CPU.
//   - While a part of its own keeps failing, or fails before it has delivered here, it checks the destination too.
//     A failed check makes it unfit.
//   - While it is starved, it ranks itself behind every other runner. Once its parts have left it always looks
//     well, so it keeps that rank for a while, which grows each time.
//
// So a part stays where it is unless another runner has shown that it would do better.
type fitness struct {
	self   string
	logger *slog.Logger
	// check begins a check of a sink's destination from this process.
	check  func(Sink) <-chan error
	trials map[Sink]*trial
}

// trial is what is known of one sink here.
type trial struct {
	roster.Fitness
	failingSince time.Time
	delivered    bool
	// starvedAt is when it last ran the sink starved, and penalty how long its rank outlasts that.
	starvedAt time.Time
	penalty   time.Duration
	// pending is set during a check. The last one ended at checkedAt, with failure.
	pending   <-chan error
	checkedAt time.Time
	failure   error
}

// review returns what this process should publish. states has those of the parts that it runs.
func (f *fitness) review(sinks []Sink, runners []roster.Runner, states map[task]fairfeedv1.SinkStatus_State, cpu cpuUse) (all []roster.Fitness) {
	placed, trials := place(sinks, runners), map[Sink]*trial{}
	for _, sink := range sinks {
		var runs, delivers, fails, awaited bool
		for part := range sink.Parts {
			state, running := states[task{sink, part}]
			at := placed[task{sink, part}]
			runs, awaited = runs || running, awaited || at.preferred == f.self && at.incumbent != "" && at.incumbent != f.self
			delivers = delivers || state == fairfeedv1.SinkStatus_DELIVERING
			fails = fails || state == fairfeedv1.SinkStatus_RETRYING || state == fairfeedv1.SinkStatus_STOPPED
		}
		t := cmp.Or(f.trials[sink], &trial{Fitness: roster.Fitness{Sink: sink.setting()}})
		trials[sink], t.delivered = t, t.delivered || delivers
		if !fails {
			t.failingSince = time.Now()
		}
		if t.failingSince = cmp.Or(t.failingSince, time.Now()); runs && !fails && !awaited {
			t.failure = nil // The part itself shows that the destination works.
		}
		rival := strongestClaim(sink, runners, f.self)
		t.rank(runs, cpu, rival)
		suspect := len(runners) > 1 && fails && (!t.delivered || time.Since(t.failingSince) >= suspectAfter)
		checked := (awaited || suspect || t.Unfit) && t.checked(func() <-chan error { return f.check(sink) })
		problem, hasCPU := t.failure, !cpu.starved() && cpu.spareCores() >= cpuMargin*rival.StarvedCores
		if (awaited || t.Unfit) && !runs && !hasCPU {
			problem = cmp.Or(problem, errStarved)
		}
		if problem != nil && !t.Unfit {
			f.logger.Warn("leaving a sink to other processes", "subscription", sink.Name, "error", problem)
		}
		t.Unfit, t.Ready = problem != nil, awaited && checked && hasCPU && problem == nil
		if t.Fitness != (roster.Fitness{Sink: t.Sink}) {
			all = append(all, t.Fitness)
		}
	}
	f.trials = trials
	slices.SortFunc(all, func(a, b roster.Fitness) int { return cmp.Compare(a.Sink.Subscription, b.Sink.Subscription) })
	return all
}

// rank changes the figures only as a starvation begins or ends, since each change is a write to etcd.
func (t *trial) rank(runs bool, cpu cpuUse, rival roster.Fitness) {
	switch {
	case runs && cpu.starved():
		if t.starvedAt = time.Now(); t.Rank == 0 {
			t.Rank, t.StarvedCores, t.penalty = rival.Rank+1, cpu.cores, min(max(4*t.penalty, firstPenalty), lastPenalty)
		}
	case runs && t.Rank > 0: // No part has left, so it has lost none in vain.
		t.Rank, t.StarvedCores, t.penalty = 0, 0, t.penalty/4
	case time.Since(t.starvedAt) >= t.penalty:
		t.Rank, t.StarvedCores = 0, 0
	}
}

// checked reports whether a recent check has ended, and otherwise sees that one is under way.
func (t *trial) checked(begin func() <-chan error) bool {
	select {
	case t.failure = <-t.pending:
		t.pending, t.checkedAt = nil, time.Now()
	default:
	}
	recent := time.Since(t.checkedAt) < recheckAfter
	if !recent && t.pending == nil {
		t.pending = begin()
	}
	return recent
}

// strongestClaim returns the highest rank of the other runners, and the most CPU of those that run the sink starved.
func strongestClaim(sink Sink, runners []roster.Runner, self string) (claim roster.Fitness) {
	for _, runner := range runners {
		if runner.Address == self {
			continue
		}
		fit := runner.FitnessFor(sink.setting())
		claim.Rank = max(claim.Rank, fit.Rank)
		if slices.ContainsFunc(runner.Parts, func(part roster.Part) bool { return part.Subscription == sink.ID }) {
			claim.StarvedCores = max(claim.StarvedCores, fit.StarvedCores)
		}
	}
	return claim
}
