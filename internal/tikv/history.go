package tikv

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// historyGroup may be any: a history read has a stream to itself.
const historyGroup = 1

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
	// Heard is called for each message, as a sign of life.
	Heard func()
}

// History calls visit with each change, until that returns false. Keys
// ascend, and each key's changes come newest first.
func (s *Store) History(ctx context.Context, request HistoryRequest, visit func(*Row) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	route, from, to := request.Route, request.From, request.To
	open := s.openReadStream
	if request.Long {
		open = s.OpenStream
	}
	stream, err := open(ctx, route.Node)
	if err != nil {
		return err
	}
	spare := historyBatches.Get().(*Batch)
	stream.batch = *spare
	defer func() { *spare = stream.batch; historyBatches.Put(spare) }()
	route.Range = request.Span
	if err := stream.Send(Request{Group: historyGroup, Route: route, Checkpoint: from}); err != nil {
		return fmt.Errorf("registering shard %d: %w", route.Shard, err)
	}
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		request.Heard()
		for _, event := range batch.Events {
			if event.Err != nil {
				return event.Err
			}
			for i := range event.Rows {
				row := &event.Rows[i]
				if row.Kind == Prewrite && row.StartTS <= to && Unfed.Contains(string(row.Key)) {
					// Such a lock does not hold the resolved timestamp, and may yet commit below it.
					return &OpenTransactionError{StartTS: row.StartTS}
				}
				if row.Kind == Initialized {
					return nil
				}
				// Live rows are above to, which is resolved, so only the scan's pass.
				if row.Kind == Committed && from < row.CommitTS && row.CommitTS <= to && !visit(row) {
					stream.withdraw(route)
					return nil
				}
			}
		}
	}
}

func (s *Store) openReadStream(ctx context.Context, node uint64) (*Stream, error) {
	conn, err := s.readConn(ctx, node)
	if err != nil {
		return nil, err
	}
	return s.openStream(ctx, conn)
}

// withdraw ends a history read's registration and waits until the node has, which
// frees its scan slot. After a mere cancellation the next task could overlap it.
func (s *Stream) withdraw(route Route) {
	err := s.Send(Request{Group: historyGroup, Route: route, Deregister: true})
	for err == nil {
		var batch *Batch
		if batch, err = s.Recv(); err == nil && slices.ContainsFunc(batch.Events, func(e Event) bool { return e.Err != nil }) {
			return
		}
	}
}
