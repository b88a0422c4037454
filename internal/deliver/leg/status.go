package leg

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	"github.com/fairfeed/fairfeed/internal/deliver/backfill"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	// blockedAfter is how long a send takes before the consumer is named as the cause.
	blockedAfter = 100 * time.Millisecond
	// A consumer keeps up if no send has taken slowSend for keptUpAfter.
	slowSend, keptUpAfter = 5 * time.Millisecond, time.Second
)

// hindrance is a wait that the puller imposes, rather than the store or the consumer.
type hindrance int

const (
	atReadGate hindrance = iota
	atSendGate
	overScanRate
	atLogDisk
	atPort
	hindranceKinds
)

// legStatus is the part of a leg that status requests read.
type legStatus struct {
	// snapshot stays set once it is, and history only while it is read.
	snapshot, history atomic.Pointer[backfill.Job]

	mu                  sync.Mutex
	scanning, behindLog bool
	snapshotRows        uint64
	// lender is a puller whose log it is reading, if any.
	lender string
	// hindrances counts the waits of each kind that are under way, and hindered sums those that are over.
	hindrances [hindranceKinds]int
	hindered   time.Duration
	// sendingSince is zero between sends.
	sendingSince, lastSlowSend time.Time
	// windowFullSince is zero unless pages wait for the reader to take earlier ones.
	windowFullSince time.Time
	// consumerWait is how long the snapshot has waited for sends that are over.
	consumerWait time.Duration
	// Its progress is noted every maxStride. It had come to timedTS at timedAt, and to earlierTS at the note before.
	timedAt, earlierAt time.Time
	timedTS, earlierTS uint64
}

func (s *legStatus) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

// hinder notes a wait, until over is called.
func (s *legStatus) hinder(kind hindrance) (over func()) {
	began := time.Now()
	s.update(func() { s.hindrances[kind]++ })
	return func() {
		s.update(func() {
			s.hindrances[kind]--
			s.hindered += time.Since(began)
		})
	}
}

// repairing shows that the leg reads history, until over is called.
func (s *legStatus) repairing() (over func()) {
	s.update(func() { s.behindLog = true })
	return func() {
		s.history.Store(nil)
		s.update(func() { s.behindLog = false })
	}
}

// borrowing shows that the leg reads another puller's log, until over is called.
func (s *legStatus) borrowing(puller string) (over func()) {
	s.update(func() { s.lender = puller })
	return func() { s.update(func() { s.lender = "" }) }
}

// awaitConsumer notes that pages wait for the reader to take earlier ones, until over is called.
func (s *legStatus) awaitConsumer() (over func()) {
	s.update(func() { s.windowFullSince = time.Now() })
	return func() { s.update(func() { s.endWaitLocked(&s.windowFullSince) }) }
}

// endWaitLocked ends one of the two waits for the consumer. Time that the other also covers is counted when that ends.
func (s *legStatus) endWaitLocked(since *time.Time) {
	blocked := s.blockedForLocked()
	*since = time.Time{}
	if s.scanning {
		s.consumerWait += max(blocked-s.blockedForLocked(), 0)
	}
	if blocked > slowSend {
		s.lastSlowSend = time.Now()
	}
}

func (s *legStatus) beginSend() { s.update(func() { s.sendingSince = time.Now() }) }

func (s *legStatus) endSend(ts uint64) {
	s.update(func() {
		if time.Since(s.timedAt) > maxStride {
			s.earlierAt, s.earlierTS = cmp.Or(s.timedAt, time.Now()), cmp.Or(s.timedTS, ts)
			s.timedAt, s.timedTS = time.Now(), ts
		}
		s.endWaitLocked(&s.sendingSince)
	})
}

func (s *legStatus) isScanning() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.scanning
}

// excused returns how long the leg has waited for its consumer, a gate or a rate limit. That time does not count as a wait for slots.
func (s *legStatus) excused() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.consumerWaitLocked() + s.hindered
}

func (s *legStatus) blockedForLocked() (longest time.Duration) {
	for _, since := range []time.Time{s.sendingSince, s.windowFullSince} {
		if !since.IsZero() {
			longest = max(longest, time.Since(since))
		}
	}
	return longest
}

func (s *legStatus) consumerWaitLocked() time.Duration {
	if !s.scanning {
		return s.consumerWait
	}
	return s.consumerWait + s.blockedForLocked()
}

// awaitsConsumer reports whether the leg is in a wait that its consumer or its subscription can make as long as it likes.
func (l *leg) awaitsConsumer() bool {
	s := &l.status
	s.mu.Lock()
	defer s.mu.Unlock()
	return l.sub.Load().Paused || s.blockedForLocked() > slowSend || s.hindrances[overScanRate] > 0
}

func (s *legStatus) blockedFor() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.blockedForLocked()
}

