package rig

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/record"
	"github.com/fairfeed/fairfeed/lab/proxy"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/control"
)

const (
	// ShortestFault is the least length that is drawn. Half of all faults are then cut to a fifth.
	ShortestFault = 100 * time.Millisecond
	// UsualLongestFault outlasts a puller's lease and a storage node's failover.
	UsualLongestFault = 7 * time.Second
)

// fault is a failure that has undone itself by the time that play returns.
type fault struct {
	kind, target string
	// member, if set, suffers one fault at a time.
	member *member
	play   func(ctx context.Context, length time.Duration)
}

// reconnectTime is generous for etcd to start, and for a puller to find it again.
const reconnectTime = 5 * time.Second

// Outages returns the times when some puller may have been unable to reach etcd.
func (r *Rig) Outages() []record.Period {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.outages)
}

// outage returns f, noting that it keeps some puller from etcd.
func (r *Rig) outage(f fault) fault {
	play := f.play
	f.play = func(ctx context.Context, length time.Duration) {
		began := record.Now()
		play(ctx, length)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.outages = append(r.outages, record.Period{Began: began, Ended: record.Now() + reconnectTime})
	}
	return f
}

// Disturb starts overlapping faults, about one in each gap, until faults ends.
// It notes each, and returns when all are undone. Only ctx cuts a fault short.
func (r *Rig) Disturb(ctx, faults context.Context, gap time.Duration, note func(kind string, args ...any)) {
	random := chance.New(r.config.Seed, "faults")
	var playing sync.WaitGroup
	defer playing.Wait()
	for chance.Sleep(faults, chance.Between(random, 0, 2*gap)) {
		f, length := r.draw(random), chance.Between(random, ShortestFault, r.config.LongestFault)
		if random.IntN(2) == 0 {
			length /= 5
		}
		playing.Go(func() {
			if f.member != nil {
				if !f.member.faulty.TryLock() {
					return
				}
				defer f.member.faulty.Unlock()
			}
			note(f.kind, "target", f.target, slog.Duration("length", length.Round(time.Millisecond)))
			f.play(ctx, length)
		})
	}
}

func (r *Rig) draw(random *rand.Rand) fault {
	puller, node := chance.Pick(random, r.pullers...), random.IntN(nodes)
	switch n := random.IntN(27); {
	case n < 4:
		return r.restart(puller, chance.Pick(random, keptDisk, oldDisk, emptyDisk))
	case n < 6:
		return r.terminate(puller)
	case n < 8:
		return pause("pause puller", puller)
	case n < 10:
		return r.kill("kill node", r.nodes[node])
	case n < 11:
		return pause("pause node", r.nodes[node])
	case n < 12:
		return r.isolate(node)
	case n < 13:
		return r.outage(r.kill("kill placement", r.placement))
	case n < 14:
		return r.outage(pause("pause placement", r.placement))
	case n < 18:
		return r.partition(random)
	case n < 21 && r.config.BusyRows() > 0:
		return r.change(random, scenario.RepeatCommit, scenario.InvertCommits, scenario.InvertCommits)
	default:
		return r.change(random, scenario.Split, scenario.Split, scenario.Merge, scenario.Merge, scenario.ChangeLeaders, scenario.Move, scenario.SilenceShards)
	}
}

func pause(kind string, m *member) fault {
	return fault{kind, m.name, m, func(ctx context.Context, length time.Duration) {
		m.process.Load().Pause()
		chance.Sleep(ctx, length)
		m.process.Load().Resume()
	}}
}

// kill restarts a process of the store. A node returns leading nothing, so leaders can pile up on the others.
func (r *Rig) kill(kind string, m *member) fault {
	return fault{kind, m.name, m, func(ctx context.Context, length time.Duration) {
		m.process.Load().Kill()
		chance.Sleep(ctx, length)
		r.start(m)
	}}
}

func (r *Rig) isolate(node int) fault {
	return fault{"isolate node", r.nodes[node].name, r.nodes[node], func(ctx context.Context, length time.Duration) {
		if r.control.IsolateNode(ctx, node, length) == nil {
			chance.Sleep(ctx, length)
		}
	}}
}

