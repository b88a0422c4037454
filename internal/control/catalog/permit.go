package catalog

import (
	"cmp"
	"context"
	"slices"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// permit is the registry's answer to a command that asks for a name, or for keys at a place. It goes into the new head.
type permit struct {
	// takesName says that the head names the record that it replaces. Otherwise that is the previous head's.
	takesName              bool
	priorStamp, rollbackTS uint64
	// place, if set, had room for its keys at that revision of the registry.
	place    string
	revision int64
}

// askForName authorizes a create, and tells it whether the name was used before.
func (c *Catalog) askForName(ctx context.Context, create *Creation) (p permit, _ error) {
	name := create.Spec.Name
	left, err := c.etcd.Get(ctx, leftKey(name))
	if err != nil {
		return p, err
	}
	err = c.withLedger(ctx, func(l *ledger) error {
		claim, err := c.authorize(&p, name, 0, create.Spec.Claim)
		if claim != nil || l.rollbackTS() != 0 || len(left.Kvs) > 0 || c.meta.HasPredecessor {
			create.Former, create.HasPredecessor = l.everFollowed(claim), true
		}
		return err
	})
	return p, err
}

// authorize lets a subscription take its name's record, and returns that. Unless force is set, another
// catalog's is refused while that is running, and for good if it is of another subscription.
func (c *Catalog) authorize(p *permit, name string, id uint64, force bool) (*catalogv1.Claim, error) {
	claim := c.ledger.get(namesDir + name)
	p.takesName, p.priorStamp, p.rollbackTS = true, claim.GetStamp(), c.ledger.rollbackTS()
	const remedy = "--claim to take it from there, where it is then held"
	switch puller := c.ledger.running(everyRevision, claim.GetCatalogId()); {
	case force || !claim.isLive() || claim.CatalogId == c.ID():
	case puller != "":
		return nil, refused("the name %q belongs to another cluster of this store, whose puller %s runs or did within the last %s; give %s", name, puller, listedFor, remedy)
	case claim.SubscriptionId != id && !c.speaksFor(claim.CatalogId):
		return nil, refused("the name %q belongs to another cluster of this store, which is stopped or has lost its etcd; choose another name, import its export, or give %s", name, remedy)
	}
	return claim.Claim, nil
}

// everFollowed covers the keys of which a claim's copy may have rows.
func (l *ledger) everFollowed(claim *catalogv1.Claim) keys.Set {
	if claim == nil || claim.RollbackTs != l.rollbackTS() {
		return keys.Set{keys.Everything}
	}
	return keys.SetFromProto(claim.EverFollowed)
}

// Answer is the registry's, to the import of one subscription.
type Answer struct {
	Permit  permit
	History History
	Refusal error
}

// askForImports answers for each exported state, as of one reading of the registry.
func (c *Catalog) askForImports(ctx context.Context, exported []Standing, force bool) (answers []Answer, _ error) {
	replaced := map[string]bool{}
	for _, e := range exported {
		replaced[e.Name] = true
	}
	sinks := slices.DeleteFunc(c.All(), func(sub *Subscription) bool { return sub.place() == "" || replaced[sub.Name] })
	err := c.withLedger(ctx, func(l *ledger) error {
		for _, e := range exported {
			var a Answer
			claim, err := c.authorize(&a.Permit, e.Name, e.ID, force)
			uncleared, _ := e.shape.editions.since(e.Progress.oldestEdition())
			a.Refusal = cmp.Or(err, about(e.Name, c.checkPlace(&a.Permit, e.Name, e.place(), e.Ranges.Union(uncleared), sinks, force)))
			a.History = History{
				Claim: claim, IsOurs: claim.GetCatalogId() == c.ID(), IsTrusted: claim.GetRollbackTs() == l.rollbackTS(),
				EverFollowed: l.everFollowed(claim), Ended: l.endedOf(e.Name, e.ID),
			}
			for _, other := range c.neighbours(e.Name, e.place()) {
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

// stamp gives a draft's head its stamp, and what the registry needs to accept that.
func (c *Catalog) stamp(ctx context.Context, d *Draft, p permit) error {
	head, previous, from := d.Head, d.Replaces, d.OldestTS()
	if p.place != "" {
		head.SinkPlace, head.LedgerRevision = p.place, p.revision
	}
	if p.takesName {
		head.Stamp, head.PriorStamp, head.RollbackTs, head.ReplayFromTs = head.AcceptTs, p.priorStamp, p.rollbackTS, from
		return nil
	}
	if keepsPositions := head.Generation == previous.Generation && d.Shape.editions.division == previous.Division; keepsPositions {
		from = 0
	}
	replayFrom := from
	if !slices.ContainsFunc(previous.Progress, func(p PartProgress) bool { return p.TS > from }) {
		replayFrom = 0
	}
	err := c.restamp(ctx, head, previous.Subscription, replayFrom)
	head.RestartFromTs = earlier(head.RestartFromTs, from)
	return err
}

// noteDelete releases sub's name, or else the next heartbeat does. Its tombstone has its sessions too, for a day.
func (c *Catalog) noteDelete(ctx context.Context, sub *Subscription) {
	_ = c.settle(ctx, sub.Name)
	_ = c.withLedger(ctx, func(*ledger) error { return c.writeTakeovers(ctx, []*Subscription{sub}) })
}
