package puller

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

// sinkTables answers the sinks of any process.
type sinkTables struct {
	peerv1.UnimplementedSinkTablesServer
	puller *Puller
}

func (s sinkTables) ledBy(ctx context.Context, leader *peerv1.Leader) (*catalog.Subscription, error) {
	sub, err := s.puller.catalog.Refresh(ctx, leader.GetSubscription())
	if err == nil && (sub.ID != leader.SubscriptionId || int(leader.Part) >= len(sub.Parts) || sub.Parts[leader.Part].Session != leader.Session) {
		err = errOtherOwner
	}
	return sub, err
}

func (s sinkTables) FindOwed(ctx context.Context, request *peerv1.FindOwedRequest) (*peerv1.FindOwedResponse, error) {
	c := s.puller.catalog
	sub, err := s.ledBy(ctx, request.Leader)
	if err != nil || len(sub.Parts) > 1 && c.Progress(sub)[0].Follows(sub) {
		return new(peerv1.FindOwedResponse), err
	}
	owed := sub.Ranges
	for number, part := range sub.Parts {
		start, err := c.Resume(sub, uint32(number), nil, 0)
		if err == nil {
			start, err = c.ApplyRules(ctx, sub, uint32(number), start)
		}
		if err != nil {
			return nil, err
		}
		owed = owed.Subtract(part.Ranges.Subtract(start.At.Unscanned))
	}
	return &peerv1.FindOwedResponse{Owed: owed.Proto()}, nil
}

// deliveredTables reads tables under the rules with which a copy got them.
type deliveredTables struct {
	puller          *Puller
	sub             *catalog.Subscription
	request         *peerv1.ReadDeliveredRequest
	delivered       catalog.Delivery
	former, present *view.Rules
	followed        *filter.Filter
	send            func(*peerv1.ReadDeliveredResponse) error
}

func (s sinkTables) ReadDelivered(request *peerv1.ReadDeliveredRequest, stream peerv1.SinkTables_ReadDeliveredServer) error {
	sub, err := s.ledBy(stream.Context(), request.Leader)
	if err != nil {
		return err
	}
	if len(sub.Tables) == 0 {
		return s.readDeliveredKeys(sub, keys.SetFromProto(request.Keys), stream)
	}
	var delivered catalog.Delivery
	if request.WriterId == sub.ID {
		delivered, err = s.puller.catalog.Delivered(sub)
	} else {
		delivered, err = s.puller.catalog.DeliveredBy(stream.Context(), sub, request.Writer, request.WriterId)
	}
	former, formerErr := delivered.Rules.View()
	present, presentErr := sub.Rules().View()
	followed, followedErr := filter.Parse(sub.Tables)
	if err := cmp.Or(err, formerErr, presentErr, followedErr); err != nil {
		return err
	}
	byTS := map[uint64][]int64{}
	if request.NoRows {
		byTS[delivered.TS] = nil
	}
	for id, since := range request.Since {
		ts := max(since, delivered.TS)
		byTS[ts] = append(byTS[ts], id)
	}
	tables := deliveredTables{s.puller, sub, request, delivered, former.Beside(present), present, followed, stream.Send}
	for ts, ids := range byTS {
		if err := tables.read(stream.Context(), ts, ids); err != nil {
			return err
		}
	}
	return nil
}

func (s sinkTables) readDeliveredKeys(sub *catalog.Subscription, set keys.Set, stream peerv1.SinkTables_ReadDeliveredServer) error {
	delivered, err := s.puller.catalog.Delivered(sub)
	if err != nil || len(set) == 0 {
		return err
	}
	return s.puller.legs.Scan(stream.Context(), sub.Priority, set, delivered.TS, func(encoded []byte) error {
		return stream.Send(&peerv1.ReadDeliveredResponse{Rows: change.WithoutValues(encoded)})
	})
}

