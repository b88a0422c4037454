package command

import (
	"cmp"
	"context"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// Creation is the command for a new subscription.
type Creation struct {
	Spec     subscription.Spec
	Division admission.Division
	Census   admission.Census
	// HasPredecessor says that the name may have been used before. Former covers the keys that its copy may then have.
	HasPredecessor bool
	Former         keys.Set
	// Uncleared is the keys whose clear the last subscription of that name still owed the same destination.
	Uncleared keys.Set
}

// Plan makes the subscription owe its copy what earlier ones of its name have left undone.
func (c Creation) Plan(_ context.Context, before subscription.Standing, env Env) (*Draft, error) {
	spec, options := c.Spec, c.Spec.Options
	if options.Copy != subscription.CopyUnsaid && options.Sink != "" {
		return nil, subscription.ErrSinksCopy
	}
	if options.StartTs > env.Now {
		return nil, fail.InFuture(options.StartTs, env.Now)
	}
	if !spec.Snapshot() {
		c.Census = admission.Census{}
	}
	head := &catalogv1.Head{
		Id:                env.Now,
		AcceptTs:          env.Now,
		CreateUnixMs:      tso.Time(env.Now).UnixMilli(),
		Generation:        1,
		LastShardId:       env.LastShardID,
		Spec:              options,
		AllowList:         spec.List,
		StartTs:           cmp.Or(options.StartTs, env.Now),
		Snapshot:          spec.Snapshot(),
		HasStrays:         spec.Snapshot() && options.Copy != subscription.CopyUnsaid,
		Rolling:           spec.Rolling(),
		SkippedRows:       new(!spec.Snapshot()),
		NoEmptyValues:     spec.Snapshot() && options.Sink != "",
		ScanRowsPerSecond: options.ScanRowsPerSecond,
		Priority:          options.Priority,
		Sessions:          make([]uint64, options.Parts),
		SinkPlace:         subscription.PlaceFor(options.Sink, spec.SinkPlace),
		SinkIdentity:      spec.Folder,
		HasPredecessor:    c.HasPredecessor,
	}
	subscription.GiveKey(head)
	shape := subscription.NewShape(spec.Ranges, c.Division, c.Census)
	shape.Editions = shape.Editions.Remembering(c.Former)
	// By its edition, a consumer can tell that the name is not new.
	if len(c.Uncleared) > 0 || len(c.Former) > 0 && head.Snapshot && options.Sink == "" {
		shape.Editions = shape.Editions.With(subscription.Edit{Edition: env.Now, Clear: c.Uncleared, Reassigns: head.Snapshot && shape.MayHoldOtherKeys(head)})
	}
	d := &Draft{Name: spec.Name, Shape: shape, Head: head, GoesToNamedTime: options.StartTs != 0, NeedsFormat: subscription.RulesIn(head).NeedsFormat()}
	d.Build = func(subscription.Standing) (err error) {
		head.UnseenRows, err = unseenAtCreate(head)
		return err
	}
	return d, d.Over(before)
}

func errNoScan(scan string) error {
	return fail.Refused("a Kafka sink can delete only the rows that it has written, so a topic whose readers keep copies must get "+
		"every row once. Either %s, or %s", scan, subscription.OrEvents)
}

// unseenAtCreate takes a snapshot as of a given time to be for readers who have come that far by another way.
func unseenAtCreate(head *catalogv1.Head) (fairfeedv1.UnseenRows, error) {
	switch {
	case !head.Snapshot && subscription.SinkKindOf(head).NeedsEveryRow():
		return 0, errNoScan("add --snapshot to send the rows as of the start, as inserts")
	case !head.Snapshot:
		return subscription.UnseenPending, nil
	case head.Spec.StartTs != 0:
		return subscription.UnseenScanning, nil
	}
	return subscription.UnseenNone, nil
}
