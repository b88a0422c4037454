package editions

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/front/admin"
)

// commands is what the operator of a deployment may ask for. None gives up a row or a change.
var commands = []func(*deployment){
	(*deployment).create, (*deployment).delete, (*deployment).change, (*deployment).change, (*deployment).seek, (*deployment).pause,
	(*deployment).resume, (*deployment).resume, (*deployment).claimAll, (*deployment).moveSink, (*deployment).detour,
	(*deployment).export, (*deployment).export, (*deployment).export, (*deployment).importOne, (*deployment).importOne, (*deployment).importOne,
}

// send calls a method of the public API.
func send[Request, Reply any](d *deployment, m *machine, what string, method func(*admin.Service, context.Context, Request) (Reply, error), request Request) error {
	return d.call(m, what, func(ctx context.Context, p *puller) error {
		_, err := method(p.admin, ctx, request)
		return err
	})
}

// anySubscription returns one and a puller that has it, or nils.
func (d *deployment) anySubscription() (*machine, *catalog.Subscription) {
	names := d.random.Perm(len(d.names))
	for _, i := range d.random.Perm(len(d.machines)) {
		for _, j := range names {
			if m := d.machines[i]; m.answers() {
				if sub, err := m.catalog.Refresh(d.ctx, d.names[j]); err == nil {
					return m, sub
				}
			}
		}
	}
	return nil, nil
}

func (d *deployment) create() {
	ranges := d.someKeys()
	spec := &fairfeedv1.SubscriptionSpec{Name: pick(d.history, d.names), Ranges: ranges.Proto(), Parts: 1 + d.random.Uint32N(clusterParts), Start: pick(d.history, d.starts)}
	if len(d.places) > 0 {
		spec.Sink = pick(d.history, d.places)
	} else {
		spec.Copy = fairfeedv1.SubscriptionSpec_OWN
	}
	if m := d.anyPuller(); m != nil {
		claim := d.oneIn(2)
		defer d.watchOthers(m, claim)()
		what := fmt.Sprintf("create %s %v, %d parts, %s %s; claim: %t", spec.Name, ranges, spec.Parts, spec.Start, spec.Sink, claim)
		_ = send(d, m, what, (*admin.Service).CreateSubscription, &fairfeedv1.CreateSubscriptionRequest{Spec: spec, Claim: claim})
	}
}

// watchOthers comes before a request to m, and check after it. Unless that claims, the other cluster must lose nothing that it runs.
func (d *deployment) watchOthers(m *machine, claims bool) (check func()) {
	other := d.anyPuller()
	if claims || d.interrupts || d.pdIsUnmended || other.cluster == m.cluster || cmp.Or(m.keepUp(), other.keepUp()) != nil {
		return func() {}
	}
	running := slices.DeleteFunc(other.catalog.All(), func(sub *catalog.Subscription) bool {
		reason, _ := other.catalog.Owner.Withheld(sub)
		return reason != ""
	})
	return func() {
		_, _ = m.keepUp(), other.keepUp()
		for _, sub := range running {
			if reason, held := other.catalog.Owner.Withheld(other.catalog.Cached(sub.Name)); held {
				d.fail("with no claim, %s is now held at %s: %s", sub.Name, other.name, reason)
			}
		}
	}
}

func (d *deployment) delete() {
	if m, sub := d.anySubscription(); m != nil {
		_ = d.deleteAt(m, sub.Name)
	}
}

func (d *deployment) deleteAt(m *machine, name string) error {
	return send(d, m, "delete "+name, (*admin.Service).DeleteSubscription, &fairfeedv1.DeleteSubscriptionRequest{Name: name})
}

func (d *deployment) change() {
	set, request := d.someKeys(), &fairfeedv1.ChangeSubscriptionRequest{Snapshot: true}
	kind := d.random.IntN(4)
	m, sub := d.anySubscription()
	if m == nil {
		return
	}
	switch request.Name = sub.Name; kind {
	case 0:
		request.Add = &fairfeedv1.Keys{Ranges: set.Proto()}
	case 1:
		request.Remove = &fairfeedv1.Keys{Ranges: set.Proto()}
	case 2:
		request.Rescan = &fairfeedv1.Keys{Ranges: set.Intersect(sub.Ranges).Proto()}
	default:
		request.Parts = uint32(len(sub.Parts))%clusterParts + 1
	}
	_ = send(d, m, fmt.Sprint("change ", request), (*admin.Service).ChangeSubscription, request)
}

