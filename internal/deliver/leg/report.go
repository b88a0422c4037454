package leg

import (
	"fmt"
	"sync"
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
	// explainAfter is the lag from which a heartbeat names the slowest shard.
	explainAfter = 1500 * time.Millisecond
)

// progress is the part of a leg that status requests read.
type progress struct {
	mu    sync.Mutex
	phase peerv1.LegReport_Phase
	// job is the current backfill, and snapshot the one that read the snapshot.
	job, snapshot *backfill.Job
	snapshotRows  uint64
	sentTS        uint64
	paused        bool
	hindrance     string
	// sendingSince is zero between sends.
	sendingSince, lastSent, lastSlowSend time.Time
	// leftEnd is when the leg last stopped waiting at the end of the log, if it ever has.
	leftEnd      time.Time
	atEnd        bool
	consumerWait time.Duration
}

func (p *progress) update(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
}

func (p *progress) enter(phase peerv1.LegReport_Phase, job *backfill.Job) {
	p.update(func() {
		if p.phase, p.job = phase, job; phase == peerv1.LegReport_SNAPSHOT {
			p.snapshot = job
		}
	})
}

// hinder names what the leg waits for, until over is called.
func (p *progress) hinder(what string) (over func()) {
	p.update(func() { p.hindrance = what })
	return func() { p.update(func() { p.hindrance = "" }) }
}

func (p *progress) beginSend() { p.update(func() { p.sendingSince = time.Now() }) }

func (p *progress) endSend(resolved uint64) {
	p.update(func() {
		p.lastSent = time.Now()
		p.consumerWait = p.consumerWaitLocked()
		if p.blockedForLocked() > slowSend {
			p.lastSlowSend = p.lastSent
		}
		p.sendingSince, p.sentTS = time.Time{}, max(p.sentTS, resolved)
	})
}

func (p *progress) reachEnd() { p.update(func() { p.atEnd = true }) }

func (p *progress) leaveEnd() { p.update(func() { p.atEnd, p.leftEnd = false, time.Now() }) }

// behindFor returns how long it is since the leg had sent all of the log, and whether it
// is still sending. A full link slows a leg, but only its consumer or a pause stops it.
func (p *progress) behindFor() (_ time.Duration, moving bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.atEnd {
		return 0, true
	}
	return time.Since(p.leftEnd), !p.paused && p.blockedForLocked() < slipLag
}

func (p *progress) quietFor(d time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.lastSent) >= d
}

func (p *progress) blockedForLocked() time.Duration {
	if p.sendingSince.IsZero() {
		return 0
	}
	return time.Since(p.sendingSince)
}

// consumerWaitLocked returns how long the leg's snapshot has waited for the consumer.
func (p *progress) consumerWaitLocked() time.Duration {
	if p.phase != peerv1.LegReport_SNAPSHOT {
		return p.consumerWait
	}
	return p.consumerWait + p.blockedForLocked()
}

// obstacle returns what the leg waits for, or "" if that is only its shards.
func (p *progress) obstacle() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.paused:
		return "the subscription to be resumed"
	case p.blockedForLocked() > blockedAfter:
		return "its consumer"
	case p.hindrance != "":
		return p.hindrance
	case p.job != nil:
		return p.job.Status().WaitingFor
	}
	return ""
}

func (l *leg) waitingFor() string {
	if obstacle := l.progress.obstacle(); obstacle != "" {
		return obstacle
	}
	// Every quiet leg asks each second, and the feed's mutex is too dear to tell it that all is well.
	if tso.Sub(l.service.config.Feed.Now(), l.ts) < explainAfter {
		return "the store's next resolved timestamp"
	}
	for _, shard := range l.service.config.Feed.Slowest(l.ranges, 1) {
		return fmt.Sprintf("%s, in shard %d on node %d", shard.WaitingFor, shard.ShardId, shard.NodeId)
	}
	return "its shards"
}

func (l *leg) report() *peerv1.LegReport {
	report := &peerv1.LegReport{Part: l.request.Leg.Reader.Part, Span: l.request.Leg.Span, WaitingFor: l.progress.obstacle()}
	p := &l.progress
	p.mu.Lock()
	defer p.mu.Unlock()
	report.Phase, report.SentTs, report.SnapshotRows = p.phase, p.sentTS, p.snapshotRows
	report.SecondsWaitingForConsumer = p.consumerWaitLocked().Seconds()
	report.ConsumerKeepsUp = p.blockedForLocked() <= slowSend && time.Since(p.lastSlowSend) > keptUpAfter
	if p.snapshot != nil {
		scan := p.snapshot.Status()
		report.ShardsDone, report.ShardsQueued, report.ShardsScanning = uint64(scan.ShardsDone), uint64(scan.Queued), uint64(scan.Reading)
		report.NextKey = keys.Range{End: scan.NextKey}.EndBytes()
	}
	return report
}
