package ownership

import (
	"cmp"
	"context"
	"slices"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/command"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Permit is the registry's answer to a command that asks for a name, or for keys at a place. It goes into the new head.
type Permit struct {
	// takesName says that the head names the record that it replaces. Otherwise that is the previous head's.
	takesName              bool
	priorStamp, rollbackTS uint64
	// Place, if set, had room for its keys at that revision of the registry.
	Place    string
	revision int64
}

// AskForName authorizes a create, and tells it whether the name was used before.
func (o *Owner) AskForName(ctx context.Context, create *command.Creation) (p Permit, _ error) {
	name := create.Spec.Name
	left, err := o.etcd.Get(ctx, leftKey(name))
	if err != nil {
		return p, err
	}
	err = o.withRegistry(ctx, func(reg *registry) error {
		claim, err := o.authorize(&p, name, 0, create.Spec.Claim)
		if claim != nil || reg.rollbackTS() != 0 || len(left.Kvs) > 0 || o.meta.HasPredecessor {
			create.Former, create.HasPredecessor = reg.everFollowed(claim), true
		}
		return err
	})
	return p, err
}

// authorize lets a subscription take its name's record, and returns that. Unless force is set, another
// catalog's is refused while that is running, and for good if it is of another subscription.
func (o *Owner) authorize(p *Permit, name string, id uint64, force bool) (*catalogv1.Claim, error) {
	claim := o.registry.get(NamesDir + name)
	p.takesName, p.priorStamp, p.rollbackTS = true, claim.GetStamp(), o.registry.rollbackTS()
	const remedy = "--claim to take it from there, where it is then held"
	switch puller := o.registry.running(everyRevision, claim.GetCatalogId()); {
	case force || !claim.isLive() || claim.CatalogId == o.ID():
	case puller != "":
		return nil, fail.Refused("the name %q belongs to another cluster of this store, whose puller %s runs or did within the last %s; give %s", name, puller, ListedFor, remedy)
	case claim.SubscriptionId != id && !o.speaksFor(claim.CatalogId):
		return nil, fail.Refused("the name %q belongs to another cluster of this store, which is stopped or has lost its etcd; choose another name, import its export, or give %s", name, remedy)
	}
	return claim.Claim, nil
}

// everFollowed covers the keys of which a claim's copy may have rows.
func (reg *registry) everFollowed(claim *catalogv1.Claim) keys.Set {
	if claim == nil || claim.RollbackTs != reg.rollbackTS() {
		return keys.Set{keys.Everything}
	}
	return keys.SetFromProto(claim.EverFollowed)
}

// KnownTerms returns the terms that the registry has for each name.
func (o *Owner) KnownTerms(ctx context.Context, names []string) (terms [][]*catalogv1.Terms, _ error) {
	err := o.withRegistry(ctx, func(reg *registry) error {
		for _, name := range names {
			terms = append(terms, reg.get(NamesDir+name).GetTerms())
		}
		return nil
	})
	return terms, err
}

// Answer is the registry's, to the import of one subscription.
type Answer struct {
	Permit  Permit
	History command.History
	Refusal error
}

// AskForImports answers for each exported state, as of one reading of the registry.
func (o *Owner) AskForImports(ctx context.Context, exported []subscription.Standing, force bool) (answers []Answer, _ error) {
	replaced := map[string]bool{}
	for _, e := range exported {
		replaced[e.Name] = true
	}
	sinks := slices.DeleteFunc(o.catalog.All(), func(sub *subscription.Subscription) bool { return sub.Place() == "" || replaced[sub.Name] })
	err := o.withRegistry(ctx, func(reg *registry) error {
		for _, e := range exported {
			var a Answer
			claim, err := o.authorize(&a.Permit, e.Name, e.ID, force)
			uncleared, _ := e.Shape.Editions.Since(e.Progress.OldestEdition())
			a.Refusal = cmp.Or(err, fail.About(e.Name, o.checkPlace(&a.Permit, e.Name, e.Place(), e.Ranges.Union(uncleared), sinks, force)))
			a.History = command.History{
				Claim: claim, IsOurs: claim.GetCatalogId() == o.ID(), IsTrusted: claim.GetRollbackTs() == reg.rollbackTS(),
				EverFollowed: reg.everFollowed(claim), Ended: reg.endedOf(e.Name, e.ID),
			}
			for _, other := range o.neighbours(e.Name, e.Place()) {
				if other.touchedAfter(e.Epoch, e.Ranges) {
					a.History.Rivals = append(a.History.Rivals, other.Claim)
				}
			}
			answers = append(answers, a)
		}
		return nil
	})
	return answers, err
}

// Stamp gives a draft's head its stamp, and what the registry needs to accept that.
func (o *Owner) Stamp(ctx context.Context, d *command.Draft, p Permit) error {
	head, previous, from := d.Head, d.Replaces, d.OldestTS()
	if p.Place != "" {
		head.SinkPlace, head.LedgerRevision = p.Place, p.revision
	}
	if p.takesName {
		head.Stamp, head.PriorStamp, head.RollbackTs, head.ReplayFromTs = head.AcceptTs, p.priorStamp, p.rollbackTS, from
		return nil
	}
	if keepsPositions := head.Generation == previous.Generation && d.Shape.Editions.Division == previous.Division; keepsPositions {
		from = 0
	}
	replayFrom := from
	if !slices.ContainsFunc(previous.Progress, func(p subscription.PartProgress) bool { return p.TS > from }) {
		replayFrom = 0
	}
	err := o.Restamp(ctx, head, previous.Subscription, replayFrom)
	if head.RestartFromTs = subscription.Earlier(head.RestartFromTs, from); d.IsUnasked {
		previous.NoteUnasked(head)
	}
	return err
}
