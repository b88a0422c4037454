package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/capture/feed"
	"github.com/fairfeed/fairfeed/internal/deliver/leg"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/puller"
)

const (
	maxRecordBytes = 96 << 20
	// lagInterval is the time between looks at the watermark, and promisedLag what its lag should stay under.
	lagInterval, promisedLag = 100 * time.Millisecond, 5 * time.Second
)

var errStalled = errors.New("the store has stopped making progress")

// proof follows a sample of the wanted keys above from, and then compares snapshots with the changes between them.
type proof struct {
	*checker
	// ctx ends with the feed.
	ctx    context.Context
	feed   *feed.Feed
	legs   *leg.Service
	from   uint64
	tables *tables
}

// prove needs a GC hold. It begins later than that, to spare busy shards a long catch-up.
func (c *checker) prove() {
	from, err := c.now()
	if err != nil {
		c.say(Failed, "changes", findLeader, "%v", err)
		return
	}
	c.reader.Use(c.ctx, c.store, from, func(ctx context.Context, f *feed.Feed, legs *leg.Service) {
		p := &proof{checker: c, ctx: ctx, feed: f, legs: legs, from: from}
		s, ok := p.chooseShards()
		if !ok {
			return
		}
		if r, ok := p.follow(s); ok {
			p.compare(r)
			p.adviseOnPullers(r)
		}
		p.noteTroubles()
	})
}

func (p *proof) chooseShards() (_ sample, ok bool) {
	wanted := p.Keys
	if p.Tables != nil {
		p.Progress("reading TiDB's definitions")
		var err error
		switch p.tables, err = p.findTables(); {
		case err != nil:
			p.failRead("tables", err)
			return sample{}, false
		case p.tables.count == 0 && p.tables.unreadable == 0:
			p.say(Failed, "tables", "Write the rule as DATABASE.TABLE, such as 'shop.*'. If the store has no TiDB, give --prefix.",
				"--table picks no table")
			return sample{}, false
		case p.tables.unreadable > 0:
			p.say(Warned, "tables", "A subscription to such a table fails, and says why. "+reportBug,
				"picked %s; %s in the store cannot be read", counted(p.tables.count, "table"), counted(p.tables.unreadable, "definition"))
		default:
			p.pass("tables", "picked %s", counted(p.tables.count, "table"))
		}
		if wanted = wanted.Union(p.tables.keys); len(wanted) == 0 {
			p.say(Failed, "changes", "Pick another table.", "there is nothing to follow")
			return sample{}, false
		}
	}
	ctx, cancel := p.briefly()
	defer cancel()
	if err := p.store.CheckKeys(ctx, wanted); status.Code(err) == codes.InvalidArgument {
		p.say(Failed, "changes", "Follow only TiDB's tables there.", "the store runs API v2, and these keys belong to a keyspace")
		return sample{}, false
	}
	var s sample
	err := p.askPlacement(func(ctx context.Context) (err error) {
		s, err = p.sampleShards(ctx, wanted)
		return err
	})
	if err != nil {
		p.say(Failed, "changes", findLeader, "the shards cannot be looked up: %v", err)
	}
	return s, err == nil
}

// follow returns the changes since from, or those of as much of that time as fits in memory.
func (p *proof) follow(s sample) (_ *record, ok bool) {
	set := s.keys()
	p.feed.Follow(set, p.from)
	// Duration counts from when every shard is live, or a catch-up could stand in for the feed.
	_, err := p.watch(p.ctx, set, p.from+1)
	var r *record
	var lags []time.Duration
	if err == nil {
		p.Progress(fmt.Sprintf("following %s for %s", shardsOf(s), p.Duration))
		r, lags, err = p.record(s)
	}
	switch err = p.blame(err); {
	case errors.Is(err, errStalled):
		p.say(Failed, "changes", "If a transaction holds it, end that and run this again. If not: "+reportBug,
			"the watermark has stood still for %s%s", p.Patience, p.describeSlowest(set))
	case err != nil:
		p.failRead("changes", err)
	default:
		p.reportChanges(r, lags)
	}
	return r, err == nil
}

// record reads a leg for Duration, and samples its lag.
func (p *proof) record(s sample) (r *record, lags []time.Duration, _ error) {
	now, err := p.now()
	if err != nil {
		return nil, nil, err
	}
	set, until := s.keys(), tso.Add(now, p.Duration)
	r = newRecord(s, p.from, until, maxRecordBytes)
	ctx, stop := context.WithCancelCause(p.ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		var err error
		if lags, err = p.watch(ctx, set, until); err == nil && wait.Sleep(ctx, p.Patience) {
			err = errStalled // The leg should have followed the feed.
		}
		stop(err)
	})
	err = p.legs.Changes(ctx, set, p.from, until, func(encoded []byte) {
		for c := range change.All(encoded) {
			r.add(c)
		}
	})
	stop(nil)
	watching.Wait()
	if err != nil && errors.Is(context.Cause(ctx), errStalled) {
		err = errStalled
	}
	r.settle()
	return r, lags, err
}