func (d deliveredTables) read(ctx context.Context, ts uint64, ids []int64) error {
	if d.request.StreamTs != 0 && !d.skipsFrom(ts) && !d.narrows() {
		return nil
	}
	all, err := d.puller.tables.Definitions(ctx, d.delivered.Rules.Tables, ts)
	var comparesBytes bool
	if err == nil && len(d.delivered.Rules.Where)+len(d.sub.Rules().Where) > 0 {
		comparesBytes, err = d.puller.tables.ComparesBytes(ctx, ts)
	}
	if err != nil {
		return err
	}
	asked, narrower := row.Ranges(ids), view.NewStream(d.former, comparesBytes)
	keyless := keylessTables{map[int64]bool{}, view.NewStream(d.present, comparesBytes)}
	unseen := unseenRows{deliveredTables: d, ts: ts, tables: map[int64]*unseenTable{}, was: narrower, is: view.NewStream(d.present, comparesBytes)}
	for _, table := range all {
		if !d.request.NoRows && !slices.ContainsFunc(schema.PhysicalIDs(table), func(id int64) bool { return asked.Overlaps(row.Range(id)) }) {
			continue
		}
		visible, err := narrower.Alter(ts, []*fairfeedv1.TableChange{{After: table}})
		if err != nil {
			return err
		}
		if len(visible) == 0 {
			continue
		}
		definition := d.define(ts, table, visible[0].After, keyless)
		if d.request.StreamTs != 0 {
			unseen.add(table, definition)
		}
		if err := d.send(definition); err != nil {
			return err
		}
	}
	switch ids = slices.DeleteFunc(ids, func(id int64) bool { return !narrower.Shows(id) }); {
	case len(ids) == 0:
		return nil
	case d.request.StreamTs != 0:
		return unseen.read(ctx, ids)
	}
	return d.puller.legs.Scan(ctx, d.sub.Priority, row.Ranges(ids), ts, func(encoded []byte) error {
		rows, err := narrower.Narrow(encoded)
		if err != nil {
			return status.Error(codes.FailedPrecondition, err.Error())
		}
		return d.send(&peerv1.ReadDeliveredResponse{Rows: keyless.redact(encoded, rows)})
	})
}

// define describes a table, and adds it to keyless if it belongs there.
func (d deliveredTables) define(ts uint64, whole, narrowed *fairfeedv1.Table, keyless keylessTables) *peerv1.ReadDeliveredResponse {
	present := d.present.At(ts)
	isSent := d.followed.Matches(whole.Database, whole.Name) && present.Sends(whole)
	if isSent && present.Agree(d.former.At(ts), whole) {
		return &peerv1.ReadDeliveredResponse{Table: narrowed}
	}
	if schema.KeyColumns(narrowed) == nil {
		for _, id := range schema.PhysicalIDs(whole) {
			keyless.ids[id] = true
		}
		if isSent {
			_, _ = keyless.present.Alter(ts, []*fairfeedv1.TableChange{{After: whole}}) // It fails if no column stays, and then all are withheld.
		}
	}
	return &peerv1.ReadDeliveredResponse{Table: narrowed, Withheld: d.withheld(ts, whole, narrowed), Narrowed: d.request.NoRows || schema.KeyColumns(narrowed) == nil}
}

// withheld returns columns of narrowed. Its readers may never have had these rows, so once the rules for a table have changed,
// a delete has only what finds its row, as far as the present rules let that out: the key, or if there is none, every column.
func (d deliveredTables) withheld(ts uint64, whole, narrowed *fairfeedv1.Table) (ids []int64) {
	key, kept := schema.KeyColumns(narrowed), d.present.At(ts).KeptColumns(whole)
	for place, column := range narrowed.Columns {
		if !slices.Contains(kept, column.Id) || key != nil && !slices.Contains(key, place) {
			ids = append(ids, column.Id)
		}
	}
	return ids
}

// keylessTables has those whose rules have changed. Their deletes have whole rows, which must pass the present rules too.
type keylessTables struct {
	ids     map[int64]bool
	present *view.Stream
}

// redact leaves only the store's key of a row that the present rules withhold, or cannot test. narrowed is from whole.
func (k keylessTables) redact(whole, narrowed []byte) (redacted []byte) {
	if len(k.ids) == 0 {
		return narrowed
	}
	passes := map[string]bool{}
	if picked, err := k.present.Narrow(whole); err == nil {
		for c := range change.All(picked) {
			passes[string(c.Key)] = true
		}
	}
	for c := range change.All(narrowed) {
		if id, _, _ := row.SplitKey(c.Key); k.ids[id] && !passes[string(c.Key)] {
			c.Value = nil
		}
		redacted = change.Append(redacted, &c)
	}
	return redacted
}
