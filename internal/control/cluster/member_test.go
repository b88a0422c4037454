package cluster

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/fairfeed/fairfeed/internal/control/cluster/layout"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

func (p *puller) lists(other *puller) bool {
	return slices.Contains(p.snapshot().state.live.Pullers(), other.addr)
}

func TestPullersThatStartTogetherGetAnEvenCut(t *testing.T) {
	f := newFixture(t)
	all := f.startSettled(3)
	view := all[2].View()
	if want := []string{all[0].addr, all[1].addr, all[2].addr}; !slices.Equal(view.Serving(), want) || view.Provisional {
		t.Errorf("got %v, want %v oldest first", view, want)
	}
	if got := len(view.Layout.GetSlices()); got != 12 {
		t.Errorf("%d slices", got)
	}
	f.checkEven(all...)
}

func TestThereIsALayoutBeforeTheCensus(t *testing.T) {
	f := newFixture(t)
	f.timing.firstLayout = time.Nanosecond
	f.storeDown.Store(true)
	early := must(Join(t.Context(), f.config("early:1")))
	if view := early.View(); view.Layout.GetVersion() != 0 || !slices.Equal(view.Owned("early:1"), keys.NewSet(keys.Everything)) {
		t.Errorf("a lone member sees %v", view)
	}
	early.leave(t.Context())

	a, b := f.start(), f.start()
	f.await("a provisional layout lists both", func() bool { return b.lists(a) && b.lists(b) })
	if view := b.View(); !view.Provisional || len(view.Layout.GetSlices()) != 1 {
		t.Errorf("without a census the view is %v", view)
	}
	f.storeDown.Store(false)
	f.settled(a, b)
	f.checkEven(a, b)
}

func TestSlicesMultiplyWithTheStore(t *testing.T) {
	f := newFixture(t)
	f.timing.censusAge = time.Nanosecond
	f.shards.Store(1)
	all := f.startSettled(2)
	f.shards.Store(shardCount)
	f.await("there are eight slices", func() bool { return len(all[0].snapshot().state.plan) >= 8 })
	f.settled(all...)
	f.checkEven(all...)
}

func TestANewcomerOwnsNothingUntilItIsFresh(t *testing.T) {
	f := newFixture(t)
	all := f.startSettled(2)
	newcomer := f.start(func(p *puller) { p.filling.Store(true); p.lagging.Store(true) })
	f.await("the newcomer is listed", func() bool { return newcomer.lists(newcomer) })
	for _, lift := range []func(bool){newcomer.filling.Store, newcomer.lagging.Store} {
		f.awaitMore(&newcomer.inspections)
		for _, s := range newcomer.snapshot().state.live {
			if s.Pullers[0] == newcomer.addr {
				t.Fatalf("a slice went to %v too early", s.Pullers)
			}
		}
		lift(false)
	}
	all = append(all, newcomer)
	f.settled(all...)
	f.checkEven(all...)
}

func TestTheFirstCutSharesOutAHotRange(t *testing.T) {
	f := newFixture(t)
	for shard := range 6 {
		f.listedHot = append(f.listedHot, tikv.HotShard{Range: keys.Range{Start: shardKey(10 + shard), End: shardKey(11 + shard)}, BytesPerSecond: 20 << 20})
	}
	f.idle.Store(true)
	all := []*puller{f.start(), f.start(), f.start()}
	f.settled(all...)
	for _, p := range all {
		f.await("each has two of them", func() bool { return p.owns(16)-p.owns(10) == 2 })
	}
}

