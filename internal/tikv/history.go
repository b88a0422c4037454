package tikv

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// maxInterruptions is how many catch-ups of a fragile shard writes may end before its versions are read as they are stored.
const maxInterruptions = 3

// MaxHistoryMessageBytes is the most that a read of history holds of one message, but for its last row.
const MaxHistoryMessageBytes = keptRowBytes

// ErrMessageTooLarge ends a read of history without the node's word that it has stopped. It may also follow the last visit that was wanted.
var ErrMessageTooLarge = errors.New("a message is larger than the memory set aside for it")

// historyBatches keeps work space between reads, each of which is only a message or two.
var historyBatches = sync.Pool{New: func() any { return new(Batch) }}

// HistoryRequest asks for the changes committed in Span above From and at or
// below To. The store must already have resolved the span up to To.
type HistoryRequest struct {
	Route    Route
	Span     keys.Range
	From, To uint64
	// Long gives the read a connection of its own. A key's history is of no use until it is
	// whole, and in the window that a node's reads share it could outlast every calm spell.
	Long bool
	// Anchored first registers one key of the shard, for as long as the read lasts. It is for a read that may stop early, unless the
	// shard is registered anyway: a node ends all of a shard's registrations, for every client, if the first is withdrawn during its catch-up.
	Anchored bool
	// Heard is called for each message, as a sign of life.
	Heard func()
	// Messages, if set, bounds what a read that is not Long receives.
	Messages *MessageLimit
	// Parallel may be nil.
	Parallel *Parallel

	// pageEnded, if set, is given the last key of each full page of stored versions.
	pageEnded func(key []byte)
}

// MessageLimit refuses a message of over MaxBytes before it is read, unless that is MaxHistoryMessageBytes.
type MessageLimit struct {
	MaxBytes int
	// LargestBytes is raised by each message, also by one that is refused.
	LargestBytes int
}

func (l *MessageLimit) note(bytes int) { l.LargestBytes = max(l.LargestBytes, bytes) }

// historyRead is one call of History.
type historyRead struct {
	HistoryRequest
	stream *feedStream
	visit  func(*Row) bool
	// sweep follows each message, with its size.
	sweep func(bytes int)
	// group is new for each registration, so that one's last rows cannot pass for the next one's.
	group uint64
	// The last of the rows that were visited.
	visited int
	lastKey []byte
	lastTS  uint64
	// unconfirmed is what kept the node from confirming the read's withdrawal.
	unconfirmed error
}

// History calls visit with each change, until that returns false. Keys
// ascend, and each key's changes come newest first.
func (s *Store) History(ctx context.Context, request HistoryRequest, visit func(*Row) bool) error {
	limit := cmp.Or(request.Messages, &MessageLimit{MaxBytes: MaxHistoryMessageBytes})
	request.Messages = limit
	read := historyRead{HistoryRequest: request, visit: visit, sweep: func(bytes int) { s.config.Room.Sweep(ctx, bytes) }}
	if !request.Long {
		err := s.readHistory(ctx, &read, func(ctx context.Context, node uint64) (*feedStream, error) {
			return s.openReadStream(ctx, node, limit.MaxBytes)
		})
		refused := overReceiveLimit(cmp.Or(err, read.unconfirmed), limit.MaxBytes)
		limit.note(refused)
		if refused > 0 && limit.MaxBytes < MaxHistoryMessageBytes {
			return ErrMessageTooLarge
		}
		// A write during the read can bring a message of any size. The shared connection refuses it, and one of its own abridges it.
		if status.Code(err) != codes.ResourceExhausted {
			return err
		}
	}
	return s.readHistory(ctx, &read, s.dialStream)
}

// readHistory goes on with read, on a new stream.
func (s *Store) readHistory(ctx context.Context, read *historyRead, open func(context.Context, uint64) (*feedStream, error)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := read.HistoryRequest
	stream, err := open(ctx, request.Route.Node)
	if err != nil {
		return err
	}
	spare := historyBatches.Get().(*Batch)
	stream.batch = *spare
	defer func() {
		go func() { // The caller need not wait for the node to end the stream.
			stream.drain()
			*spare = stream.batch
			historyBatches.Put(spare)
		}()
	}()

	read.stream = stream
	for range maxInterruptions {
		err := read.resume()
		if refusal, ok := errors.AsType[*ShardError](err); !ok || refusal.Reason != ShardNotFound || !request.Route.Fragile() {
			return err
		}
	}
	// The feed gives the same reason when the shard really has gone, and this then says so.
	start := max(request.Span.Start, string(read.lastKey))
	if request.Parallel != nil {
		return s.readVersionsInParallel(ctx, read, start)
	}
	return s.readVersions(ctx, request, start, read.take)
}

