package editions

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
)

var (
	clusterSeeds = flag.Int("cluster-seeds", 16, "how many histories of two clusters to try")
	repeats      = flag.Bool("repeats", false, "play each history of two clusters twice, and compare the logs")
	reduces      = flag.Bool("reduce", false, "leave out every step that a failure of two clusters can do without")
)

const (
	clusterSteps = 400
	// patience ends a history in which a call never returns.
	patience = 10 * time.Minute
)

// variant is what a history of two clusters adds to the plain one of its seed.
type variant struct {
	// realTime lets the pullers also watch and beat by themselves, so that a seed does not repeat.
	realTime bool
	// stragglers lets pullers stay away after PD's etcd is replaced, for as long as the manual allows.
	stragglers bool
}

func TestTwoClustersLeaveNoWrongCopy(t *testing.T) { tryClusters(t, *clusterSeeds, variant{}) }

func TestPullersThatComeBackLateLeaveNoWrongCopy(t *testing.T) {
	tryClusters(t, variantSeeds(), variant{stragglers: true})
}

func TestPullersThatRaceWithCallsLeaveNoWrongCopy(t *testing.T) {
	tryClusters(t, variantSeeds(), variant{realTime: true})
}

func variantSeeds() int { return max(*clusterSeeds/10, 4) }

func tryClusters(t *testing.T, seeds int, v variant) {
	anyFailed := t.Failed
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			if t.Parallel(); anyFailed() && flag.Lookup("test.failfast").Value.String() == "true" {
				t.Skip("-failfast does not stop parallel tests by itself")
			}
			inBubble(t, func(t *testing.T) {
				d, err := playClusters(t.Context(), seed, v)
				d.report(t, err)
			})
		})
	}
}

func TestASeedOfTwoClustersRepeats(t *testing.T) {
	if !*repeats {
		t.Skip("it needs -repeats")
	}
	for seed := range uint64(*clusterSeeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			first, _ := playClusters(t.Context(), seed, variant{})
			second, _ := playClusters(t.Context(), seed, variant{})
			for i := range min(len(first.log), len(second.log)) {
				if first.log[i] != second.log[i] {
					t.Fatalf("after %q\ncame %q\nor %q", first.log[max(i-5, 0):i], first.log[i], second.log[i])
				}
			}
		})
	}
}

func playClusters(ctx context.Context, seed uint64, v variant) (*deployment, error) {
	if !v.realTime {
		ctx = catalog.Stepped(ctx)
	} else {
		ctx = context.WithValue(ctx, latencyKey{}, 10*time.Millisecond)
	}
	try := func(steps []uint64) (*deployment, error) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		d := newDeployment(ctx, seed)
		d.variant = v
		defer d.close()
		return d, play(func() { d.run(seed, steps) })
	}
	steps := make([]uint64, clusterSteps)
	for i := range steps {
		steps[i] = uint64(i + 1)
	}
	d, err := try(steps)
	for size := len(steps) / 2; *reduces && err != nil && size > 0; size = min(size*2/3, len(steps)/2) {
		for from := len(steps) - size; from >= 0; from -= size {
			fewer := slices.Delete(slices.Clone(steps), from, from+size)
			if shorter, still := try(fewer); still != nil {
				steps, d, err = fewer, shorter, still
			}
		}
	}
	return d, err
}

// deployment is one history of two clusters on one store. Its operator is careless: any command may go to either cluster at
// any time. So nothing is expected of a command. A copy is judged by what the catalog that gives it a watermark says it follows.
type deployment struct {
	*history
	variant
	scratch string

	pd *etcdServer
	// etcds has pd, and those that clusters have of their own.
	etcds    []*etcdServer
	machines []*machine
	shards   int

	names []string
	// places is empty if the subscriptions have consumers, and else has the URIs of their sinks.
	places []string
	starts []fairfeedv1.SubscriptionSpec_Start
	// interrupts says that pullers crash or freeze between the writes of a request.
	interrupts bool
	// repertoire leaves out some kinds of command and fault, so that the others meet more often.
	repertoire []func(*deployment)

	exports []*fairfeedv1.Export
	backups []backup
	// pdIsUnmended says that PD's etcd was replaced, and some puller has yet to look at it.
	pdIsUnmended bool
	// unmendedTS is when that began.
	unmendedTS uint64

	readers []*reader
	// replicas has what has been delivered under each name, or to each place.
	replicas map[string]*replica
}

