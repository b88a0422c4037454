package headroom

import (
	"math/rand/v2"
	"testing"
	"time"
)

// sharedPath carries one established stream, and a newcomer that takes what its limit allows.
type sharedPath struct {
	path
	hiccups hiccups
	limit   newcomerLimit
	now     time.Time
	// These are bytes a second. The newcomer can push the stream down to a quarter of the capacity, if it shares the path at all.
	capacity, live, newcomerWants float64
	shared                        bool
	owed, carried                 float64
}

// run returns the stream's longest lag, and the newcomer's mean rate.
func (p *sharedPath) run(length time.Duration) (longest time.Duration, newcomerRate float64) {
	for range length / step {
		newcomer, room := min(p.newcomerWants, p.limit.rate()), p.capacity
		if p.shared {
			newcomer = min(newcomer, p.capacity*3/4)
			room -= newcomer
		}
		p.owed += p.live * step.Seconds()
		sent := min(p.owed, room*step.Seconds())
		p.owed, p.carried, p.now = p.owed-sent, p.carried+sent, p.now.Add(step)
		p.observe(p.owed > 0, uint64(p.carried), p.now)
		p.limit.step(p.hiccups.outlastedBy(&p.path, p.now), newcomer)
		longest = max(longest, time.Duration(p.owed/p.live*float64(time.Second)))
		newcomerRate += newcomer * step.Seconds() / length.Seconds()
	}
	return longest, newcomerRate
}

func TestANewcomerTakesWhatAStreamLeavesOfTheirPath(t *testing.T) {
	for _, liveShare := range []float64{0.3, 0.5, 0.7, 0.85} {
		p := &sharedPath{capacity: 50e6, live: liveShare * 50e6, newcomerWants: 200e6, shared: true}
		if longest, rate := p.run(2 * time.Minute); longest > time.Second || rate < 0.7*(p.capacity-p.live) {
			t.Errorf("with live changes at %.2f of the path, they were %v late, and the newcomer got %.0f bytes a second", liveShare, longest, rate)
		}
	}
}

func TestAStreamRepaysALongDebtBeforeANewcomerGoesOn(t *testing.T) {
	p := &sharedPath{capacity: 50e6, live: 35e6, newcomerWants: 200e6, shared: true, owed: 20 * 35e6}
	p.run(75 * time.Second) // alone it would take 47 s
	if longest, _ := p.run(time.Minute); longest > time.Second {
		t.Errorf("the stream is still %v behind", longest)
	}
}

func TestAPathThatIsThinAnywayCostsNewcomersLittle(t *testing.T) {
	p := &sharedPath{capacity: 1e6, live: 2e6, newcomerWants: 200e6}
	if _, rate := p.run(10 * time.Minute); rate < 0.9*p.newcomerWants || p.state != pathThin {
		t.Errorf("a newcomer elsewhere got %.0f bytes a second, and the path's state is %d", rate, p.state)
	}
}

func TestBriefStallsAmongManyConnectionsCostNewcomersLittle(t *testing.T) {
	const wants, length = 20e6, 10 * time.Minute
	random := rand.New(rand.NewPCG(1, 0))
	var (
		paths        [500]path
		stalledSteps [len(paths)]int
		noise        hiccups
		limit        newcomerLimit
		got          float64
	)
	now := time.Now()
	for range length / step {
		now = now.Add(step)
		if random.IntN(window) == 0 {
			stalledSteps[random.IntN(len(paths))] = 3 + random.IntN(5)
		}
		giveWay := false
		for i := range paths {
			paths[i].observe(stalledSteps[i] > 0, 0, now)
			stalledSteps[i]--
			giveWay = noise.outlastedBy(&paths[i], now) || giveWay
		}
		rate := min(wants, limit.rate())
		limit.step(giveWay, rate)
		got += rate * step.Seconds() / length.Seconds()
	}
	if got < 0.9*wants {
		t.Errorf("with a stall of under a second in each second, a newcomer got %.0f bytes a second", got)
	}
}

func TestAPathIsNotJudgedWhileANewcomersBytesStillDrain(t *testing.T) {
	var p path
	var now time.Time
	var carried uint64
	for elapsed := time.Duration(0); elapsed < 20*time.Second && p.state != pathThin; elapsed += step {
		now, carried = now.Add(step), carried+1000
		if elapsed > 4*time.Second {
			carried += 9000
		}
		p.observe(true, carried, now)
	}
	if p.state != pathThin || p.rateAlone < 0.9*100_000 {
		t.Errorf("in state %d, a path that carries 100,000 bytes a second alone is taken to carry %.0f", p.state, p.rateAlone)
	}
}

func TestTheBacklogOfAPauseIsNoShortPath(t *testing.T) {
	for name, c := range map[string]struct {
		pause, growth time.Duration
		want          pathState
	}{
		"the puller was frozen": {5 * time.Second, -step, pathClear},
		"the node was":          {0, -step, pathClear},
		"it stays behind":       {0, step / 2, pathHelped},
	} {
		var p path
		now, delay := time.Now(), 5*time.Second
		p.observeDelay(0, 0, now)
		now = now.Add(c.pause)
		for range window {
			now, delay = now.Add(step), delay+c.growth
			p.observeDelay(delay, 0, now)
		}
		if p.state != c.want {
			t.Errorf("%s: the path is in state %d", name, p.state)
		}
	}
}

func TestASecondPauseIsNoShortPath(t *testing.T) {
	var p path
	now := time.Now()
	p.observeDelay(time.Second, 0, now) // It is still reading the backlog of the first.
	now = now.Add(3 * time.Second)
	p.observeDelay(time.Second, 0, now)
	for delay := 4 * time.Second; delay > time.Second; delay -= step {
		now = now.Add(step)
		if p.observeDelay(delay, 0, now); p.state != pathClear {
			t.Fatalf("at a falling delay of %v, the path is in state %d", delay, p.state)
		}
	}
}

func TestAPathThatHasJustBecomeShortHasTheRateOfItsBacklog(t *testing.T) {
	p := &sharedPath{capacity: 50e6, live: 1e6, now: time.Now()}
	p.run(10 * time.Second)
	p.owed = 100e6
	if p.run(2 * shortAfter); p.state == pathClear || p.rate < 0.9*p.capacity {
		t.Errorf("in state %d, it is taken to carry %.0f bytes a second", p.state, p.rate)
	}
}
