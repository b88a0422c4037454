package tables

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/txnkv/transaction"
	"golang.org/x/sync/errgroup"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
)

// aheadRig follows shop's one table, beside one in attic.
type aheadRig struct {
	*source
	stream         *client.Stream
	followed, idle *table
}

func newAheadRig(t *testing.T, options client.Options) *aheadRig {
	t.Parallel()
	lab := startLab(t)
	r := &aheadRig{source: newSource(t, lab.store, *seed)}
	r.create()
	r.create()
	r.followed, r.idle, r.tables[1].database = r.tables[0], r.tables[1], attic
	r.commit()
	must(lab.api.CreateSubscription(t.Context(), &fairfeedv1.CreateSubscriptionRequest{Spec: &fairfeedv1.SubscriptionSpec{Name: "shop", Tables: []string{"shop.*"}}}))
	r.stream = must(lab.api.Subscribe(t.Context(), "shop", options))
	t.Cleanup(func() { r.stream.Close() })
	return r
}

// readUntil reports whether an event is found in time.
func (r *aheadRig) readUntil(within time.Duration, found func(client.Event) bool) bool {
	ctx, cancel := context.WithTimeout(r.t.Context(), within)
	defer cancel()
	for {
		event, err := r.stream.Next(ctx)
		if err != nil && ctx.Err() != nil {
			return false
		}
		if check(r.t, err); found(event) {
			return true
		}
	}
}

// rowPasses reports whether a new row comes while a lock on key keeps the definitions from being resolved that far.
// The lock's transaction has its commit timestamp by then.
func (r *aheadRig) rowPasses(key, value string, meanwhile func()) (passed bool) {
	now := must(r.store.GetTimestamp(r.t.Context()))
	r.readUntil(patience, func(e client.Event) bool { return e.Kind == client.Checkpoint && e.Watermark > now })
	txn := must(r.store.Begin())
	check(r.t, txn.Set([]byte(key), []byte(value)))
	transaction.TxnProbe{KVTxn: txn}.SetCommitTSUpperBoundCheck(func(uint64) bool {
		meanwhile()
		r.put(r.followed, [2]int64{r.followed.physical()[0], 1}, map[int64]int64{})
		r.commit()
		passed = r.readUntil(time.Second, func(e client.Event) bool { return e.Kind == client.Rows })
		return true
	})
	check(r.t, txn.Commit(r.t.Context()))
	return passed
}

// Each try has a second, which a loaded machine may miss.
const aheadTries = 30

func TestRowsWaitNeitherForTheDefinitionsNorForAnotherTablesDDL(t *testing.T) {
	for name, options := range map[string]client.Options{"merged here": {}, "merged by a puller": {Gateway: true}} {
		t.Run(name, func(t *testing.T) {
			r := newAheadRig(t, options)
			for range aheadTries {
				if r.rowPasses(metaKey("DB:1", "TID:1"), "30000", func() {
					r.idle.columns = append(r.idle.columns, r.newID())
					r.commit()
				}) {
					return
				}
			}
			t.Error("no row came before the definitions were resolved")
		})
	}
}

func TestRowsComeAgainAfterADefinitionThatHasNoDiff(t *testing.T) {
	r := newAheadRig(t, client.Options{})
	for range aheadTries {
		r.followed.columns = append(r.followed.columns, r.newID())
		r.followed.updated = must(r.store.GetTimestamp(t.Context()))
		r.stored[r.followed.key()] = r.followed.definition()
		if !r.rowPasses(r.followed.key(), r.followed.definition(), func() {}) {
			continue
		}
		var kinds []client.Kind
		r.readUntil(patience, func(e client.Event) bool {
			if e.Kind == client.Rewind || e.Kind == client.SchemaChange {
				kinds = append(kinds, e.Kind)
			}
			for row, err := range e.Rows() {
				if check(t, err); len(kinds) != 2 || kinds[0] != client.Rewind || len(row.Values) != 1+len(r.followed.columns) {
					t.Errorf("after %v came a row with %d values", kinds, len(row.Values))
				}
			}
			return e.Kind == client.Rows
		})
		return
	}
	t.Error("no row came before the definitions were resolved")
}

func TestOrderedByTableRowsPassOnlyOtherTablesSchemaChanges(t *testing.T) {
	t.Parallel()
	lab := startLab(t)
	source := newSource(t, lab.store, *seed)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	consumers, ctx := errgroup.WithContext(ctx)
	var end atomic.Uint64
	end.Store(math.MaxUint64)
	var overtaken atomic.Int64
	replicas := []*replica{{byTable: true}, {byTable: true}, {byTable: true}}
	for i, options := range []client.Options{{}, {Gateway: true}, {MemoryBytes: 1}} {
		spec, r := &fairfeedv1.SubscriptionSpec{Name: fmt.Sprint("s", i), Tables: []string{"shop.*"}, Renames: dropRenamed}, replicas[i]
		must(lab.api.CreateSubscription(ctx, &fairfeedv1.CreateSubscriptionRequest{Spec: spec}))
		options.OrderByTable = true
		consumers.Go(func() error {
			return consume(ctx, lab.api, spec.Name, options, r, func() bool {
				overtaken.Add(int64(r.overtaken))
				r.overtaken = 0
				return len(r.seen) > 0 && r.seen[len(r.seen)-1].ts >= end.Load()
			})
		})
	}
	for steps := 0; (steps < 250 || overtaken.Load() < 10) && ctx.Err() == nil; steps++ {
		source.step()
		time.Sleep(40 * time.Millisecond)
	}
	end.Store(source.states[len(source.states)-1].ts)
	check(t, consumers.Wait())
	t.Logf("rows passed %d schema changes", overtaken.Load())
	for i, r := range replicas {
		source.mustMatch(fmt.Sprint("s", i), r)
	}
}