// resume registers for the rows that have not been visited yet, and visits them.
func (r *historyRead) resume() error {
	start := max(r.Span.Start, string(r.lastKey))
	if r.Anchored {
		if err := r.catchUp(keys.Range{Start: start, End: keys.Next(start)}, r.To); err != nil {
			return err
		}
	}
	return r.catchUp(keys.Range{Start: start, End: r.Span.End}, r.From)
}

func (r *historyRead) catchUp(span keys.Range, from uint64) error {
	r.group++
	request := Request{Group: r.group, Route: r.Route, Checkpoint: from}
	request.Route.Range = span
	if err := r.stream.Send(request); err != nil {
		return fmt.Errorf("registering shard %d: %w", r.Route.Shard, err)
	}
	for {
		batch, err := r.receive()
		if err != nil {
			return err
		}
		for _, event := range batch.Events {
			if event.Group != r.group {
				continue
			}
			r.Heard()
			if event.Err != nil {
				return event.Err
			}
			for i := range event.Rows {
				if row := &event.Rows[i]; row.Kind == Initialized {
					return nil
				} else if !r.take(row) {
					r.unconfirmed = r.withdraw(request, batch)
					return nil
				}
			}
		}
	}
}

func (r *historyRead) receive() (*Batch, error) {
	batch, err := r.stream.Recv()
	if err == nil {
		r.Messages.note(batch.bytes)
		r.sweep(batch.bytes)
	}
	return batch, err
}

// take reports whether to go on. Live rows are above To, which is resolved, so only the scan's pass.
func (r *historyRead) take(row *Row) bool {
	if row.Kind != Committed || row.CommitTS <= r.From || row.CommitTS > r.To {
		return true
	}
	if r.visited > 0 && row.CommitTS >= r.lastTS && bytes.Equal(row.Key, r.lastKey) {
		return true
	}
	r.visited, r.lastKey, r.lastTS = r.visited+1, append(r.lastKey[:0], row.Key...), row.CommitTS
	return r.visit(row)
}

func (s *Store) openReadStream(ctx context.Context, node uint64, maxBytes int) (*feedStream, error) {
	conn, err := s.readConn(ctx, node)
	if err != nil {
		return nil, err
	}
	return s.newFeedStream(ctx, node, func(life context.Context) (messages, error) {
		life = metadata.NewOutgoingContext(life, metadata.New(feedFeatures))
		stream, err := cdcpb.NewChangeDataClient(conn).EventFeedV2(life,
			grpc.ForceCodecV2(feedCodec{}), grpc.MaxCallRecvMsgSize(maxBytes))
		return grpcMessages{stream}, err
	})
}

// withdraw ends a history read's registration and waits until the node has, which
// frees its scan slot. After a mere cancellation the next task could overlap it.
// The latest batch may say that it has ended already, and then the node will not answer.
func (r *historyRead) withdraw(registration Request, batch *Batch) error {
	ended := func(e Event) bool { return e.Group == registration.Group && e.Err != nil }
	registration.Deregister = true
	err := r.stream.Send(registration)
	for err == nil && !slices.ContainsFunc(batch.Events, ended) {
		batch, err = r.receive()
	}
	return err
}

// maxGuessedBytes bounds the guess at the size of a compressed message.
const maxGuessedBytes = 32 << 20

// overReceiveLimit returns the size of a reply that this client refused, or 0. A node gives the same code for other reasons.
func overReceiveLimit(err error, limit int) (bytes int) {
	refusal := status.Convert(err)
	if refusal.Code() != codes.ResourceExhausted {
		return 0
	}
	if strings.HasPrefix(refusal.Message(), "grpc: received message after decompression larger than max") {
		return max(limit+1, min(2*limit, maxGuessedBytes))
	}
	_, _ = fmt.Sscanf(refusal.Message(), "grpc: received message larger than max (%d", &bytes) // leaves 0 for any other
	return bytes
}
