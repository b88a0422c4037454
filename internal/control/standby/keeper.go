package standby

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/health"
	"github.com/fairfeed/fairfeed/internal/model/capacity"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/headroom"
)

// Tick is the time between calls of Step. A Keeper counts those, so a puller that was frozen has seen neither room nor a shortage.
const Tick = 100 * time.Millisecond

const (
	// Second copies are taken up while live changes then fill at most linkShare of the link. They are kept until it is full.
	linkShare = 0.7
	// They may bring the processors to processorShare. Following the store takes followShare of what a puller uses, and delivering the rest.
	processorShare, followShare = 0.8, 0.5
	// What an idle puller uses says little of a change's cost, so that is spread over at least leastTraffic.
	leastTraffic = 10_000
	// The processors are still busy with a recovery's catch-ups for calmAfter.
	calmAfter = 3 * time.Second
	// While other work waits for the link, they may take contendedShare of what the first copy leaves.
	contendedShare = 0.1
	// Shards' rates are known sampledAfter they go live. It waits for that if its link carries under ampleLink times what comes in, or its processors lack room.
	sampledAfter, ampleLink = 15 * time.Second, 4

	// What was given up is taken up again after firstRest of room. That doubles, up to lastRest, unless it is then kept for keptLong.
	// Free processors show without a try, so for them the first rest is only sampledAfter.
	firstRest, lastRest, keptLong = 2 * time.Minute, time.Hour, 10 * time.Minute
	// A link that has not been full for forgetLimit may have been made faster.
	forgetLimit = time.Hour

	// A snapshot waits for about five seconds after any hiccup, and for longer only if something is short. A wait at its very start counts beganWeight times.
	bulkPatience, beganWeight = 8 * time.Second, 20
	// Recoveries fill the processors for a while, and a second copy is most wanted when pullers are failing. Otherwise late changes count lateWeight times.
	processorPatience, lateWeight = 10 * time.Second, 10
	// Whatever is short, they go once the puller has been late for behindPatience with no gain.
	behindPatience = 1500 * time.Millisecond
	// No shortage makes the delay rise by pauseAfter in one Tick, so the process was paused. It is then late and busy for wakingFor, as in a recovery.
	pauseAfter, wakingFor = time.Second, 10 * time.Second
)

// pathFromStore is short somewhere beyond the puller's own link. machine stands for a shortage that shows only in late changes.
const pathFromStore, disk, machine capacity.Kind = "path from a storage node", "disk's bandwidth", "machine"

// Survey is what a puller could keep a second copy of. It never changes.
type Survey struct {
	Pieces []Piece
	Load   *Load
	// Own is the size of its first copies.
	Own Size
}

// Reading is a puller's state at one Tick.
type Reading struct {
	headroom.Pressure
	// Recovering says that first copies have yet to go live.
	Recovering bool
	// LiveShards counts those of the second copy.
	LiveShards int
	HeapFull   bool
	// DiskSlow says that the log has lately lost changes, since its disk took too few.
	DiskSlow bool
	// Outpaced says that a rolling snapshot's changes lose ground at the send gate.
	Outpaced bool
	// Delay is how late it reads the store, and Slow says that other pullers are fresher. Cores is what it uses.
	Delay time.Duration
	Slow  bool
	Cores float64
}

// Keeper holds as much of a second copy as there is room for. It gives way at once, and comes back slowly.
type Keeper struct {
	// LinkSpeed is in bytes a second, or 0 if it is not known. MaxShards is how many of both copies fit in memory.
	LinkSpeed float64
	MaxShards int
	// Cores is how many the puller has, or 0 if they are not to be weighed.
	Cores float64

	survey Survey
	held   keys.Set
	size   Size
	// registered is what it held when all of that was last live.
	registered keys.Set
	// lacks is what keeps it from holding more, if anything does.
	lacks capacity.Kind
	// reordered says that pieces which it lacks may now come before some that it holds.
	reordered bool

	now, recoveredAt, tookUpAt, restsUntil, rest time.Duration
	// nextLook is when it next weighs taking up more.
	nextLook time.Duration
	// measuredLimit is what passed when the link was last full, at fullAt.
	measuredLimit float64
	fullAt        time.Duration
	// fullCores is what it used when the processors were last full. That stands for their number until coresUntil, or until it uses more.
	fullCores  float64
	coresUntil time.Duration
	// delay is a running mean of the puller's.
	delay, lastDelay, wakingUntil time.Duration
	// otherBytes is the live traffic that is not the feed's, such as that of the streams which it merges.
	otherBytes float64
	// traffic is a running mean of that of both copies, as long as the one of a reading's bytes.
	traffic                                                                  float64
	linkWait, pathWait, outboundWait, processorsWait, processorsFull, behind streak
}

