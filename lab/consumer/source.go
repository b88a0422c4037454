package consumer

import (
	"context"
	"iter"

	"google.golang.org/grpc"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
)

// target says what to read, and from where.
type target struct {
	// Pullers are tried in this order.
	Pullers, Far []string
	Zone         string
	Name         string
	Part         uint32
	Gateway      bool
	OrderByTable bool
	// Position and Watermark are the last that the consumer saved.
	Position  []byte
	Watermark uint64
}

// event is a client.Event whose changes may come from any source.
type event struct {
	client.Event
	changes iter.Seq[client.Change]
	// keys are those of a Clear or a Reassigned.
	keys *fairfeedv1.PartKeys
}

// source is a way to read a subscription. It reconnects by itself until the
// context that opened it ends.
type source interface {
	// next blocks for an event. Any error is final.
	next() (event, error)
	// ack may be called during next, and does not wait for the acknowledgement.
	ack(position []byte)
	close()
}

// open returns a source that counts the bytes on its sockets.
func open(ctx context.Context, t target, counts *traffic) (source, error) {
	if t.Gateway {
		return openGateway(ctx, t, metered(counts, t.Far))
	}
	return openDirect(ctx, t, metered(counts, t.Far))
}

// direct reads through the Go client.
type direct struct {
	ctx    context.Context
	client *client.Client
	stream *client.Stream
	// typed is whether the stream has listed tables.
	typed bool
}

func openDirect(ctx context.Context, t target, transport grpc.DialOption) (source, error) {
	c, err := client.New(client.Config{Addrs: t.Pullers, Zone: t.Zone, DialOptions: []grpc.DialOption{transport}})
	if err != nil {
		return nil, err
	}
	stream, err := c.Subscribe(ctx, t.Name, client.Options{Part: t.Part, Position: t.Position, LastWatermark: t.Watermark, OrderByTable: t.OrderByTable})
	if err != nil {
		_ = c.Close()
		return nil, err
	}
	return &direct{ctx: ctx, client: c, stream: stream}, nil
}

func (d *direct) next() (event, error) {
	e, err := d.stream.Next(d.ctx)
	next := event{Event: e, changes: e.Changes()}
	if d.typed = d.typed || e.Kind == client.Tables; d.typed {
		next.changes = decodedRows(e.Rows())
	}
	if e.Keys != nil {
		next.keys = e.Keys.Proto()
	}
	return next, err
}

func (d *direct) ack(position []byte) { d.stream.Ack(position) }

func (d *direct) close() {
	d.stream.Close()
	_ = d.client.Close()
}

func eventOf(response plainResponse) (e event) {
	if response.changes != nil {
		return event{Event: client.Event{Kind: client.Rows}, changes: response.changes}
	}
	switch r := response.Event.(type) {
	case *fairfeedv1.SubscribeResponse_Opened:
		e.Kind, e.TS, e.Edition = client.Opened, r.Opened.GetResumeTs(), r.Opened.GetEdition()
	case *fairfeedv1.SubscribeResponse_Clear:
		e.Kind, e.keys = client.Clear, r.Clear
	case *fairfeedv1.SubscribeResponse_Reassigned:
		e.Kind, e.keys = client.Reassigned, r.Reassigned
	case *fairfeedv1.SubscribeResponse_Tables:
		e.Kind, e.Tables = client.Tables, r.Tables.GetTables()
	case *fairfeedv1.SubscribeResponse_SchemaChange:
		e.Kind, e.TS, e.TableChanges = client.SchemaChange, r.SchemaChange.GetTs(), r.SchemaChange.GetTables()
	case *fairfeedv1.SubscribeResponse_Checkpoint:
		e.Kind, e.Position, e.TS, e.Watermark = client.Checkpoint, r.Checkpoint.GetPosition(), r.Checkpoint.GetResumeTs(), r.Checkpoint.GetWatermark()
	case *fairfeedv1.SubscribeResponse_SnapshotFinished:
		e.Kind = client.SnapshotFinished
	case *fairfeedv1.SubscribeResponse_Rewind:
		e.Kind, e.Ranges, e.TS = client.Rewind, r.Rewind.GetRanges(), r.Rewind.GetTs()
	default:
		e.Kind, e.WaitingFor = client.Heartbeat, response.GetHeartbeat().GetWaitingFor()
	}
	return e
}
