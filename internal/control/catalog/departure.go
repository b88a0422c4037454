package catalog

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// A Kafka sink deletes rows one by one, and only the store knows those that its readers had before it began.
// So a seek remembers where it has left the copy, until the sink has looked. An export and a tombstone pass that on.

// Delivery is how far a copy is known to have come, and under which rules.
type Delivery struct {
	TS    uint64
	Rules Rules
	// Left says that the stream need not go on from there.
	Left bool
}

// Delivered returns that of sub's copy. Call Refresh first.
func (c *Catalog) Delivered(sub *Subscription) (Delivery, error) {
	e := c.entry(sub.Name)
	if e.sub == nil || !e.sub.sameAcceptance(sub) {
		return Delivery{}, unavailable("subscription %q has just changed; try again", sub.Name)
	}
	return sub.deliveryAt(e.delivered(), e.departure() != nil), nil
}

// DeliveredBy returns that of a subscription whose copy sub has taken over. Once that is forgotten, it has no timestamp and sub's rules.
func (c *Catalog) DeliveredBy(ctx context.Context, sub *Subscription, name string, id uint64) (Delivery, error) {
	tombstone, err := c.readTombstone(ctx, &acceptance{name: name, head: new(catalogv1.Head)})
	if tombstone.Id != id {
		tombstone.Reset()
	}
	return sub.deliveryAt(tombstone.Departure, true), err
}

func (s *Subscription) deliveryAt(at *catalogv1.Departure, left bool) Delivery {
	if len(at.GetTables()) == 0 {
		return Delivery{at.GetTs(), s.Rules(), left}
	}
	return Delivery{at.Ts, Rules{Tables: at.Tables, Columns: at.Columns, Where: at.Where, KeysOnly: s.KeysOnly}, left}
}

// LeftUnscanned returns when a seek, a delete or new rules left a copy that had been taking changes with no scan, or 0.
// Its sink may not have run by then.
func (c *Catalog) LeftUnscanned(sub *Subscription) uint64 {
	e := c.entry(sub.Name)
	if e.sub == nil {
		return 0
	}
	if _, ofRules := e.sub.shape.editions.splitTables(e.progress[0].edition); len(ofRules) == 0 && !e.departure().GetSkipped() {
		return 0
	}
	return e.unscannedSince()
}

// FormerPlace returns the destination that sub's sink has moved from, until it has acknowledged something at the new one.
func (c *Catalog) FormerPlace(sub *Subscription) string {
	if e := c.entry(sub.Name); e.sub != nil {
		return e.departure().GetFormerPlace()
	}
	return ""
}

// unscannedSince returns where a copy stands that had no scan, if its sink has acknowledged nothing from there on, and otherwise 0.
func (e entry) unscannedSince() uint64 {
	left, first := e.departure(), e.progress[0]
	switch {
	case left.GetSkipped():
		return left.Ts
	case e.sub.head.Snapshot || first.Acknowledged() || first.TS != e.sub.StartTS || left != nil && left.Ts != first.TS:
		return 0
	}
	return first.TS
}

func (e entry) delivered() *catalogv1.Departure {
	at := &catalogv1.Departure{Ts: e.progress.Slowest().TS, Held: e.sub.SkippedRows() && e.sub.Failure == ""}
	if left := e.departure(); left != nil {
		at = proto.CloneOf(left)
	}
	at.Skipped = at.Skipped || e.sub.SkippedRows()
	if _, ofRules := e.sub.shape.editions.splitTables(e.progress[0].edition); len(ofRules) > 0 && len(at.Tables) == 0 {
		former := ofRules[0].formerRules
		at.Tables, at.Columns, at.Where = former.Tables, former.Columns, former.Where
	}
	return at
}

// departure returns the last seek's, unless that is void. A change of parts forgets who has acknowledged, but not how far.
func (e entry) departure() *catalogv1.Departure {
	looking := e.progress
	if len(e.sub.Tables) > 0 { // The first part looks for all.
		looking = looking[:1]
	}
	if e.sub.head.Departure == nil || !slices.ContainsFunc(looking, func(p PartProgress) bool { return !p.Acknowledged() && p.TS == e.sub.StartTS }) {
		return nil
	}
	return e.sub.head.Departure
}

// depart returns the departure for a seek of e.
func (e entry) depart() *catalogv1.Departure {
	if kind := e.sub.SinkKind(); !kind.ByAddress && !kind.SilentClears {
		return nil
	}
	return e.delivered()
}

func parseDeparture(exported *fairfeedv1.ExportedSubscription) (*catalogv1.Departure, error) {
	if len(exported.Departure) == 0 {
		return nil, nil
	}
	left := new(catalogv1.Departure)
	err := proto.Unmarshal(exported.Departure, left)
	if err == nil {
		_, err = Rules{Tables: left.Tables, Columns: left.Columns, Where: left.Where}.View()
	}
	if err != nil {
		return nil, invalid("its departure is damaged; remove that field")
	}
	return left, nil
}