// streak rises while something lasts, and falls twice as fast when it does not.
type streak time.Duration

func (s *streak) reaches(limit time.Duration, lasts bool, weight int) bool {
	if !lasts {
		weight = -2
	}
	*s = min(max(*s+streak(weight)*streak(Tick), 0), streak(limit))
	return *s == streak(limit)
}

// Held returns the keys to follow, as far as they are subscribed.
func (k *Keeper) Held() keys.Set { return k.held }

// Lacks returns what there was too little of, or "", and how long there must yet be room before it takes up more.
func (k *Keeper) Lacks() (capacity.Kind, time.Duration) { return k.lacks, max(k.restsUntil-k.now, 0) }

// Consider replaces the survey, and lets go of the keys that are not in it.
func (k *Keeper) Consider(survey Survey) {
	k.reordered = k.reordered || !slices.EqualFunc(byPriority(k.survey.Pieces), byPriority(survey.Pieces), slices.Equal)
	k.survey, k.nextLook = survey, k.now
	k.hold(k.held.Intersect(union(survey.Pieces)))
}

// Step takes the next reading.
func (k *Keeper) Step(r Reading) {
	k.now += Tick
	weight, bulkWeight := 1, 1
	if r.ReadsBegan {
		bulkWeight = beganWeight
	}
	if r.Delay > k.lastDelay+pauseAfter {
		k.wakingUntil = k.now + wakingFor
	}
	k.lastDelay = r.Delay
	waking := k.now < k.wakingUntil
	if r.Late && !r.Recovering && !waking {
		weight = lateWeight
	}
	linkFull := k.linkWait.reaches(bulkPatience, r.BulkWaitsForLink, bulkWeight) || r.LinkFull
	pathFull := k.pathWait.reaches(bulkPatience, r.BulkWaitsForPath, 1) || r.PathFull
	processorsFull := k.processorsFull.reaches(processorPatience, r.ProcessorsFull, weight) || r.Outpaced && r.ProcessorsLimitSends
	outboundFull := k.outboundWait.reaches(bulkPatience, r.OutboundShare > linkShare, bulkWeight) || r.OutboundFull
	// A copy that is cut short by the processors has left bulk work the least that it may, and spares no large stream the wait for a takeover.
	crowdsOutBulk := k.processorsWait.reaches(bulkPatience, r.BulkWaitsForProcessors, 1) && k.lacks == capacity.CPU
	// A puller that gains has room, and one that is no later than the others may only have a slow store.
	late := r.Delay > health.Margin
	behind := k.behind.reaches(behindPatience, late && !waking && r.Delay >= k.delay*9/10 && (r.Slow || r.Queued), 1)
	k.measure(r, linkFull)
	if processorsFull {
		k.fullCores, k.coresUntil = r.Cores, k.now+firstRest
	} else if processorShare*r.Cores > k.fullCores {
		k.coresUntil = 0
	}

	width := k.bytesPerTraffic(r)
	first := k.otherBytes + width*k.survey.Own.traffic()
	room := allowance{shards: k.MaxShards - k.survey.Own.Shards, bytes: linkShare*k.limit() - first, bytesPerTraffic: width, traffic: k.processorRoom(r)}
	switch {
	case r.HeapFull:
		k.giveUp(capacity.Memory, nil)
	case processorsFull && len(k.held.Subtract(k.registered)) > 0: // Registering may be all that does not fit.
		k.giveUp(capacity.CPU, k.held.Intersect(k.registered))
		k.processorsFull, k.behind = 0, 0
	case processorsFull:
		k.giveUp(capacity.CPU, nil)
	case outboundFull: // it could serve no more streams, and a copy that is ready would draw them
		k.giveUp(capacity.OutboundLink, nil)
	case linkFull:
		room.bytes = min(room.bytes, contendedShare*(k.limit()-first))
		k.giveUp(capacity.InboundLink, k.trimmed(room))
	case pathFull:
		k.giveUp(pathFromStore, nil)
	case r.DiskSlow && !r.Recovering && !waking:
		k.giveUp(disk, nil)
	case behind:
		k.giveUp(machine, nil)
	case k.size.Shards > max(room.shards, 0)+k.MaxShards/10: // splits alone must not make it come and go
		k.giveUp(capacity.Memory, k.trimmed(room))
	case crowdsOutBulk:
		k.shrink(k.perLook(r))
	case r.Recovering || r.Queued || r.Owed || r.DiskSlow || late:
	case k.now >= max(k.restsUntil, k.nextLook) && (k.now-k.recoveredAt >= sampledAfter || k.isAmple(r)):
		room.atOnce = k.perLook(r)
		k.takeUp(room)
	case k.reordered && len(k.held) > 0:
		k.exchange()
	}
}

