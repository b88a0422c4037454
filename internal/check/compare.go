package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

const (
	// A row counts for at least leastRowBytes of the budget. The copy of one shard has at most about maxShardRows.
	leastRowBytes, maxShardRows = 256, 1_000_000
	// Each shard may take an even share of the budget, or else a fewestShards-th. The busiest go first.
	fewestShards = 64
	shardsAtOnce = 8
	// maxMissing ends the reading of a shard that has been filled behind the feed's back.
	maxMissing = 10_000
)

var errEnough = errors.New("enough has been read")

// compare proves, shard by shard, that the rows as of r.from and the recorded changes make the rows as of r.to.
func (p *proof) compare(r *record) {
	p.Progress("comparing two snapshots with the changes between them")
	var altered keys.Set
	total, err := p.compareAll(r, nil)
	if err == nil && total.differences() > 0 {
		// A DDL may rewrite rows with no change in the feed. Pullers then scan its table again.
		if altered, err = p.alteredKeys(r); len(altered) > 0 {
			total, err = p.compareAll(r, altered)
		}
	}
	if err != nil {
		p.failRead("snapshots", err)
		return
	}
	p.reportComparison(total, r, len(altered) > 0)
}

// compareAll leaves out the keys of without.
func (p *proof) compareAll(r *record, without keys.Set) (tally, error) {
	order := make([]int, len(r.shards))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(len(r.shards[b]), len(r.shards[a])) })
	var (
		mu    sync.Mutex
		total tally
	)
	group, ctx := errgroup.WithContext(p.ctx)
	group.SetLimit(shardsAtOnce)
	reading := *p
	reading.ctx = ctx
	var budget atomic.Int64
	budget.Store(p.CompareBytes)
	for _, i := range order {
		group.Go(func() error {
			t, err := reading.compareShard(r, i, without, p.CompareBytes/int64(min(len(order), fewestShards)), &budget)
			mu.Lock()
			defer mu.Unlock()
			total.add(t)
			return err
		})
	}
	err := group.Wait()
	return total, err
}

// uncompared says what the comparison does not prove, and how that could be.
func uncompared(t tally, r *record, altered bool) (what, remedies []string) {
	note := func(applies bool, left, remedy string) {
		if applies {
			what, remedies = append(what, left), append(remedies, remedy)
		}
	}
	note(r.to < r.until, "the last "+seconds(tso.Sub(r.until, r.to))+", whose changes did not fit in memory", "To prove the whole time, follow fewer keys.")
	note(t.partial > 0, "the rows of "+counted(t.partial, "shard")+" that were over --compare", "To compare more rows, raise --compare.")
	note(uint64(len(r.sample.shards)) < r.sample.total, "the shards outside the sample", "To prove other shards, follow fewer keys at a time.")
	note(altered, "the tables that a DDL changed meanwhile", "To prove those tables, run this again once their DDLs have ended.")
	return what, remedies
}

func (p *proof) reportComparison(t tally, r *record, altered bool) {
	equal := fmt.Sprintf("a snapshot plus %s equals a later snapshot of %s", counted(t.changes, "change"), counted(t.rows, "row"))
	switch left, remedies := uncompared(t, r, altered); {
	case t.differences() > 0:
		p.say(Failed, "snapshots", "If an import, a restore or a range delete touched these keys meanwhile, run this again. If not: "+reportBug,
			"a snapshot plus the feed DIFFERS from a later snapshot of %s: %d missing, %d extra, %d with a wrong value; "+
				"%s with a wrong previous value", counted(t.rows, "row"), t.missing, t.extra, t.wrong, counted(t.breaks, "change"))
	case len(left) > 0:
		p.say(Warned, "snapshots", strings.Join(remedies, " "), "%s; not compared: %s", equal, strings.Join(left, "; "))
	case t.rows+t.changes == 0:
		p.say(Warned, "snapshots", "Choose keys that have rows.", "there is no row to compare")
	default:
		p.pass("snapshots", "%s", equal)
	}
	if t.undecodable > 0 {
		p.say(Failed, "rows", "`fairfeed consume` of a subscription to the table says why. "+reportBug,
			"%d of %s cannot be decoded", t.undecodable, counted(t.decoded, "row"))
	} else if t.decoded > 0 {
		p.pass("rows", "decoded %s by their tables' definitions", counted(t.decoded, "row"))
	}
}