const (
	keptDisk  = "kept"
	oldDisk   = "old"
	emptyDisk = "empty"
)

func (r *Rig) restart(m *member, disk string) fault {
	return fault{"kill puller, " + disk + " disk", m.name, m, func(ctx context.Context, length time.Duration) {
		if disk == oldDisk {
			r.saveDisk(m)
			length /= 2
			chance.Sleep(ctx, length)
		}
		m.process.Load().Kill()
		r.replaceDisk(m, disk)
		chance.Sleep(ctx, length)
		r.start(m)
	}}
}

func (m *member) savedDir() string { return m.dir + ".saved" }

// saveDisk copies a disk as of one moment.
func (r *Rig) saveDisk(m *member) {
	p := m.process.Load()
	for p.Pause(); p.Running() && !p.Paused(); {
		time.Sleep(time.Millisecond)
	}
	defer p.Resume()
	r.mishap(os.MkdirAll(m.dir, 0o700)) // it may be too young to have one
	r.mishap(os.CopyFS(m.savedDir(), os.DirFS(m.dir)))
}

func (r *Rig) replaceDisk(m *member, disk string) {
	if disk != keptDisk {
		r.mishap(os.RemoveAll(m.dir))
	}
	if disk == oldDisk {
		r.mishap(os.Rename(m.savedDir(), m.dir))
	}
}

func (r *Rig) terminate(m *member) fault {
	return fault{"terminate puller", m.name, m, func(ctx context.Context, length time.Duration) {
		p := m.process.Load()
		p.Terminate()
		select {
		case <-p.Done():
		case <-ctx.Done():
			r.mishap(fmt.Errorf("%s did not exit on SIGTERM; its log has its stacks", m.name))
			p.Quit()
			return
		}
		chance.Sleep(ctx, length/2)
		r.start(m)
	}}
}

// partition stalls a puller's links, one way or both, to one process, one kind of process or all.
func (r *Rig) partition(random *rand.Rand) fault {
	const every = -1
	puller := proxy.Endpoint{Kind: proxy.Puller, Index: random.IntN(pullers)}
	kind := chance.Pick(random, proxy.Node, proxy.Node, proxy.Placement, proxy.Puller, proxy.Consumer, "everything")
	index := every
	if kind == proxy.Node && random.IntN(2) == 0 {
		index = random.IntN(nodes)
	}
	way := chance.Pick(random, "in", "out", "both")
	beyond := func(e proxy.Endpoint) bool {
		return e != puller && (kind == "everything" || e.Kind == kind) && (index == every || e.Index == index)
	}
	cut := func(from, to proxy.Endpoint) bool {
		return way != "in" && from == puller && beyond(to) || way != "out" && to == puller && beyond(from)
	}
	target := fmt.Sprintf("puller-%d from %s %d, %s", puller.Index, kind, index, way)
	f := fault{"partition", target, nil, func(ctx context.Context, length time.Duration) {
		defer r.network.Stall(cut)()
		chance.Sleep(ctx, length)
	}}
	if kind == proxy.Placement || kind == "everything" {
		return r.outage(f)
	}
	return f
}

func (r *Rig) change(random *rand.Rand, kinds ...string) fault {
	change := control.Change{
		Do:     chance.Pick(random, kinds...),
		Range:  scenario.Range{0, float64(r.config.Shards)},
		Shards: 3 + random.IntN(r.config.Shards/2),
		Parts:  2 + random.IntN(2),
	}
	if change.Do == scenario.RepeatCommit || change.Do == scenario.InvertCommits {
		change.Shards = 2
	}
	return fault{change.Do, fmt.Sprintf("%d shards", change.Shards), nil, func(ctx context.Context, length time.Duration) {
		// A silence has no end: the pullers must notice it. A kill of placement may cut any change short.
		_, _ = r.control.Change(ctx, change, length/2)
	}}
}