// measure learns what the link carries, and how much of that is not the feed's.
func (k *Keeper) measure(r Reading, linkFull bool) {
	switch {
	case linkFull:
		k.measuredLimit, k.fullAt = r.LinkCapacity, k.now
	case k.now-k.fullAt > forgetLimit:
		k.measuredLimit = 0
	case k.measuredLimit > 0:
		k.measuredLimit = max(k.measuredLimit, r.Bytes)
	}
	if r.Recovering {
		k.recoveredAt = k.now
	}
	k.delay += (r.Delay - k.delay) / (time.Second / Tick)
	k.traffic += (k.survey.Own.traffic() + k.liveShare(r)*k.size.traffic() - k.traffic) * Tick.Seconds() / headroom.MeanOver.Seconds()
	if len(k.held) == 0 || k.liveShare(r) > 0.99 {
		if k.registered = k.held; !r.Recovering && !r.Queued { // catch-ups would count
			k.otherBytes = r.LiveBytes - r.FeedBytes
		}
	}
}

// processorRoom returns the most traffic of second copies that the processors have room for. Bulk work counts as
// load, so none is taken up while streams catch up with all that is free. It is no reason to give up a whole one.
func (k *Keeper) processorRoom(r Reading) float64 {
	if k.Cores == 0 || r.Cores == 0 {
		return math.Inf(1)
	}
	coresPerTraffic := followShare * r.Cores / max(k.traffic, leastTraffic)
	cores := k.Cores
	if k.now < k.coresUntil {
		cores = min(cores, k.fullCores)
	}
	return k.liveShare(r)*k.size.traffic() + (processorShare*cores-r.Cores)/coresPerTraffic
}

func (k *Keeper) limit() float64 {
	limit := math.Inf(1)
	for _, known := range []float64{k.LinkSpeed, k.measuredLimit} {
		if known > 0 {
			limit = min(limit, known)
		}
	}
	return limit
}

func (k *Keeper) liveShare(r Reading) float64 {
	return min(float64(r.LiveShards)/float64(max(k.size.Shards, 1)), 1)
}

// bytesPerTraffic takes others' rows to be as wide as those that this puller receives.
func (k *Keeper) bytesPerTraffic(r Reading) float64 {
	return r.FeedBytes / max(k.traffic, 1)
}

// BytesPerSecond estimates how much of the link the second copy takes.
func (k *Keeper) BytesPerSecond(r Reading) float64 {
	return k.bytesPerTraffic(r) * k.liveShare(r) * k.size.traffic()
}