// watch samples the lag of set until that is resolved up to goal. It fails with errStalled if the watermark stands still.
func (p *proof) watch(ctx context.Context, set keys.Set, goal uint64) (lags []time.Duration, _ error) {
	var reached uint64
	for advanced := time.Now(); reached < goal; lags = append(lags, tso.Sub(p.feed.Now(), reached)) {
		if !wait.Sleep(ctx, lagInterval) {
			return lags, ctx.Err()
		}
		if resolved := p.feed.Resolved(set); resolved > reached {
			reached, advanced = resolved, time.Now()
		} else if time.Since(advanced) > p.Patience {
			return lags, errStalled
		}
	}
	return lags, nil
}

func (p *proof) reportChanges(r *record, lags []time.Duration) {
	count := 0
	for _, changes := range r.shards {
		count += len(changes)
	}
	detail := fmt.Sprintf("%s in %s, from %s", counted(count, "change"), seconds(tso.Sub(r.to, r.from)), shardsOf(r.sample))
	var lag time.Duration
	if slices.Sort(lags); len(lags) > 0 {
		lag = lags[len(lags)*99/100]
		detail += "; the watermark's lag is " + seconds(lag) + " at p99"
	}
	switch {
	case lag >= promisedLag:
		p.say(Warned, "changes", "Look for long transactions, and for a TiKV whose CDC thread or link is full.", "%s", detail)
	case count == 0:
		p.say(Warned, "changes", "Choose keys that are being written, or nothing proves that changes arrive.", "%s", detail)
	default:
		p.pass("changes", "%s", detail)
	}
}

func (p *proof) describeSlowest(set keys.Set) string {
	for _, shard := range p.feed.Slowest(set, 1) {
		what, _, _ := strings.Cut(shard.WaitingFor, " (") // The rest is the text of an error.
		return fmt.Sprintf(": shard %d on node %d waits for %s", shard.ShardId, shard.NodeId, what)
	}
	return ""
}

// blame puts a stall down to PD if that is away, since no watermark or route moves without it.
func (p *proof) blame(err error) error {
	if !errors.Is(err, errStalled) {
		return err
	}
	if _, unanswered := p.store.Now(p.ctx); unanswered != nil {
		return fmt.Errorf("%w: %w", errNoPlacement, unanswered)
	}
	return err
}

// failRead reports an error of a leg, but not its text.
func (p *proof) failRead(check string, err error) {
	switch err = p.blame(err); {
	case errors.Is(context.Cause(p.ctx), puller.ErrShardLost):
		p.say(Failed, check, "Run this again once the recovery is over.", "%v", puller.ErrShardLost)
	case errors.Is(err, errNoPlacement):
		p.say(Failed, check, findLeader, "%v", err)
	case errors.Is(err, errStalled):
		p.say(Failed, check, "Look for a TiKV whose read pool is full, or for a transaction that hangs. Or give a longer --timeout.",
			"the store has served no page for %s", p.Patience)
	case status.Code(err) == codes.OutOfRange:
		p.say(Failed, check, `Give a shorter --for, and see "Garbage collection without TiDB" in docs/raw-keys.md.`,
			"the store has collected history in spite of the hold")
	case change.IsTooLarge(err):
		p.say(Failed, check, "Leave that row's keys out of your subscriptions. docs/limits.md has the limit.", "a row is too large to read")
	default:
		p.say(Failed, check, reportBug, "a read has failed (%s)", status.Code(err))
	}
}

func shardsOf(s sample) string {
	if uint64(len(s.shards)) >= s.total {
		return counted(len(s.shards), "shard")
	}
	return fmt.Sprintf("%d of %s", len(s.shards), counted(s.total, "shard"))
}

// noteTroubles lists what the feed had to make up for. Its reasons are a fixed vocabulary.
func (p *proof) noteTroubles() {
	families, _ := p.metrics.Gather() // It returns all that it could gather.
	var troubles []string
	for _, family := range families {
		noun := map[string]string{"fairfeed_shard_retries_total": "retry", "fairfeed_log_gaps_total": "gap"}[family.GetName()]
		for _, metric := range family.GetMetric() {
			if count := int(metric.GetCounter().GetValue()); noun != "" && count > 0 {
				troubles = append(troubles, fmt.Sprintf("%s for %s", counted(count, noun), metric.GetLabel()[0].GetValue()))
			}
		}
	}
	if len(troubles) > 0 {
		p.say(Advised, "retries", "", "the feed had %s", strings.Join(troubles, ", "))
	}
}
