package catalog

import (
	"cmp"
	"context"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// Creation is the command for a new subscription.
type Creation struct {
	Spec     Spec
	Division admission.Division
	Census   admission.Census
	// HasPredecessor says that the name may have been used before. Former covers the keys that its copy may then have.
	HasPredecessor bool
	Former         keys.Set
	// Uncleared is the keys whose clear the last subscription of that name still owed the same destination.
	Uncleared keys.Set
}

// Plan makes the subscription owe its copy what earlier ones of its name have left undone.
func (c Creation) Plan(_ context.Context, before Standing, env Env) (*Draft, error) {
	spec, options := c.Spec, c.Spec.Options
	if options.Copy != copyUnsaid && options.Sink != "" {
		return nil, errSinksCopy
	}
	if !spec.Snapshot() {
		c.Census = admission.Census{}
	}
	head := &catalogv1.Head{
		Id:                env.Now,
		AcceptTs:          env.Now,
		CreateUnixMs:      tso.Time(env.Now).UnixMilli(),
		Generation:        1,
		Spec:              options,
		AllowList:         spec.List,
		StartTs:           cmp.Or(options.StartTs, env.Now),
		Snapshot:          spec.Snapshot(),
		HasStrays:         spec.Snapshot() && options.Copy != copyUnsaid,
		Rolling:           spec.Rolling(),
		SkippedRows:       new(!spec.Snapshot()),
		NoEmptyValues:     spec.Snapshot() && options.Sink != "",
		ScanRowsPerSecond: options.ScanRowsPerSecond,
		Priority:          options.Priority,
		Sessions:          make([]uint64, options.Parts),
		SinkPlace:         placeFor(options.Sink, spec.SinkPlace),
		HasPredecessor:    c.HasPredecessor,
	}
	giveKey(head)
	shape := newShape(spec.Ranges, c.Division, c.Census)
	shape.editions = shape.editions.remembering(c.Former)
	// By its edition, a consumer can tell that the name is not new.
	if len(c.Uncleared) > 0 || len(c.Former) > 0 && head.Snapshot && options.Sink == "" {
		shape.editions = shape.editions.with(edit{edition: env.Now, clear: c.Uncleared, reassigns: head.Snapshot && shape.mayHoldOtherKeys(head)})
	}
	d := &Draft{Name: spec.Name, Shape: shape, Head: head, NeedsFormat: RulesOf(options).needsFormat() || options.CopyByName}
	d.Build = func(Standing) (err error) {
		head.UnseenRows, err = unseenAtCreate(head)
		return err
	}
	return d, d.Over(before)
}
