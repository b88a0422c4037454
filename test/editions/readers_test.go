package editions

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

const clusterParts = 2

var errPaused = errors.New("it is paused")

// reader is one cluster's consumer of a part, or its sink. It knows nothing of the other cluster's, which writes to the same copy.
type reader struct {
	cluster *etcdServer
	name    string
	part    uint32

	// stream is nil while it is down.
	stream *stream
	via    *machine
}

func (r *reader) String() string { return fmt.Sprintf("%s/%d at %s", r.name, r.part, r.via.name) }

func (d *deployment) reader(m *machine, name string, part int) *reader {
	return d.readers[slices.IndexFunc(d.readers, func(r *reader) bool { return r.cluster == m.cluster && r.name == name && int(r.part) == part })]
}

func (d *deployment) replicaOf(sub *catalog.Subscription) *replica {
	return d.replicas[copyAt(cmp.Or(sub.Options().Sink, sub.Name))]
}

// identityOf returns what a sink can tell of its destination, and copyAt which that really is.
func identityOf(uri string) string { return strings.Split(uri, "?")[0] }
func copyAt(uri string) string     { return strings.Replace(identityOf(uri), "alias-of-", "", 1) }

func (d *deployment) readerStep() {
	choice, part := d.random.IntN(10), d.random.IntN(clusterParts)
	// A stream may outlast all that its cluster knows of it.
	if r := pick(d.history, d.readers); r.stream != nil && r.via.answers() && choice < 3 {
		_ = d.read(r, d.stride(r.stream, false), d.someKeys())
		return
	}
	m, sub := d.anySubscription()
	if m == nil {
		return
	}
	switch r := d.reader(m, sub.Name, part%len(sub.Parts)); {
	case choice == 0:
		_ = d.catchUp(m, sub.Name)
	case r.stream == nil || r.via.frozen || choice == 1:
		_ = d.connect(r, m)
	case choice < 7:
		_ = d.read(r, d.stride(r.stream, false), d.someKeys())
	default:
		_ = d.save(r, choice < 9)
	}
}

// catchUp takes every part to a watermark at the present, or says what is in the way.
func (d *deployment) catchUp(m *machine, name string) error {
	sub, err := m.catalog.Refresh(d.ctx, name)
	for part := 0; err == nil && part < len(sub.Parts); part++ {
		r, now := d.reader(m, name, part), d.tick()
		err = d.connect(r, m)
		for tries := 0; err == nil && r.stream.watermark < now; tries++ {
			if tries == 10 {
				return errors.New("it reaches no watermark")
			}
			err = d.read(r, d.tick(), everything)
		}
		if err == nil {
			err = d.save(r, true)
		}
	}
	return err
}

// connect takes the part over, as a process that has just started.
func (d *deployment) connect(r *reader, m *machine) (err error) {
	if m.puller == nil {
		return errors.New("its puller is down")
	}
	r.stream, r.via = nil, m
	if len(d.places) > 0 {
		err = d.connectSink(r)
	} else {
		err = d.connectConsumer(r)
	}
	if err != nil {
		d.logf("%s is refused: %v", r, err)
		d.awaitRollCall(err)
	}
	return err
}

func (d *deployment) connectConsumer(r *reader) error {
	copied, request := d.replicas[r.name], new(fairfeedv1.SubscribeRequest)
	own := &copied.parts[r.part]
	if own.restored {
		return d.connectRestored(r, own)
	}
	if copied.keepsPositions {
		request.Position = own.position
	}
	err := d.open(r, request, keys.Share{})
	if code := status.Code(err); request.Position != nil && (code == codes.Aborted || code == codes.NotFound) { // after a seek, an import or a delete
		return d.open(r, new(fairfeedv1.SubscribeRequest), keys.Share{})
	}
	return err
}

// connectRestored follows the manual: the backup's position, or failing that a seek with a snapshot.
func (d *deployment) connectRestored(r *reader, own *partCopy) error {
	m := r.via
	sub, err := m.catalog.Refresh(d.ctx, r.name)
	if err != nil {
		return err
	}
	if issued, _, _ := position.Decode(own.position); issued.Division == sub.Division {
		err := d.open(r, &fairfeedv1.SubscribeRequest{Position: own.position}, keys.Share{})
		if code := status.Code(err); code != codes.Aborted && code != codes.NotFound {
			return err
		}
	}
	defer d.withoutInterrupts()()
	if err := d.seekTo(m, r.name, d.tick(), true); err != nil {
		return err
	}
	own.restored = false
	return d.open(r, new(fairfeedv1.SubscribeRequest), keys.Share{})
}

func (d *deployment) connectSink(r *reader) error {
	c := r.via.catalog
	runs := func(sub *catalog.Subscription) error {
		switch {
		case sub.Paused:
			return errPaused
		case sub.Failure != "":
			return errors.New(sub.Failure)
		}
		return nil
	}
	sub, err := c.TakeOverSink(d.ctx, r.name, r.part, runs)
	if err != nil {
		return err
	}
	session := sub.Parts[r.part].Session
	if uri, _ := sub.Sink(); sub.SinkIdentity() == nil {
		if _, err = c.SinkState.BindSink(d.ctx, r.name, &fairfeedv1.SinkIdentity{Place: identityOf(uri)}, runs); err != nil {
			return err
		}
	}
	return d.open(r, &fairfeedv1.SubscribeRequest{Session: session}, c.SinkState.Strays(c.Cached(r.name), int(r.part)))
}

