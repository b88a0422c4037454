package consumers

import (
	"context"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/lab/history/record"
)

// event is what a consumer needs beside the record.
type event struct {
	record.Event
	position []byte
	session  uint64
}

// feed is an open stream, by either API. It ends with the context that opened it.
type feed interface {
	next() (event, error)
	// ack reports whether the position is known to be durable, or never to become so. It need not find out unless asked to wait.
	ack(ctx context.Context, position []byte, wait bool) (confirmed, refused bool)
	close()
}

// clientFeed reads through the Go client.
type clientFeed struct {
	ctx    context.Context
	stream *client.Stream
	// typed says that it follows tables.
	typed bool
	// singly makes an event of each row, which the client is asked for only when the consumer wants it.
	singly   bool
	nextRow  func() (client.Change, bool)
	stopRows func()
	// epoch is that of nextRow.
	epoch uint64
}

func openClient(ctx context.Context, c *client.Client, r *fairfeedv1.SubscribeRequest, gateway, singly, typed bool) (*clientFeed, error) {
	stream, err := c.Subscribe(ctx, r.Name, client.Options{
		Part: r.Part, Position: r.Position, LastWatermark: r.LastWatermark, Peek: r.Peek, Gateway: gateway, OrderByTable: r.OrderByTable,
	})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, stream.Close)
	return &clientFeed{ctx: ctx, stream: stream, singly: singly, typed: typed}, nil
}

var clientKinds = map[client.Kind]record.Kind{
	client.Opened: record.Opened, client.Rows: record.Rows, client.Checkpoint: record.Checkpoint,
	client.SnapshotFinished: record.SnapshotFinished, client.Rewind: record.Rewind, client.Heartbeat: record.Heartbeat,
	client.Clear: record.Clear, client.Reassigned: record.Reassigned, client.Tables: record.Tables, client.SchemaChange: record.SchemaChange,
}

func (f *clientFeed) next() (event, error) {
	if err := f.ctx.Err(); err != nil {
		return event{}, err
	}
	if f.nextRow != nil {
		if c, more := f.nextRow(); more {
			return event{Event: record.Event{Kind: record.Rows, Epoch: f.epoch, Rows: []record.Row{clientRow(c)}}}, nil
		}
	}
	e, err := f.stream.Next(f.ctx)
	if err == nil && f.singly && e.Kind == client.Rows {
		f.nextRow, f.stopRows = iter.Pull(e.Changes())
		f.epoch = e.Epoch
		return f.next()
	}
	got := record.Event{Kind: clientKinds[e.Kind], TS: e.TS, Watermark: e.Watermark, Snapshot: e.Snapshot, Ranges: rangesOf(e.Ranges), WaitingFor: e.WaitingFor}
	got.Edition, got.Epoch = e.Edition, e.Epoch
	got.Tables, got.TableChanges, got.IDs = each(e.Tables, definitionOf), each(e.TableChanges, tableChangeOf), e.ClearedIDs
	if !f.typed {
		got.Rows = rowsOf(e.Changes(), clientRow)
	} else if e.Kind == client.Rows {
		got.TypedRows, err = clientTypedRows(e.Rows())
	}
	if e.Keys != nil {
		got.Keys = shareOf(e.Keys.Proto())
	}
	return event{Event: got, position: e.Position}, err
}

func clientRow(c client.Change) record.Row {
	return rowOf(c.Key, c.CommitTS, c.Op, c.Value, c.PreviousValue)
}

func (f *clientFeed) close() {
	if f.stopRows != nil {
		f.stopRows()
	}
}

// ack knows of no refusal, since the client may have tried before, and got no answer.
func (f *clientFeed) ack(ctx context.Context, position []byte, wait bool) (confirmed, refused bool) {
	f.stream.Ack(position)
	return wait && f.stream.Flush(ctx) == nil, false
}

// plainFeed reads as a consumer in another language would, following docs/consuming.md.
type plainFeed struct {
	name   string
	api    func() consumerAPI
	stream grpc.ServerStreamingClient[fairfeedv1.SubscribeResponse]
	cancel context.CancelFunc
	// patience is the longest wait for an event before the stream is taken for dead.
	patience time.Duration
}