func TestADeadCoordinatorIsCoveredForAndGetsItsSlicesBack(t *testing.T) {
	f := newFixture(t)
	all := f.startSettled(3)
	before := f.settled(all...)
	all[0].kill()
	f.await("its slices are elsewhere", func() bool { return !all[1].lists(all[0]) })
	for i, s := range all[1].snapshot().state.live {
		if heir := layout.Except(before.live[i].Pullers, []string{all[0].addr})[0]; len(s.Pullers) != 2 || s.Pullers[0] != heir {
			t.Errorf("%v became %v", before.live[i].Pullers, s.Pullers)
		}
	}
	all[0] = f.startAt(all[0].addr)
	if after := f.settled(all...); !after.live.Equal(before.live) {
		t.Errorf("%v came back as %v", before.live, after.live)
	}
}

func TestARestartWithinTheLeaseChangesNothing(t *testing.T) {
	f := newFixture(t)
	f.timing.lease = time.Minute
	all := f.startSettled(3)
	before, oldLease := all[1].View(), all[0].lease
	all[0].kill()
	all[0] = f.startAt(all[0].addr)
	must(f.etcd.Revoke(t.Context(), oldLease))
	f.settled(all...)
	if after := all[0].View(); after.Layout.GetVersion() != before.Layout.GetVersion() || !slices.Equal(after.Members, before.Members) {
		t.Errorf("%v became %v", before, after)
	}
}

func TestAReplacementInheritsASeat(t *testing.T) {
	f := newFixture(t)
	all := f.startSettled(3)
	before, gone := f.settled(all...), all[1]
	gone.stop()
	all[1] = f.start()
	if after := f.settled(all...); !after.live.Equal(before.live.Replace(gone.addr, all[1].addr)) {
		t.Errorf("%v became %v", before.live, after.live)
	}
}

func TestNobodyWaitsForADeadPullerBesideOneThatCouldReplaceIt(t *testing.T) {
	f := newFixture(t)
	f.timing.regroup = time.Hour
	all := f.startSettled(3)
	all[1].kill()
	all[2].kill()
	newcomer := f.start()
	f.await("it has one's slices, though the other may be restarting", func() bool { return newcomer.owns(shardCount) > shardCount/4 })
}

func TestALongAbsenceGivesUpTheSeat(t *testing.T) {
	f := newFixture(t)
	f.timing.forget = 50 * time.Millisecond
	all := f.startSettled(4)
	all[3].stop()
	f.settled(all[:3]...)
	f.checkEven(all[:3]...)
}

func TestDrainWaitsForFreshHeirsUnlessItIsLast(t *testing.T) {
	f := newFixture(t)
	all := f.startSettled(3)
	all[2].filling.Store(true)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	if err := all[0].Drain(cancelled, func() {}); !errors.Is(err, context.Canceled) {
		t.Fatalf("Drain returned %v", err)
	}
	f.awaitMore(&all[2].inspections)
	if all[0].owns(shardCount) == 0 || slices.Contains(all[0].View().Serving(), all[0].addr) {
		t.Errorf("while its heir is filling, a draining puller sees %v", all[0].View())
	}
	all[2].filling.Store(false)

	for i, p := range all {
		if err := p.Drain(t.Context(), func() {}); err != nil || p.lists(p) != (i == 2) {
			t.Fatalf("Drain %d returned %v with %v", i, err, p.View())
		}
		p.stop()
		if left := must(f.etcd.Get(t.Context(), memberPrefix, clientv3.WithPrefix())).Count; left != int64(2-i) {
			t.Errorf("%d members are left after %d stopped", left, i+1)
		}
	}
}

func TestAnEtcdOutageMovesNothing(t *testing.T) {
	f := newFixture(t)
	all := f.startSettled(3)
	version := all[0].View().Layout.GetVersion()
	for _, p := range all {
		p.cutFromEtcd(true)
	}
	f.await("every lease has lapsed", func() bool {
		return must(f.etcd.Get(t.Context(), memberPrefix, clientv3.WithPrefix())).Count == 0
	})
	must(f.etcd.Compact(t.Context(), must(f.etcd.Put(t.Context(), "/other", "")).Header.Revision))
	if view := all[1].View(); len(view.Members) != 3 || view.Layout.GetVersion() != version {
		t.Errorf("during the outage the view is %v", view)
	}

	all[2].cutFromEtcd(false)
	f.awaitMore(&all[0].inspections)
	all[0].cutFromEtcd(false)
	all[1].cutFromEtcd(false)
	f.settled(all...)
	if got := all[0].View().Layout.GetVersion(); got != version {
		t.Errorf("layout %d became %d", version, got)
	}
}