// giveUp follows a shortage. One that takes nothing away begins no rest, as in a cold start, but it does prolong one.
func (k *Keeper) giveUp(short capacity.Kind, kept keys.Set) {
	resting, least := k.now < k.restsUntil, firstRest
	if short == capacity.CPU {
		least = sampledAfter
	}
	switch {
	case resting:
	case len(k.held) == 0:
		k.lacks = short
		return
	case slices.Equal(kept, k.held):
		return
	case k.now-k.tookUpAt > keptLong:
		k.rest = 0
	default:
		k.rest = min(2*k.rest, lastRest)
	}
	k.rest = max(k.rest, least)
	k.lacks, k.restsUntil = short, k.now+k.rest
	k.hold(kept)
}

// exchange gives the place of what it holds to pieces of a higher priority. That much has proved to fit, so it waits for no room.
func (k *Keeper) exchange() {
	var pieces []Piece
	for _, part := range []func(keys.Set) keys.Set{k.heldOf, k.lackedOf} {
		for _, piece := range k.survey.Pieces {
			pieces = append(pieces, Piece{keys: part(piece.keys), priority: piece.priority})
		}
	}
	slices.SortStableFunc(pieces, func(a, b Piece) int { return cmp.Compare(a.priority, b.priority) })
	same := allowance{shards: k.size.Shards, bytes: k.size.traffic() + 1, bytesPerTraffic: 1, traffic: math.Inf(1)}
	next, _ := k.fill(pieces, same, Size{}, func(piece keys.Set) keys.Set { return piece })
	k.reordered = false
	k.hold(next)
}

func (k *Keeper) heldOf(set keys.Set) keys.Set   { return set.Intersect(k.held.Meeting(set.Span())) }
func (k *Keeper) lackedOf(set keys.Set) keys.Set { return set.Subtract(k.held.Meeting(set.Span())) }

// isAmple reports whether it need not know the shards' rates, since it has room for all. Once it has begun, its own registrations fill the processors.
func (k *Keeper) isAmple(r Reading) bool {
	return k.limit() > ampleLink*r.LiveBytes && (len(k.held) > 0 || k.processorRoom(r) >= k.survey.Own.traffic())
}

func (k *Keeper) takeUp(room allowance) {
	var added keys.Set
	added, k.lacks = k.fill(k.survey.Pieces, room, k.size, k.lackedOf)
	if k.lacks == capacity.CPU && k.now-k.recoveredAt < calmAfter {
		k.lacks = "" // it is too soon to say
	}
	if len(added) > 0 {
		k.tookUpAt = k.now
		k.hold(k.held.Union(added))
	}
	k.nextLook = k.now + time.Second
}

// trimmed returns as much of what it holds as fits. If it must cut, it cuts to half of the bytes, since figures from a full link are too low.
func (k *Keeper) trimmed(room allowance) keys.Set {
	if room.traffic = math.Inf(1); room.lacks(k.size) == "" {
		return k.held
	}
	room.bytes /= 2
	kept, _ := k.fill(k.survey.Pieces, room, Size{}, k.heldOf)
	return kept
}

// fill takes in order the parts of pieces that fit beside used, and says what the others lack.
func (k *Keeper) fill(pieces []Piece, room allowance, used Size, part func(keys.Set) keys.Set) (_ keys.Set, lacks capacity.Kind) {
	var taken []keys.Range
	before := used.Shards
	for _, piece := range pieces {
		if room.atOnce > 0 && used.Shards-before >= room.atOnce {
			break
		}
		set := part(piece.keys)
		with := used.plus(k.survey.Load.Of(set))
		if short := room.lacks(with); short == "" {
			taken, used = append(taken, set...), with
		} else if len(set) > 0 {
			lacks = short
		}
	}
	return keys.NewSet(taken...), lacks
}

func (k *Keeper) hold(set keys.Set) { k.held, k.size = set, k.survey.Load.Of(set) }

// allowance is what second copies may take.
type allowance struct {
	shards                 int
	bytes, bytesPerTraffic float64
	// traffic is what the processors allow.
	traffic float64
	// atOnce, unless it is 0, is how many shards are enough for now.
	atOnce int
}

func (a allowance) lacks(size Size) capacity.Kind {
	switch {
	case size.Shards > a.shards:
		return capacity.Memory
	case size.traffic()*a.bytesPerTraffic > a.bytes:
		return capacity.InboundLink
	case size.traffic() > a.traffic:
		return capacity.CPU
	}
	return ""
}