// machine runs a puller, or none while that is nil.
type machine struct {
	*puller
	name    string
	cluster *etcdServer
	// oldDataDir is a backup of dataDir, or nil.
	dataDir, oldDataDir *disk
	frozen              bool
}

func newDeployment(ctx context.Context, seed uint64) *deployment {
	d := &deployment{history: newHistory(ctx, seed), scratch: must(os.MkdirTemp("", "editions")), replicas: map[string]*replica{}}
	d.pd = newEtcd("PD's etcd", d.scratch)
	d.etcds = []*etcdServer{d.pd, newEtcd("b's etcd", d.scratch)}
	first := d.pd
	if d.oneIn(2) {
		first = newEtcd("a's etcd", d.scratch)
		d.etcds = append(d.etcds, first)
	}
	for _, name := range []string{"a1", "a2"} {
		d.machines = append(d.machines, &machine{name: name, cluster: first, dataDir: new(disk)})
	}
	if !d.oneIn(4) {
		d.machines = append(d.machines, &machine{name: "b1", cluster: d.etcds[1], dataDir: new(disk)})
	}

	d.names, d.shards, d.interrupts = []string{"orders"}, pick(d.history, []int{1, keyCount}), d.oneIn(2)
	switch seed % 4 {
	case 1:
		d.places = []string{"http://p/t", "http://alias-of-p/t", "http://p/t?receiver=p", "http://q/t?receiver=q", "http://q/t"}
	case 3:
		d.places = []string{"kafka://p/t", "kafka://p/t", "kafka://q/t"}
	}
	if len(d.places) > 0 {
		d.names = append(d.names, "refunds")
	}
	d.starts = []fairfeedv1.SubscriptionSpec_Start{fairfeedv1.SubscriptionSpec_SNAPSHOT, fairfeedv1.SubscriptionSpec_ROLLING}
	if d.oneIn(3) {
		d.starts = append(d.starts[1:], fairfeedv1.SubscriptionSpec_NOW, fairfeedv1.SubscriptionSpec_NOW)
	}
	for _, name := range slices.Concat(d.names, d.places) {
		d.replicas[copyAt(name)] = &replica{keepsPositions: len(d.places) == 0 && d.oneIn(2)}
	}
	for _, cluster := range []*etcdServer{first, d.etcds[1]} {
		for _, name := range d.names {
			for part := range uint32(clusterParts) {
				d.readers = append(d.readers, &reader{cluster: cluster, name: name, part: part})
			}
		}
	}
	return d
}

func (d *deployment) close() {
	for _, m := range d.machines {
		d.kill(m)
	}
	for _, etcd := range d.etcds {
		etcd.close()
	}
	os.RemoveAll(d.scratch)
}

// run gives each step a random source of its own, so that it does much the same if others are left out.
func (d *deployment) run(seed uint64, steps []uint64) {
	d.repertoire = append(slices.DeleteFunc(slices.Concat(commands, faults), func(func(*deployment)) bool { return d.oneIn(2) }), (*deployment).create)
	d.logf("a uses %s; consumers keep positions: %t", d.machines[0].cluster.name, d.replicas["orders"].keepsPositions)
	d.startAll()
	d.create()
	for _, step := range steps {
		d.random = rand.New(rand.NewPCG(seed, step))
		d.check(d.ctx.Err())
		d.restartExited()
		if step%40 == 0 {
			d.recover()
		} else {
			d.step()
		}
	}
}

func (d *deployment) step() {
	switch d.tick(); d.random.IntN(5) {
	case 0:
		for range 3 {
			d.write(key(d.random.IntN(keyCount)), false)
		}
	case 1:
		pick(d.history, d.repertoire)(d)
	default:
		d.readerStep()
	}
}

// anyPuller returns one that answers, or nil.
func (d *deployment) anyPuller() *machine {
	for _, i := range d.random.Perm(len(d.machines)) {
		if m := d.machines[i]; m.answers() {
			return m
		}
	}
	return nil
}

func (m *machine) answers() bool { return m.puller != nil && !m.frozen }
