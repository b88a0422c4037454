package puller

import (
	"context"
	"errors"
	"sync"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/peers"
	"github.com/fairfeed/fairfeed/internal/capture/feed"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/deliver/leg"
	"github.com/fairfeed/fairfeed/internal/deliver/start"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// ErrShardLost ends the work of an Alone.
var ErrShardLost = errors.New("the store has rebuilt a shard, as after an unsafe recovery")

// Alone is a puller's path from the store to a leg, with no catalog, cluster, port or disk. It places no GC hold.
type Alone struct{ p *Puller }

// NewAlone uses only the fields of config that concern the store, memory, the log and metrics.
func NewAlone(config Config) *Alone {
	config.DataDir, config.DiskLimit = "", 0 // No file can be made in a directory with no name.
	return &Alone{&Puller{config: config, peers: peers.New()}}
}

// StoreConfig returns how a puller would connect.
func (a *Alone) StoreConfig() tikv.Config { return a.p.storeConfig() }

// Use calls work with a feed, and legs for it to read with ReadOwn, Scan and Changes. It may be called once.
// The context of work ends with ErrShardLost if committed changes may be lost.
func (a *Alone) Use(ctx context.Context, store *tikv.Store, now uint64, work func(context.Context, *feed.Feed, *leg.Service)) {
	p, config := a.p, &a.p.config
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	lost := func(context.Context, tikv.Route, uint64) error {
		stop(ErrShardLost)
		return ErrShardLost
	}
	p.store = store
	p.assembleReading(now, lost, func(_, _ string) {})
	p.slots.SetMembers([]string{config.Advertise})
	p.feed.LogPreviousValues(change.AllPrevious)
	whole := &pullerv1.Layout{Slices: []*fairfeedv1.Slice{{Range: keys.Everything.Proto(), Pullers: []string{config.Advertise}}}}
	layout := func() *pullerv1.Layout { return whole }
	p.legs = leg.NewService(leg.Config{
		Catalog: noSubscriptions{}, Feed: p.feed, Log: p.log, Backfill: p.backfill, Refills: p.refills, Sends: p.headroom.Sends,
		Sockets: &p.sockets, Starts: start.New(p.feed, noSubscriptions{}, layout), Layout: layout,
		CheckListed: func() error { return nil },
		Logger:      config.Logger, Metrics: config.Metrics,
	})
	running.Go(func() { stop(p.slots.Run(ctx)) })
	for _, run := range []func(context.Context){p.log.Run, p.refills.Run, p.feed.Run, p.headroom.Run} {
		running.Go(func() { run(ctx) })
	}
	work(ctx, p.feed, p.legs)
}

// noSubscriptions answers what a puller's own legs ask. The rest of leg.Catalog is for consumers.
type noSubscriptions struct{ leg.Catalog }

func (noSubscriptions) All() []*catalog.Subscription                          { return nil }
func (noSubscriptions) FirstCohortEnd() time.Time                             { return time.Time{} }
func (noSubscriptions) Progress(*catalog.Subscription) catalog.Progress       { return nil }
func (noSubscriptions) TicketLeft(sub *catalog.Subscription) admission.Ticket { return sub.Ticket() }
func (noSubscriptions) Rivals(admission.Ticket) (none admission.Rivals)       { return none }