// compareShard reads from the first key that changed, and then from the shard's start, as far as its share goes.
// So the part that it reads of a large shard is one where there are writes.
func (p *proof) compareShard(r *record, i int, without keys.Set, share int64, budget *atomic.Int64) (t tally, _ error) {
	shard, changes := r.sample.shards[i].Subtract(without), r.shards[i]
	if len(without) > 0 {
		changes = slices.DeleteFunc(slices.Clone(changes), func(n noted) bool { return without.Contains(n.key) })
	}
	first := shard
	if len(changes) > 0 {
		first = shard.After(changes[0].key)
	}
	rows := rowCopy{}
	var covered keys.Set
	var buffer row.Buffer
	enough := func() bool { return share <= 0 || budget.Load() <= 0 || len(rows) >= maxShardRows }
	for _, part := range []keys.Set{first, shard.Subtract(first)} {
		if len(part) == 0 || enough() {
			continue
		}
		read, err := p.scanUntil(part, r.from, enough, func(c *change.Change) {
			rows[digestOf(c.Key)] = digestOf(c.Value)
			cost := int64(max(len(c.Key)+len(c.Value), leastRowBytes))
			share -= cost
			budget.Add(-cost)
			if tried, ok := p.tables.decode(&buffer, c); tried {
				if t.decoded++; !ok {
					t.undecodable++
				}
			}
		})
		if err != nil {
			return t, err
		}
		covered = covered.Union(read)
	}
	if len(shard.Subtract(covered)) > 0 {
		t.partial++
	}
	rows.apply(changes, covered.Contains, &t)
	if len(covered) == 0 {
		return t, nil
	}
	switch err := p.scan(covered, r.to, func(c *change.Change) error {
		if rows.match(c, &t); t.missing >= maxMissing {
			return errEnough
		}
		return nil
	}); {
	case err == nil:
		rows.finish(&t)
	case !errors.Is(err, errEnough):
		return t, err
	}
	return t, nil
}

// scanUntil visits the rows of set as of ts, until there are no more or enough holds. It returns the keys that it has read.
func (p *proof) scanUntil(set keys.Set, ts uint64, enough func() bool, visit func(*change.Change)) (read keys.Set, _ error) {
	err := p.pages(set, ts, func(message *pullerv1.ReadResponse) error {
		for c := range change.All(message.Changes) {
			visit(&c)
		}
		for _, page := range message.Pages {
			read = read.Union(set.Clip(keys.FromProto(page.Range)))
		}
		if len(message.Pages) > 0 && enough() {
			return errEnough
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		err = nil
	}
	return read, err
}

// scan visits all the rows of set as of ts.
func (p *proof) scan(set keys.Set, ts uint64, visit func(*change.Change) error) error {
	return p.pages(set, ts, func(message *pullerv1.ReadResponse) error {
		for c := range change.All(message.Changes) {
			if err := visit(&c); err != nil {
				return err
			}
		}
		return nil
	})
}

// pages gives take each message of a snapshot. It fails with errStalled if none brings a page for too long.
func (p *proof) pages(set keys.Set, ts uint64, take func(*pullerv1.ReadResponse) error) error {
	ctx, stop := context.WithCancelCause(p.ctx)
	defer stop(nil)
	timer := time.AfterFunc(p.Patience, func() { stop(errStalled) })
	defer timer.Stop()
	err := p.legs.ScanPages(ctx, fairfeedv1.SubscriptionSpec_NORMAL, set, ts, func(message *pullerv1.ReadResponse) error {
		if len(message.Pages) > 0 {
			timer.Reset(p.Patience)
		}
		return take(message)
	})
	if err != nil && errors.Is(context.Cause(ctx), errStalled) {
		return errStalled
	}
	return err
}