func (d *deployment) open(r *reader, request *fairfeedv1.SubscribeRequest, strays keys.Share) error {
	request.Name, request.Part, r.stream = r.name, r.part, nil
	plan, err := r.via.opener.Open(d.ctx, request)
	if err != nil {
		return err
	}
	s := newStream(plan, r.via.catalog.Cached(r.name), request.LastWatermark)
	if _, err := r.via.leases(s); err != nil {
		return err
	}
	r.stream = s
	d.logf("%s opens in epoch %s at %s, follows %v and owes %v; with a position: %t",
		r, d.time(plan.Reader.Epoch), d.time(s.at.TS), s.part().Ranges, s.at.Unscanned, request.Position != nil)
	d.handOver(r)
	d.clear(r, delivery{version: version{epoch: plan.Reader.Epoch}, cleared: &strays, onlyOwn: true, isNotice: strings.HasPrefix(s.sub.Options().Sink, "http")})
	for _, event := range plan.Preface {
		if kept := event.GetReassigned(); kept != nil {
			share := keys.ShareFromProto(kept)
			d.logf("%s keeps only %v", r, share)
			d.replicaOf(s.sub).parts[r.part].deleteIf(func(k key) bool { return !share.Contains([]byte(k.String())) })
			continue
		}
		d.clear(r, delivery{version: clearVersion(plan, event.GetClear()), cleared: new(keys.ShareFromProto(event.GetClear()))})
	}
	return nil
}

func (d *deployment) clear(r *reader, one delivery) {
	if len(one.cleared.Bounds()) > 0 {
		d.logf("%s clears %v; only its own: %t", r, *one.cleared, one.onlyOwn)
		d.deliver(r, one)
	}
}

func (d *deployment) deliver(r *reader, one delivery) {
	one.from = sourceOf(r.stream.plan.Reader, r.stream.sub)
	d.replicaOf(r.stream.sub).apply(r.part, one)
}

// sourceOf returns what tells a sink's own rows: in a topic its id, and at a webhook its name.
func sourceOf(reader *pullerv1.Reader, sub *catalog.Subscription) source {
	if strings.HasPrefix(sub.Options().Sink, "kafka") {
		return source{reader.SubscriptionId, fmt.Sprint(reader.SubscriptionId)}
	}
	return source{reader.SubscriptionId, reader.Name}
}

func (d *deployment) read(r *reader, ts uint64, page keys.Set) error {
	s := r.stream
	sub, err := r.via.leases(s)
	switch {
	case err != nil:
		d.logf("%s ends: %v", r, err)
		r.stream = nil
		return err
	case sub.Paused:
		return errPaused
	case sub.Edition != s.plan.Reader.Edition:
		return d.reopen(r)
	}
	for _, one := range s.advance(d.store, ts, page) {
		d.deliver(r, one)
	}
	d.logf("%s reads up to %s and owes %v", r, d.time(s.at.TS), s.at.Unscanned)
	s.checkpoint = must(position.Encode(s.plan.Reader, s.at))
	if s.atWatermark() {
		s.watermark = s.at.TS
		d.checkWatermark(r)
	}
	if s.mustReopen() {
		return d.reopen(r)
	}
	return nil
}

func (d *deployment) reopen(r *reader) error {
	s := r.stream
	return d.open(r, &fairfeedv1.SubscribeRequest{Session: s.plan.Reader.Session, Position: s.checkpoint, LastWatermark: s.watermark}, keys.Share{})
}

// save stores the position with the copy, and perhaps acknowledges it. The acknowledgement needs no lease.
func (d *deployment) save(r *reader, acknowledge bool) error {
	s := r.stream
	if s.hasNoCheckpoint() {
		return nil
	}
	own := &d.replicaOf(s.sub).parts[r.part]
	if _, err := r.via.leases(s); err == nil {
		own.position = s.checkpoint
		if d.oneIn(3) {
			own.backup = new(own.clone())
		}
	}
	if !acknowledge {
		return nil
	}
	err := d.call(r.via, fmt.Sprint("acknowledge ", r), func(ctx context.Context, p *puller) error { return p.catalog.Ack(ctx, r.name, s.checkpoint) })
	own.restored = own.restored && (err != nil || r.stream != s)
	return err
}

// restoreCopy takes a consumer's own copy back to its backup. Only a snapshot can make up for a position that is then refused.
func (d *deployment) restoreCopy() {
	part := d.random.Uint32N(clusterParts)
	own := &d.replicas[d.names[0]].parts[part]
	if own.backup == nil || slices.Contains(d.starts, fairfeedv1.SubscriptionSpec_NOW) {
		return
	}
	d.logf("the copy of part %d is restored from its backup", part)
	*own = own.backup.clone()
	own.restored = true
	for _, r := range d.readers {
		if r.part == part {
			r.stream = nil
		}
	}
}