// seek asks for a snapshot, or replays some changes.
func (d *deployment) seek() {
	ts, snapshot := d.store[len(d.store)-1-d.random.IntN(keyCount/2)].ts, d.oneIn(2)
	if m, sub := d.anySubscription(); m != nil {
		if !snapshot {
			ts = min(ts, m.catalog.Progress(sub).Slowest().TS)
		}
		_ = d.seekTo(m, sub.Name, ts, snapshot)
	}
}

func (d *deployment) seekTo(m *machine, name string, ts uint64, snapshot bool) error {
	return send(d, m, fmt.Sprintf("seek %s to %s; snapshot: %t", name, d.time(ts), snapshot),
		(*admin.Service).SeekSubscription, &fairfeedv1.SeekSubscriptionRequest{Name: name, Ts: ts, Snapshot: snapshot})
}

func (d *deployment) update(m *machine, request *fairfeedv1.UpdateSubscriptionRequest) error {
	return send(d, m, fmt.Sprint("update ", request), (*admin.Service).UpdateSubscription, request)
}

func (d *deployment) pause() {
	if m, sub := d.anySubscription(); m != nil {
		_ = d.update(m, &fairfeedv1.UpdateSubscriptionRequest{Name: sub.Name, Paused: new(true)})
	}
}

func (d *deployment) resume() {
	if m, sub := d.anySubscription(); m != nil {
		_ = d.update(m, &fairfeedv1.UpdateSubscriptionRequest{Name: sub.Name, Paused: new(false)})
	}
}

func (d *deployment) claim(m *machine, names ...string) error {
	return send(d, m, fmt.Sprint("claim ", names), (*admin.Service).ClaimSubscriptions, &fairfeedv1.ClaimSubscriptionsRequest{Names: names})
}

func (d *deployment) claimAll() {
	if m := d.anyPuller(); m != nil {
		_ = d.claim(m)
	}
}

func (d *deployment) moveSink() {
	if m, sub := d.anySubscription(); m != nil && len(d.places) > 0 && !takesOnlyChanges(sub) {
		_ = d.update(m, &fairfeedv1.UpdateSubscriptionRequest{Name: sub.Name, Sink: new(pick(d.history, d.places))})
	}
}

func (d *deployment) export() {
	m, _ := d.anySubscription()
	if m == nil {
		return
	}
	if export, err := m.admin.ExportSubscriptions(d.ctx, &fairfeedv1.ExportSubscriptionsRequest{After: new("")}); err == nil {
		d.logf("%s: export %d", m.name, len(d.exports))
		d.exports = append(d.exports, export)
	}
}

func (d *deployment) importOne() {
	m := d.anyPuller()
	if m == nil || len(d.exports) == 0 {
		return
	}
	number := len(d.exports) - 1
	if d.oneIn(3) {
		number = d.random.IntN(len(d.exports))
	}
	export := proto.CloneOf(d.exports[number])
	export.Claim = d.oneIn(2)
	defer d.watchOthers(m, export.Claim)()
	_ = send(d, m, fmt.Sprintf("import export %d; claim: %t", number, export.Claim), (*admin.Service).ImportSubscriptions, export)
}

// detour exports a whole subscription, takes its copy back in one of three ways, and imports it before anything mends that.
// Chance alone would seldom do all this in a row.
func (d *deployment) detour() {
	defer d.withoutInterrupts()()
	m, sub := d.anySubscription()
	if m == nil || d.catchUp(m, sub.Name) != nil {
		return
	}
	export, err := m.catalog.ExportPage(d.ctx, nil)
	if err != nil {
		return
	}
	d.logf("%s: export", m.name)
	meddler := sub.Name
	switch {
	case d.oneIn(3):
		_ = d.seekTo(m, sub.Name, sub.StartTS, false)
	case len(d.places) == 0:
		d.restoreCopy()
	default:
		spec := sub.Options()
		meddler = d.names[1-slices.Index(d.names, sub.Name)]
		spec.Name, spec.Ranges, spec.Start = meddler, sub.Ranges.Proto(), fairfeedv1.SubscriptionSpec_ROLLING
		_, _ = d.deleteAt(m, sub.Name), d.deleteAt(m, meddler)
		_ = send(d, m, "create "+meddler+" in its place", (*admin.Service).CreateSubscription, &fairfeedv1.CreateSubscriptionRequest{Spec: spec})
	}
	for part := range sub.Parts {
		if r := d.reader(m, meddler, part); d.connect(r, m) == nil && d.read(r, d.stride(r.stream, true), nil) == nil {
			_ = d.save(r, true)
		}
	}
	_ = d.deleteAt(m, meddler)
	_ = send(d, m, "import that export", (*admin.Service).ImportSubscriptions, export)
}