func TestAPullerWhoseRecordIsAbsentDescribesItselfAsBefore(t *testing.T) {
	cfg := newFixture(t).config("127.0.0.1:1")
	cfg.MemoryLimit, cfg.Zone, cfg.timing.lease = 1<<30, "east", time.Hour
	member := must(Join(t.Context(), cfg))
	registered := member.View().Members
	member.publish(nil)
	if got := member.View().Members; len(got) != 1 || !slices.Equal(got, registered) {
		t.Errorf("it was %+v, and with no record is %+v", registered, got)
	}
}

func TestAWatchSurvivesCompaction(t *testing.T) {
	f := newFixture(t)
	f.timing.lease = time.Hour
	all := f.startSettled(2)
	all[1].cutFromEtcd(true)
	f.idle.Store(true)
	third := f.start()
	f.await("the third is listed", func() bool { return third.lists(third) })
	must(f.etcd.Compact(t.Context(), must(f.etcd.Put(t.Context(), "/other", "")).Header.Revision))
	all[1].cutFromEtcd(false)
	f.settled(all[0], all[1], third)
}

func TestAFormerCoordinatorCannotWrite(t *testing.T) {
	f := newFixture(t)
	all := f.startSettled(2)
	stale, version := all[0].snapshot(), all[0].View().Layout.GetVersion()
	harm := state{plan: layout.Layout{{Pullers: []string{"x"}}}, live: layout.Layout{{Pullers: []string{"x"}}}}
	must(f.etcd.Delete(t.Context(), all[0].list.Key))
	f.await("it has rejoined as the youngest", func() bool { return all[0].snapshot().selfRevision > stale.selfRevision })
	outdated := *all[1].snapshot()
	outdated.layoutRevision--

	if err := errors.Join(newCoordinator(all[0].Member).write(t.Context(), stale, harm), newCoordinator(all[1].Member).write(t.Context(), &outdated, harm)); err != nil {
		t.Fatal(err)
	}
	if got := must(f.etcd.Get(t.Context(), layoutKey)).Kvs[0]; uint64(got.ModRevision) != version {
		t.Errorf("the layout became %s", got.Value)
	}
}

func TestLoadRecutsOnlyOnACompletePicture(t *testing.T) {
	const hot = 150
	f := newLoadFixture(t)
	all := f.startSettled(3)
	revision := must(f.etcd.Get(t.Context(), layoutKey)).Header.Revision
	f.awaitMore(&all[0].gauged)
	idle := all[slices.IndexFunc(all, func(p *puller) bool { return p.owns(hot) == 0 })]
	idle.filling.Store(true)
	f.hotShards.Store(hot)
	f.awaitMore(&all[0].inspections)
	if now := must(f.etcd.Get(t.Context(), layoutKey)).Header.Revision; now != revision {
		t.Fatalf("etcd was written %d times under an even load or an incomplete picture", now-revision)
	}
	idle.filling.Store(false)
	f.await("the hot shards are shared", func() bool {
		return !slices.ContainsFunc(all, func(p *puller) bool { return p.owns(hot) > hot*4/10 })
	})
}

// Its catch-ups grow while they wait, so it may never finish without the recut.
func TestTheBusiestPullerIsRecutWhileItIsStillFilling(t *testing.T) {
	const hot = 150
	f := newLoadFixture(t)
	all := f.startSettled(3)
	all[slices.IndexFunc(all, func(p *puller) bool { return p.owns(hot) == hot })].filling.Store(true)
	f.hotShards.Store(hot)
	f.await("the hot shards are on their way to others", func() bool {
		return slices.ContainsFunc(all, func(p *puller) bool { return p.owns(hot) > 0 && p.owns(hot) < hot || len(p.View().Awaited(p.addr)) > 0 })
	})
}

