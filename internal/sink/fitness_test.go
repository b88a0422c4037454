package sink

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/roster"
)

// fleet plays Host.Run for several processes, each of which sees the roster a step late.
type fleet struct {
	sinks     []Sink
	processes []*process
	// down fails every check and every part.
	down bool
	// starts counts the parts that were begun, and gaps the steps for which one ran nowhere that works.
	starts, gaps int
}

type process struct {
	roster.Runner
	fitness     fitness
	lacksSecret bool
	cpu         cpuUse
}

var starvedCPU = cpuUse{cores: 0.02, lateShare: 1}

// playFleets begins each seed with three healthy processes that run every part.
func playFleets(t *testing.T, play func(*testing.T, *fleet)) {
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			random, f := rand.New(rand.NewPCG(seed, 0)), &fleet{}
			for i := range 4 + random.IntN(6) {
				f.sinks = append(f.sinks, Sink{Source: destination.Source{ID: seed*100 + uint64(i)}, Parts: 1 + random.IntN(4)})
			}
			f.add()
			f.add()
			f.add()
			f.pass(time.Minute)
			f.starts, f.gaps = 0, 0
			play(t, f)
		})
	}
}

func (f *fleet) add() *process {
	p := &process{Runner: roster.Runner{Address: fmt.Sprint("host", len(f.processes)), Capacity: 40}}
	p.fitness = fitness{self: p.Address, logger: slog.New(slog.DiscardHandler), check: func(Sink) <-chan error {
		outcome := make(chan error, 1)
		if f.works(p) {
			outcome <- nil
		} else {
			outcome <- errors.New("no such secret")
		}
		return outcome
	}}
	f.processes = append(f.processes, p)
	return p
}

func (f *fleet) works(p *process) bool { return !f.down && !p.lacksSecret }

func (f *fleet) pass(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(reviewInterval) {
		var view []roster.Runner
		for _, p := range f.processes {
			view = append(view, p.Runner)
		}
		owners := assign(f.sinks, view)
		for _, p := range f.processes {
			var parts []roster.Part
			states := map[task]fairfeedv1.SinkStatus_State{}
			for t, owner := range owners {
				if owner != p.Address {
					continue
				}
				parts, states[t] = append(parts, roster.Part{PartID: t.id()}), fairfeedv1.SinkStatus_DELIVERING
				if !f.works(p) {
					states[t] = fairfeedv1.SinkStatus_RETRYING
					f.gaps++
				}
				if !slices.Contains(p.Parts, roster.Part{PartID: t.id()}) {
					f.starts++
				}
			}
			p.Parts, p.Fitness = parts, p.fitness.review(f.sinks, view, states, p.cpu)
		}
	}
}

func TestANewProcessTakesOnlyThePartsThatItCanRun(t *testing.T) {
	for name, spoil := range map[string]func(*process){
		"no secret": func(p *process) { p.lacksSecret = true },
		"no CPU":    func(p *process) { p.cpu = starvedCPU },
	} {
		playFleets(t, func(t *testing.T, f *fleet) {
			newcomer := f.add()
			spoil(newcomer)
			if f.pass(2 * time.Minute); f.starts+f.gaps > 0 {
				t.Fatalf("with %s, %d parts moved, and %d steps of them failed", name, f.starts, f.gaps)
			}
			newcomer.lacksSecret, newcomer.cpu = false, cpuUse{}
			f.pass(time.Minute)
			for task, at := range place(f.sinks, []roster.Runner{{Address: "host0", Capacity: 40}, {Address: "host1", Capacity: 40}, {Address: "host2", Capacity: 40}, {Address: "host3", Capacity: 40}}) {
				if at.owner == newcomer.Address && !slices.Contains(newcomer.Parts, roster.Part{PartID: task.id()}) {
					t.Fatalf("once it could run %v, it did not", task.id())
				}
			}
		})
	}
}

func TestPartsLeaveAProcessThatCannotRunThem(t *testing.T) {
	for name, spoil := range map[string]func(*process){
		"no secret": func(p *process) { p.lacksSecret = true },
		"no CPU":    func(p *process) { p.cpu = starvedCPU },
	} {
		playFleets(t, func(t *testing.T, f *fleet) {
			spoil(f.processes[0])
			if f.pass(15 * time.Second); len(f.processes[0].Parts) > 0 {
				t.Fatalf("with %s, it kept %d parts", name, len(f.processes[0].Parts))
			}
		})
	}
}

func TestAProcessThatIsStarvedOnlyWithPartsGetsThemEverMoreRarely(t *testing.T) {
	playFleets(t, func(t *testing.T, f *fleet) {
		weak, returns := f.processes[0], 0
		for had, end := true, time.Now().Add(20*time.Minute); time.Now().Before(end); f.pass(reviewInterval) {
			has := len(weak.Parts) > 0
			if weak.cpu = (cpuUse{}); has {
				weak.cpu = starvedCPU
			}
			if has && !had {
				returns++
			}
			had = has
		}
		if returns < 1 || returns > 4 {
			t.Fatalf("parts returned %d times in 20 minutes", returns)
		}
	})
}

func TestNoPartMovesUnlessAnotherProcessWouldDoBetter(t *testing.T) {
	for name, spoil := range map[string]func(*fleet){
		"all are starved": func(f *fleet) {
			for _, p := range f.processes {
				p.cpu = starvedCPU
			}
		},
		"one fills more cores than another has": func(f *fleet) { f.processes[0].cpu = cpuUse{cores: 1000, lateShare: 1} },
		"the destination is down":               func(f *fleet) { f.down = true },
	} {
		playFleets(t, func(t *testing.T, f *fleet) {
			spoil(f)
			f.pass(2*time.Minute + 7*time.Second)
			f.down = false
			for _, p := range f.processes {
				p.cpu = cpuUse{}
			}
			if f.pass(2 * time.Minute); f.starts > 0 {
				t.Fatalf("%s, and %d parts moved", name, f.starts)
			}
		})
	}
}

// The older sink needs no secret, so the two could change places.
func TestAPartLeavesAnUnfitProcessWhenAllAreFull(t *testing.T) {
	sinks := []Sink{{Source: destination.Source{ID: 1}, Parts: 1}, {Source: destination.Source{ID: 2}, Parts: 1}}
	runners := []roster.Runner{{Address: "host0", Capacity: 1}, {Address: "host1", Capacity: 1}}
	newer := task{sinks[1], 0}
	unfit := &runners[slices.IndexFunc(runners, func(r roster.Runner) bool { return r.Address == assign(sinks, runners)[newer] })]
	unfit.Fitness = []roster.Fitness{{Sink: newer.setting(), Unfit: true}}
	if owners := assign(sinks, runners); owners[newer] == unfit.Address || owners[task{sinks[0], 0}] != unfit.Address {
		t.Errorf("the newer sink cannot run at %s, and the parts are at %v", unfit.Address, slices.Collect(maps.Values(owners)))
	}
}

// A resume, a seek and an import void what was known of a sink.
func TestAPartThatStartsAgainLeavesAnUnfitProcessAtOnce(t *testing.T) {
	playFleets(t, func(t *testing.T, f *fleet) {
		f.processes[0].lacksSecret = true
		f.pass(time.Minute)
		for i := range f.sinks {
			f.sinks[i].Version++
		}
		if f.pass(5 * reviewInterval); len(f.processes[0].Parts) > 0 {
			t.Fatalf("it still has %d parts", len(f.processes[0].Parts))
		}
	})
}
