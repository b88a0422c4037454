package catalog

import catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"

// A Kafka sink deletes rows one by one, and only the store knows those that its readers had before it began.
// So a seek remembers where it has left the copy, until the sink has looked.

// Delivered returns how far sub's copy is known to have come, and under which rules. Call Refresh first.
func (c *Catalog) Delivered(sub *Subscription) (ts uint64, _ Rules, _ error) {
	e := c.entry(sub.Name)
	if e.sub == nil || !e.sub.sameAcceptance(sub) {
		return 0, Rules{}, unavailable("subscription %q has just changed; try again", sub.Name)
	}
	at := e.delivered()
	if len(at.Tables) == 0 {
		return at.Ts, sub.Rules(), nil
	}
	return at.Ts, Rules{Tables: at.Tables, Columns: at.Columns, Where: at.Where, KeysOnly: sub.KeysOnly}, nil
}

func (e entry) delivered() *catalogv1.Departure {
	at := &catalogv1.Departure{Ts: e.progress.Slowest().TS, Held: e.sub.SkippedRows() && e.sub.Failure == ""}
	if left := e.departure(); len(left.GetTables()) > 0 {
		return left
	} else if left != nil {
		at.Ts, at.Held = left.Ts, left.Held
	}
	if _, ofRules := e.sub.shape.editions.splitTables(e.progress[0].edition); len(ofRules) > 0 {
		former := ofRules[0].formerRules
		at.Tables, at.Columns, at.Where = former.Tables, former.Columns, former.Where
	}
	return at
}

// departure returns the last seek's, unless that is void. A change of parts forgets who has acknowledged, but not how far.
func (e entry) departure() *catalogv1.Departure {
	if e.sub.head.Departure == nil || e.progress[0].Acknowledged() || e.progress[0].TS != e.sub.StartTS {
		return nil
	}
	return e.sub.head.Departure
}

// depart returns the departure for a seek of e.
func (e entry) depart() *catalogv1.Departure {
	if !e.sub.SinkKind().ByAddress {
		return nil
	}
	return e.delivered()
}