func TestJoinRefusesALayoutOfALaterFormat(t *testing.T) {
	f := newFixture(t)
	revision := must(f.etcd.Put(t.Context(), layoutKey, `{"format":2,"plan":7}`)).Header.Revision
	_, err := Join(t.Context(), f.config("a:1"))
	if err == nil || !strings.Contains(err.Error(), "upgrade fairfeed") || !strings.Contains(err.Error(), layoutKey) {
		t.Errorf("got %v", err)
	}
	if must(f.etcd.Get(t.Context(), layoutKey)).Header.Revision != revision {
		t.Error("the refusal wrote to etcd")
	}
}

func TestASecondPullerAtOneAddressIsRefused(t *testing.T) {
	f := newFixture(t)
	all := f.startSettled(2)
	before := f.settled(all...)
	if err := must(Join(t.Context(), f.config(all[1].addr))).Run(t.Context()); !errors.Is(err, errAddressTaken) {
		t.Fatalf("the second ended with %v", err)
	}
	if after := f.settled(all...); !after.live.Equal(before.live) {
		t.Errorf("%v became %v", before.live, after.live)
	}
}

func TestSlicesOnTheirWayToAPullerAreToldFromThoseItMayInherit(t *testing.T) {
	f := newFixture(t)
	all := f.startSettled(2)
	newcomer := f.start(func(p *puller) { p.filling.Store(true) })
	f.await("the newcomer is listed", func() bool { return newcomer.lists(newcomer) })
	awaited := newcomer.View().Awaited(newcomer.addr)
	newcomer.filling.Store(false)
	f.settled(all[0], all[1], newcomer)
	if view := newcomer.View(); len(awaited) == 0 || !slices.Equal(awaited, view.Owned(newcomer.addr)) || len(view.Awaited(newcomer.addr)) > 0 {
		t.Errorf("it awaited %v, and now owns %v", awaited, view.Owned(newcomer.addr))
	}
}

func TestHeirsAreInAnotherZone(t *testing.T) {
	f := newFixture(t)
	var all []*puller
	zones := map[string]string{}
	for _, zone := range []string{"east", "east", "west", "west"} {
		p := f.start(func(p *puller) { p.zone = zone })
		all, zones[p.addr] = append(all, p), zone
	}
	for _, s := range f.settled(all...).live {
		if zones[s.Pullers[0]] == zones[s.Pullers[1]] {
			t.Errorf("%v are both in the %s", s.Pullers, zones[s.Pullers[0]])
		}
	}
}

func TestASlowPullerStandsAsideUnlessAllAreSlow(t *testing.T) {
	f := newFixture(t)
	all := f.startSettled(2)
	bothHave := func(aside ...string) func() bool {
		return func() bool {
			return slices.Equal(all[0].View().Aside(), aside) && slices.Equal(all[1].View().Aside(), aside)
		}
	}
	all[0].SetSlow(true)
	f.await("both to hear of it", bothHave(all[0].addr))
	all[1].SetSlow(true)
	f.await("both to have shares", bothHave())
}

func TestASlowPullerLeavesTheLayoutToTheNextOldest(t *testing.T) {
	f := newFixture(t)
	all := f.startSettled(2)
	all[0].SetSlow(true)
	f.await("both to hear of it", func() bool { return all[0].View().Aside() != nil && all[1].View().Aside() != nil })
	for i, p := range all {
		snap := *p.snapshot()
		snap.unreadable = errDamagedLayout // Only a coordinator minds.
		if coordinates := newCoordinator(p.Member).coordinate(t.Context(), &snap) != nil; coordinates != (i == 1) {
			t.Errorf("puller %d coordinates: %t", i, coordinates)
		}
	}
}
