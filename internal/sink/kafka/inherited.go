package kafka

import (
	"errors"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// A table that came with no scan has inherited rows: its readers may have them from TiCDC or from another topic, and no purge finds them.
// The first time that its rows must go, those are read from the store. See journal/bugs/unsnapshotted-topic-keeps-truncated-rows.md.

// redactedHeader marks a delete that lacks values, in a table with no key. Readers who go by values cannot apply it, so a purge does not count it.
const redactedHeader = "redacted"

func isRedacted(record *kgo.Record) bool {
	return slices.ContainsFunc(record.Headers, func(h kgo.RecordHeader) bool { return h.Key == redactedHeader })
}

// markInherited decides for the entries of an earlier release.
func (w *tableWriter) markInherited() error {
	scope, err := w.part.Scope()
	if err != nil || !scope.Skipped {
		return err
	}
	for id, entry := range w.register.tables {
		if entry.Inherited == nil && entry.SubscriptionID == w.part.ID {
			entry.Inherited = new(true)
			if err := w.putTable(id, entry); err != nil {
				return err
			}
		}
	}
	return w.commit()
}

// enterLeftTables does what the sink would have done, had it run before a seek, a delete or new rules:
// it enters the tables whose readers had rows already.
func (w *tableWriter) enterLeftTables() error {
	scope, err := w.part.Scope()
	if err != nil || scope.LeftUnscannedTS == 0 || w.eventsOnly {
		return err
	}
	names := map[tableName]bool{}
	for _, entry := range w.register.tables {
		if names[entry.tableName] = true; entry.SubscriptionID == w.part.ID && entry.TS != scope.LeftUnscannedTS {
			return nil
		}
	}
	left, narrowed, byTopic := map[int64]*table{}, map[int64]bool{}, map[string][]int64{}
	err = w.readDelivered(&peerv1.ReadDeliveredRequest{WriterId: w.part.ID, NoRows: true}, func(message *peerv1.ReadDeliveredResponse) error {
		t, refusal := w.newTable(message.Table)
		// New topics are the remedy for a withheld key, so it must not stop them too.
		if refusal != nil || slices.ContainsFunc(t.keyColumns, (&formerTable{table: t, withheld: message.Withheld}).withholds) {
			return nil
		}
		for _, id := range schema.PhysicalIDs(message.Table) {
			if _, known := w.register.tables[id]; !known && !names[t.name()] {
				left[id], narrowed[id], byTopic[t.topic] = t, message.Narrowed, append(byTopic[t.topic], id)
			}
		}
		return nil
	})
	if err != nil && !isUnreadable(err) {
		return err
	}
	listed, listedTS := w.tables, w.definedTS
	defer func() { w.tables, w.definedTS = listed, listedTS }()
	w.tables, w.definedTS, w.unscanned = left, scope.LeftUnscannedTS, keys.Set{keys.Everything}
	// The step may be meant to pass a table that the sink cannot take. One that is still there is refused later.
	for _, topic := range w.topicsNamed(slices.Collect(maps.Keys(byTopic))) {
		err := w.lookFor([]*description{topic})
		ids := byTopic[topic.name]
		if _, entered := w.register.topics[topic.name]; entered || !topic.exists() { // Its readers may never have had the keys that rules now withhold.
			ids = slices.DeleteFunc(ids, func(id int64) bool { return narrowed[id] })
		}
		if err == nil && len(ids) > 0 && (topic.exists() || w.createTopic) {
			err = w.enter(ids)
		}
		if err != nil && !destination.IsPermanent(err) && !isForbidden(err) {
			return err
		}
	}
	return nil
}

// isForbidden reports whether the brokers will not let the sink have some topic.
func isForbidden(err error) bool {
	return errors.Is(err, kerr.TopicAuthorizationFailed) || errors.Is(err, kerr.PolicyViolation) || errors.As(err, new(refusedName))
}

// findInherited returns a request for each subscription that has last written some of ids, with those that have inherited rows.
func (w *tableWriter) findInherited(ids []int64) (requests []*peerv1.ReadDeliveredRequest, _ error) {
	var names []string
	ids = slices.DeleteFunc(slices.Clone(ids), func(id int64) bool {
		entry := w.register.tables[id]
		if entry.Inherited == nil || !*entry.Inherited || w.eventsOnly {
			return true
		}
		names = append(names, entry.Topic)
		return false
	})
	if len(ids) == 0 {
		return nil, nil
	}
	if err := w.follow(w.topicsNamed(names)); err != nil {
		return nil, err
	}
	for _, id := range ids {
		entry := w.register.tables[id]
		if !w.isIntact(w.topics[entry.Topic]) {
			continue
		}
		at := slices.IndexFunc(requests, func(r *peerv1.ReadDeliveredRequest) bool { return r.WriterId == entry.SubscriptionID })
		if at < 0 {
			at, requests = len(requests), append(requests, &peerv1.ReadDeliveredRequest{Writer: entry.Subscription, WriterId: entry.SubscriptionID, Since: map[int64]uint64{}})
		}
		requests[at].Since[id] = entry.TS
	}
	return requests, nil
}

// disinherit deletes the inherited rows of some ids, each of which is gone or is about to be scanned. No other part may be writing.
func (w *tableWriter) disinherit(ids []int64) error {
	requests, err := w.findInherited(ids)
	for _, request := range requests {
		if err == nil {
			err = w.disinheritOne(request)
		}
	}
	return err
}

func errCannotDelete(reason string) error {
	return destination.Permanentf("the sink cannot delete the rows that its readers had before it began, so they would keep them. "+
		"Give it new topics, seek with a snapshot, and build their copies from those. Or add readers=events to the URI if no reader keeps a copy. "+
		"Reading those rows from the store failed: %s", reason)
}

func (w *tableWriter) disinheritOne(request *peerv1.ReadDeliveredRequest) error {
	var takenOver bool // Otherwise its readers may as well have begun with it.
	for id := range request.Since {
		if entry := w.register.tables[id]; w.register.topics[entry.Topic].TakenOver {
			if takenOver = true; entry.Unseen.Unknown {
				return errCannotDelete("some went in changes that were skipped, and could not be read")
			}
		}
	}
	d := &deletion{tableWriter: w, request: request, tables: map[int64]*formerTable{}, doubtful: map[string]doubtfulRow{}}
	err := w.readDelivered(request, d.take)
	if status.Code(err) == codes.OutOfRange && !takenOver && request.WriterId != w.part.ID { // Most are still there.
		request.WriterId = w.part.ID
		err = w.readDelivered(request, d.take)
	}
	if status.Code(err) == codes.OutOfRange && !takenOver {
		err = nil
	}
	if err == nil {
		err = d.deleteUnseen()
	}
	if err == nil {
		err = d.deleteDoubtful()
	}
	if code := status.Code(err); code == codes.OutOfRange || code == codes.FailedPrecondition {
		return errCannotDelete(status.Convert(err).Message())
	} else if err != nil {
		return err
	}
	for id := range request.Since {
		entry := w.register.tables[id]
		entry.Inherited, entry.Unseen = new(false), unseen{}
		if err := w.putTable(id, entry); err != nil {
			return err
		}
	}
	for _, key := range d.lists {
		delete(w.register.lists, key)
		if err := w.addEntry(key, nil); err != nil {
			return err
		}
	}
	return w.commit()
}

// readDelivered leaves no transaction open and no deadline running while it waits for the store.
func (w *writer) readDelivered(request *peerv1.ReadDeliveredRequest, take func(*peerv1.ReadDeliveredResponse) error) error {
	if err := w.commit(); err != nil {
		return err
	}
	w.deadline.Stop()
	defer w.deadline.Reset(w.timeout)
	return w.part.ReadDelivered(w.ctx, request, func(message *peerv1.ReadDeliveredResponse) error {
		w.deadline.Reset(w.timeout)
		defer w.deadline.Stop()
		if err := take(message); err != nil {
			return err
		}
		return w.commit()
	})
}

// disinheritUntestable takes the tables that lose a column's name, and are only overwritten. A condition that has it cannot pick their rows later.
func (w *tableWriter) disinheritUntestable(changes []*fairfeedv1.TableChange) error {
	scope, err := w.part.Scope()
	if err != nil || !scope.Conditional {
		return err
	}
	var ids []int64
	for _, c := range changes {
		if c.Overwritten && slices.ContainsFunc(c.Before.Columns, func(was *fairfeedv1.Column) bool {
			return !slices.ContainsFunc(c.After.Columns, func(is *fairfeedv1.Column) bool { return is.Name == was.Name })
		}) {
			ids = append(ids, schema.PhysicalIDs(c.Before)...)
		}
	}
	return w.disinherit(ids)
}