func openPlain(ctx context.Context, pullers []consumerAPI, random *rand.Rand, r *fairfeedv1.SubscribeRequest) (feed, error) {
	// Opening is never given up, or the request could still take over at some later time.
	f := &plainFeed{name: r.Name, patience: math.MaxInt64, api: func() consumerAPI { return pullers[random.IntN(len(pullers))] }}
	ctx, f.cancel = context.WithCancel(ctx)
	var err error
	f.stream, err = f.api().Subscribe(ctx, r, grpc.MaxCallRecvMsgSize(math.MaxInt32))
	return f, err
}

func (f *plainFeed) next() (event, error) {
	watchdog := time.AfterFunc(f.patience, f.cancel)
	response, err := f.stream.Recv()
	if !watchdog.Stop() {
		err = status.Error(codes.Unavailable, "the heartbeats stopped")
	}
	f.patience = 3 * time.Second
	var e event
	switch r := response.GetEvent().(type) {
	case *fairfeedv1.SubscribeResponse_Opened:
		e.Kind, e.TS, e.Snapshot, e.Generation, e.session = record.Opened, r.Opened.ResumeTs, r.Opened.Snapshot, r.Opened.Generation, r.Opened.Session
		e.Edition, e.Epoch = r.Opened.Edition, r.Opened.Epoch
	case *fairfeedv1.SubscribeResponse_Clear:
		e.Kind, e.Keys, e.TS, e.IDs = record.Clear, shareOf(r.Clear), r.Clear.BeforeTs, r.Clear.Ids
	case *fairfeedv1.SubscribeResponse_Tables:
		e.Kind, e.Tables = record.Tables, each(r.Tables.Tables, definitionOf)
	case *fairfeedv1.SubscribeResponse_SchemaChange:
		e.Kind, e.TS, e.TableChanges = record.SchemaChange, r.SchemaChange.Ts, each(r.SchemaChange.Tables, tableChangeOf)
	case *fairfeedv1.SubscribeResponse_Rows:
		e.Kind, e.TypedRows = record.Rows, each(r.Rows.Rows, plainTypedRow)
	case *fairfeedv1.SubscribeResponse_Reassigned:
		e.Kind, e.Keys = record.Reassigned, shareOf(r.Reassigned)
	case *fairfeedv1.SubscribeResponse_Changes:
		e.Kind = record.Rows
		e.Rows = rowsOf(slices.Values(r.Changes.Changes), func(c *fairfeedv1.Change) record.Row {
			return rowOf(c.Key, c.CommitTs, c.Op, c.Value, c.PreviousValue)
		})
	case *fairfeedv1.SubscribeResponse_Checkpoint:
		e.Kind, e.TS, e.Watermark, e.position = record.Checkpoint, r.Checkpoint.ResumeTs, r.Checkpoint.Watermark, r.Checkpoint.Position
	case *fairfeedv1.SubscribeResponse_SnapshotFinished:
		e.Kind, e.TS = record.SnapshotFinished, r.SnapshotFinished.SnapshotTs
	case *fairfeedv1.SubscribeResponse_Rewind:
		e.Kind, e.TS, e.Ranges = record.Rewind, r.Rewind.Ts, rangesOf(r.Rewind.Ranges)
	case *fairfeedv1.SubscribeResponse_Heartbeat:
		e.Kind, e.WaitingFor = record.Heartbeat, r.Heartbeat.WaitingFor
	}
	return e, err
}

func (f *plainFeed) ack(ctx context.Context, position []byte, _ bool) (confirmed, refused bool) {
	_, err := f.api().Ack(ctx, &fairfeedv1.AckRequest{Name: f.name, Position: position})
	return err == nil, status.Code(err) == codes.Aborted
}

func (f *plainFeed) close() { f.cancel() }

func rowsOf[T any](changes iter.Seq[T], convert func(T) record.Row) (rows []record.Row) {
	for c := range changes {
		rows = append(rows, convert(c))
	}
	return rows
}

func rowOf(key []byte, ts uint64, op fairfeedv1.Change_Op, value, previous []byte) record.Row {
	return record.Row{Key: string(key), TS: ts, Op: record.Op(op.String()), Value: record.ValueOf(value), Previous: record.ValueOf(previous)}
}

func shareOf(keys *fairfeedv1.PartKeys) *record.Share {
	return &record.Share{Whole: rangesOf(keys.Ranges), Hashed: rangesOf(keys.HashedRanges), Part: keys.Part, Parts: keys.Parts}
}

func rangesOf(ranges []*fairfeedv1.KeyRange) (out record.Ranges) {
	for _, r := range ranges {
		out = append(out, record.Range{Start: r.Start, End: r.End})
	}
	return out
}
