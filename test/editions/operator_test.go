package editions

import (
	"context"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// operations is what an operator may do. One that is listed twice is twice as likely.
var operations = []func(*world){
	(*world).add, (*world).add, (*world).remove, (*world).remove, (*world).rescan, (*world).rescan,
	(*world).divide, (*world).divide, (*world).divide, (*world).seek, (*world).export, (*world).export, (*world).importLastExport,
	(*world).deleteAndCreate, (*world).repeatCreate, (*world).waitForDays, (*world).seek, (*world).changeOften, (*world).backUpEtcd, (*world).restoreEtcd,
}

// census sometimes finds few shards, so that keys go to parts by hash, and sometimes so many that a seek divides them anew.
func (w *world) census(_ context.Context, set keys.Set) (admission.Census, error) {
	var census admission.Census
	shardsPerKey := []uint64{0, 2, 2, 20}[w.random.IntN(4)]
	for k := range keysIn(set) {
		if shardsPerKey > 0 {
			census.Marks = append(census.Marks, admission.Mark{Key: k.String(), Before: census.Shards})
			census.Shards += shardsPerKey
		}
	}
	return census, nil
}

// create asks for a snapshot if the copies have rows.
func (w *world) create(usedCopies bool) {
	ranges := w.someKeys().Union(w.someKeys())
	start := []fairfeedv1.SubscriptionSpec_Start{fairfeedv1.SubscriptionSpec_SNAPSHOT, fairfeedv1.SubscriptionSpec_ROLLING, fairfeedv1.SubscriptionSpec_NOW}[w.random.IntN(3)]
	if usedCopies && start == fairfeedv1.SubscriptionSpec_NOW {
		start = fairfeedv1.SubscriptionSpec_ROLLING
	}
	spec := &fairfeedv1.SubscriptionSpec{Name: name, Ranges: ranges.Proto(), Parts: 1 + w.random.Uint32N(maxParts), Start: start}
	if w.isSink {
		spec.Sink = sinkURI
	} else {
		spec.Copy = []fairfeedv1.SubscriptionSpec_Copy{fairfeedv1.SubscriptionSpec_OWN, fairfeedv1.SubscriptionSpec_SHARED}[len(ranges)%2]
	}
	w.created = must(subscription.ParseSpec(spec))
	w.logf("create %v with %v", ranges, w.created.Options)
	sub := must(w.catalog.Create(w.ctx, w.created, must(w.census(w.ctx, ranges))))
	w.promise(ranges, sub.StartTS)
	if w.created.Snapshot() {
		w.promise(ranges, wholeRow)
	}
	w.followed, w.exported, w.backup, w.hadSnapshot, w.remembered = ranges, nil, nil, w.created.Snapshot(), sub.StartTS
	w.voidBackups()
	if w.isSink && !w.hadSnapshot { // as one that took over from another system, and was filled later
		w.seekWithSnapshot(w.tick())
	}
}

// deleteAndCreate makes another subscription, which starts with empty copies or goes on with those of the last.
func (w *world) deleteAndCreate() {
	w.delete()
	usedCopies := w.oneIn(2)
	w.promised.own.set(everything, absent)
	switch {
	case !usedCopies:
		w.emptyCopies()
		w.elsewhere = place{}
	case w.oneIn(2):
		w.loseEverything()
		w.promised.shared.set(everything, anything)
	case w.isSink: // Only a sink's own subscription can tell its strays from other rows.
		w.promised.shared.set(everything, anything)
	default:
		w.promised.shared.set(w.followed, anything)
	}
	w.create(usedCopies)
}

func (w *world) emptyCopies() {
	w.shared, w.destination = rows{}, destination{}
	for _, c := range w.consumers {
		c.own, c.saved.own = rows{}, rows{}
	}
	w.promise(everything, absent)
}

// voidBackups follows what the manual names as ending a backup's position.
func (w *world) voidBackups() {
	for _, c := range w.consumers {
		c.backupResumes = false
	}
}

func (w *world) delete() {
	w.logf("delete")
	w.check(w.catalog.Delete(w.ctx, name))
	for _, c := range w.consumers {
		w.crash(c)
	}
}

// repeatCreate is a program that creates its subscription at every start. If that succeeds, it expects its keys.
func (w *world) repeatCreate() {
	_, err := w.catalog.Find(w.ctx, w.created)
	if missing := w.created.Ranges.Subtract(w.followed); (err == nil) != (len(missing) == 0) {
		w.fail("repeating the create gave %v, and of its keys the subscription lacks %v", err, missing)
	}
}

// change reports whether the change was accepted.
func (w *world) change(change catalog.Change) bool {
	change.Name, change.Snapshot = name, true // unless it has ChangesOnly
	w.logf("change %+v at %s", change, w.time(w.tick()))
	epoch := w.subscription().Epoch
	_, err := w.catalog.Change(w.ctx, change, w.census)
	if status.Code(err) == codes.InvalidArgument && len(w.followed.Subtract(change.Remove)) == 0 {
		return false
	}
	w.check(err)
	w.followed = w.followed.Subtract(change.Remove).Union(change.Add)
	w.exportIsStale = w.exportIsStale || w.subscription().Epoch != epoch
	if change.Parts > 0 {
		w.voidBackups()
	}
	return true
}

func (w *world) add() {
	change := catalog.Change{Add: w.someKeys(), ChangesOnly: w.oneIn(4)}
	added := change.Add.Subtract(w.followed)
	if w.oneIn(2) {
		w.deleteRange(added)
	}
	if change.ChangesOnly {
		w.change(change)
		w.awaitPullers()
		w.promise(added, w.tick())
		return
	}
	if w.oneIn(4) {
		change.Parts = 1 + w.random.IntN(maxParts)
	}
	w.change(change)
	w.promise(added, wholeRow)
}

// changeOften now and then makes more changes than a subscription remembers one by one.
func (w *world) changeOften() {
	if !w.oneIn(16) {
		return
	}
	w.settle()
	for _, c := range w.consumers[:len(w.subscription().Parts)] {
		c.backup, c.backupResumes = c.saved, true
	}
	for count := 1; count <= subscription.MaxEdits+10; count++ {
		one := key(w.random.IntN(keyCount))
		if set := (keys.Set{{Start: one.String(), End: (one + 1).String()}}); !w.followed.Contains(one.String()) {
			w.change(catalog.Change{Add: set})
			w.promise(set, wholeRow)
		} else if w.change(catalog.Change{Remove: set}) {
			w.promise(set, absent)
		}
		if w.write(key(w.random.IntN(keyCount)), false); count%20 == 0 {
			w.settle()
		}
	}
}

// awaitPullers lets streams read on for a while in ignorance of a change. Once every puller has heard of it, they get no further.
func (w *world) awaitPullers() {
	for _, c := range w.consumers {
		if w.write(key(w.random.IntN(keyCount)), false); c.stream != nil && !c.stream.cutOff {
			w.clock.Advance(time.Duration(w.random.IntN(5)) * time.Second)
			w.read(c, w.stride(c.stream, c.slow), nil)
		}
	}
	for _, c := range w.consumers {
		if c.stream != nil && !w.isCurrent(c.stream) {
			c.stream.cutOff = true
		}
	}
}

func (w *world) remove() {
	set := w.someKeys()
	if removed := set.Intersect(w.followed); w.change(catalog.Change{Remove: set}) {
		w.promise(removed, absent)
	}
}

// rescan follows a bulk import or a range delete.
func (w *world) rescan() {
	set := w.someKeys().Intersect(w.followed)
	for k := range keysIn(set) {
		w.write(k, false)
		w.write(k, true)
	}
	if len(set) > 0 {
		w.change(catalog.Change{Rescan: set})
		w.promise(set, wholeRow)
	}
}

// deleteRange takes the history of some keys from the store. The pullers' logs still have it.
func (w *world) deleteRange(set keys.Set) {
	w.logf("range delete of %v", set)
	for i := range w.store {
		w.store[i].erased = w.store[i].erased || set.Contains(w.store[i].key.String())
	}
	for k := range keysIn(set) {
		w.store = append(w.store, write{ts: w.tick(), key: k, bulk: true})
	}
}

func (w *world) divide() {
	change := catalog.Change{Parts: 1 + w.random.IntN(maxParts), ChangesOnly: w.oneIn(4)}
	w.change(change)
	if change.ChangesOnly { // which is for parts that share a copy
		w.promised.own.weaken(w.followed, w.tick())
	}
}

func (w *world) seek() {
	ts := w.tick()
	if w.oneIn(2) {
		ts = w.store[len(w.store)-1-w.random.IntN(keyCount/2)].ts
	}
	if w.oneIn(2) {
		w.seekWithSnapshot(ts)
		return
	}
	w.logf("seek to %s", w.time(ts))
	acked := w.slowestAcknowledged()
	_, err := w.catalog.Seek(w.ctx, w.subscription(), ts, false, admission.Census{})
	if !w.created.Snapshot() && strings.Contains(status.Convert(err).Message(), "would send their existing rows") {
		return
	}
	w.check(err)
	w.promiseReplay(acked, ts)
}

func (w *world) slowestAcknowledged() uint64 {
	return w.catalog.Progress(w.subscription()).Slowest().TS
}

func (w *world) promiseReplay(acked, ts uint64) {
	w.promised.own.replay(w.store, w.followed, acked, ts)
	w.promised.shared.replay(w.store, w.followed, acked, ts)
	w.beginGeneration(ts)
}

func (w *world) seekWithSnapshot(ts uint64) {
	census, rolling := must(w.census(w.ctx, w.followed)), w.oneIn(2)
	w.logf("seek to %s with a snapshot; rolling: %t", w.time(ts), rolling)
	if rolling {
		must(w.catalog.SeekRolling(w.ctx, w.subscription(), ts, census))
	} else {
		must(w.catalog.Seek(w.ctx, w.subscription(), ts, true, census))
	}
	w.promiseSnapshot(ts)
}

func (w *world) promiseSnapshot(ts uint64) {
	w.promise(w.followed, wholeRow)
	w.promised.own.set(everything.Subtract(w.followed), absent)
	if w.created.Options.Copy == fairfeedv1.SubscriptionSpec_OWN {
		w.promised.shared.set(everything.Subtract(w.followed), absent)
	}
	w.hadSnapshot = true
	w.beginGeneration(ts)
}

// beginGeneration gives up the bulk writes after ts of which the subscription has not been told.
func (w *world) beginGeneration(ts uint64) {
	for _, one := range w.store {
		if one.bulk && one.ts > ts && one.ts < w.remembered && w.followed.Contains(one.key.String()) {
			w.promised.own[one.key], w.promised.shared[one.key] = max(w.promised.own[one.key], one.ts), max(w.promised.shared[one.key], one.ts)
		}
	}
	w.exportIsStale = true
	w.voidBackups()
}

// waitForDays lets the catalog forget the changes that every part has acknowledged.
func (w *world) waitForDays() {
	w.logf("three days pass")
	w.remembered = w.clock.Advance(3 * 24 * time.Hour)
	w.voidBackups()
}

func (w *world) promise(set keys.Set, promise uint64) {
	w.promised.own.set(set, promise)
	w.promised.shared.set(set, promise)
}

// rescanScattered leaves keys between those that it asks for, and may come before a stream has cleared the last.
func (w *world) rescanScattered() {
	for range 3 {
		w.rescan()
		if c := w.consumers[0]; c.stream != nil {
			w.reopen(c)
		}
		for range 3 {
			w.consumerStep(w.consumers[0])
		}
	}
}
