package consumers

import (
	"context"
	"maps"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/record"
)

// batchFeed reads the Go client's batches, and records each as its rows and a checkpoint.
type batchFeed struct {
	*clientFeed
	batches *client.Batches
	store   func(*client.Batch)
	// opened is the event that batches hide, as the consumer expects it. It is recorded with the first batch.
	opened []event
	queue  []event
	// lastTS is that of the last batch. A schema change comes just above it.
	lastTS uint64
}

// partInEpoch is what a batch's position is stored under.
type partInEpoch struct {
	part  int
	epoch uint64
}

// divideBatches crashes a consumer, or has the keys change parts with no scan. What the former parts have stored must not come again.
func (s *subscription) divideBatches(ctx, faults context.Context) error {
	if s.random.IntN(3) > 0 || s.byName || s.current().Retried || s.fleet.HoldsLapse {
		return s.crashAny(ctx, faults)
	}
	request := s.drawChangeOfParts(len(s.current().Parts))
	request.ChangesOnly = true
	s.fleet.count("batches changed parts", true)
	return s.changeParts(ctx, request)
}

func (s *subscription) storedPositions(context.Context) ([][]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.positions)), nil
}

func (c *consumer) storePosition(batch *client.Batch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.habit != peeker {
		c.positions[partInEpoch{c.part, batch.Epoch}] = batch.Position
	}
}

func (c *consumer) openBatches(ctx context.Context, r *fairfeedv1.SubscribeRequest, opened record.Event) (feed, error) {
	f, err := openClient(ctx, c.fleet.client.Load(), r, c.random.IntN(2) == 0, false, c.byName)
	if err != nil {
		return nil, err
	}
	// The lower limit sends most changes through the disk. AllowRepeats is for a former part that stored nothing.
	batches := f.stream.Batches(client.BatchOptions{MemoryBytes: chance.Pick[int64](c.random, 0, 16<<10), Positions: c.storedPositions, AllowRepeats: true})
	return &batchFeed{clientFeed: f, batches: batches, store: c.storePosition, opened: []event{{Event: opened}}, lastTS: opened.TS}, nil
}

func (f *batchFeed) next() (event, error) {
	if len(f.queue) == 0 {
		if err := f.fill(); err != nil {
			return event{}, err
		}
	}
	e := f.queue[0]
	f.queue = f.queue[1:]
	return e, nil
}

func (f *batchFeed) fill() error {
	asked := record.Now()
	if err := f.ctx.Err(); err != nil {
		return err
	}
	batch, err := f.batches.Next(f.ctx)
	if err != nil {
		return err
	}
	rows, err := f.rowsOf(batch)
	if err != nil {
		return err
	}
	f.store(batch)
	rows.Asked, f.queue, f.opened = asked, f.opened, nil
	if batch.Tables != nil {
		f.queue = append(f.queue, event{Event: record.Event{Kind: record.Tables, Asked: asked, Tables: each(batch.Tables, definitionOf)}})
	}
	if batch.Reassigned != nil {
		f.queue = append(f.queue, event{Event: record.Event{Kind: record.Reassigned, Asked: asked, Keys: shareOf(batch.Reassigned.Proto())}})
	}
	for _, keys := range batch.Clear {
		f.queue = append(f.queue, event{Event: record.Event{Kind: record.Clear, Asked: asked, TS: batch.ClearTS, Keys: shareOf(keys.Proto()), IDs: batch.ClearedIDs}})
	}
	if len(batch.TableChanges) > 0 {
		f.queue = append(f.queue, event{Event: record.Event{Kind: record.SchemaChange, Asked: asked, TS: f.lastTS + 1, TableChanges: each(batch.TableChanges, tableChangeOf)}})
	}
	if f.lastTS = batch.TS; len(rows.Rows)+len(rows.TypedRows) > 0 {
		f.queue = append(f.queue, event{Event: rows})
	}
	f.queue = append(f.queue, event{Event: record.Event{Kind: record.Checkpoint, TS: batch.TS, Watermark: batch.Watermark}, position: batch.Position})
	for i := range f.queue {
		f.queue[i].Epoch = batch.Epoch
	}
	return nil
}

func (f *batchFeed) rowsOf(batch *client.Batch) (rows record.Event, err error) {
	if rows.Kind = record.Rows; f.typed {
		rows.TypedRows, err = clientTypedRows(batch.Rows())
		return rows, err
	}
	for c, err := range batch.Changes() {
		if err != nil {
			return rows, err
		}
		rows.Rows = append(rows.Rows, clientRow(c))
	}
	return rows, nil
}

func (f *batchFeed) close() { f.batches.Close() }