// obstacle returns what the leg waits for, or "" if that is only its shards, and whether it is held back to spare other streams.
func (l *leg) obstacle() (what string, heldBack bool) {
	s := &l.status
	s.mu.Lock()
	blocked, hindrances, job, lender := s.blockedForLocked(), s.hindrances, s.history.Load(), s.lender
	if s.scanning {
		job = cmp.Or(job, s.snapshot.Load())
	}
	s.mu.Unlock()
	path, shortage := l.guard.Short(l.service.config.Self), l.service.shortage(hindrances, !l.established.Load())
	switch {
	case l.sub.Load().Paused:
		return "the subscription to be resumed", false
	case path != "":
		return path, false
	case blocked > blockedAfter && l.port.Any():
		return l.service.portShortage(), false
	case blocked > blockedAfter:
		return "its consumer", false
	case shortage != "":
		return shortage, true
	case hindrances[overScanRate] > 0:
		return "its scan rate limit", false
	case hindrances[atPort] > 0:
		return l.service.portShortage(), false
	case hindrances[atLogDisk] > 0:
		return "its turn to read old changes from the disk of puller " + l.service.config.Self, false
	case job != nil:
		what, heldBack = job.WaitingFor()
		if pacing := job.Pacing(func(set keys.Set) uint64 { return l.service.config.Feed.Count(set).Total }); pacing != "" {
			what += " (" + pacing + ")"
		}
		return what, heldBack
	case lender != "":
		return "old changes from the log of puller " + lender, false
	}
	return "", false
}

func (s *Service) portShortage() string {
	return "memory for its messages at puller " + s.config.Self
}

// shortage says what the gate at which some work waits is short of, or returns "".
func (s *Service) shortage(hindrances [hindranceKinds]int, newcomer bool) (what string) {
	if hindrances[atSendGate] > 0 {
		what, _ = s.config.Sends.Shortage(newcomer)
	} else if hindrances[atReadGate] > 0 {
		what = s.config.Backfill.Shortage(newcomer)
	}
	return what
}

func (l *leg) waitingFor() string {
	if obstacle, _ := l.obstacle(); obstacle != "" {
		return obstacle
	}
	if config := &l.service.config; l.request.Leg.GetSelection().GetSchemas() {
		if what := config.Selector.Loading(l.request.Leg); what != "" {
			return "puller " + config.Self + " to read " + what
		}
	}
	for _, shard := range l.service.config.Feed.Slowest(l.ranges, 1) {
		return fmt.Sprintf("%s, in shard %d on node %d", shard.WaitingFor, shard.ShardId, shard.NodeId)
	}
	return "its shards"
}

func (l *leg) addReport(to *peerv1.SubscriptionReport) {
	if l.request.Leg.Reader.Session == 0 {
		return
	}
	if l.request.Leg.GetSelection().GetSchemas() {
		to.SchemaLegs = append(to.SchemaLegs, &peerv1.LegReport{Part: l.request.Leg.Reader.Part, SentTs: l.progress().TS, WaitingFor: l.waitingFor()})
		return
	}
	if len(l.request.Leg.Spans) == 0 {
		to.Legs = append(to.Legs, l.report())
	}
	for _, span := range l.request.Leg.Spans {
		report := l.report()
		report.Span, to.Legs = span, append(to.Legs, report)
	}
}

func (l *leg) report() *peerv1.LegReport {
	report := &peerv1.LegReport{Part: l.request.Leg.Reader.Part, Span: l.request.Leg.Span, Phase: peerv1.LegReport_LOG}
	report.WaitingFor, report.HeldBack = l.obstacle()
	s := &l.status
	if job := s.snapshot.Load(); job != nil {
		scan := job.Progress()
		report.ShardsDone, report.ShardsQueued, report.ShardsScanning = uint64(scan.ShardsDone), uint64(scan.Queued), uint64(scan.Reading)
		report.Limit = job.Limit()
		report.NextKey, report.SharedWith = keys.Range{End: scan.NextKey}.EndBytes(), job.SharedWith()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.scanning {
		report.Phase = peerv1.LegReport_SNAPSHOT
	} else if s.behindLog {
		report.Phase = peerv1.LegReport_HISTORY
	}
	report.SentTs, report.SnapshotRows, report.SecondsBlocked = l.progress().TS, s.snapshotRows, s.blockedForLocked().Seconds()
	report.SecondsGained = max(max(tso.Sub(report.SentTs, s.earlierTS), 0)-time.Since(s.earlierAt), 0).Seconds()
	report.SecondsWaitingForConsumer = s.consumerWaitLocked().Seconds()
	report.ConsumerKeepsUp = s.blockedForLocked() <= slowSend && time.Since(s.lastSlowSend) > keptUpAfter
	if l.port.Any() {
		report.ConsumerKeepsUp, report.SecondsBlocked = true, 0
	}
	return report
}
