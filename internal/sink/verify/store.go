package verify

import (
	"context"
	"errors"
	"sync"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// streamBytes, twice, and suspectBytes leave the copy a third of the memory that a sink's part has.
const streamBytes = 4 << 20

// storeScan reads each part's rows as of its watermark. It peeks at a position that owes them all, so to the pullers it is one more snapshot.
type storeScan struct {
	*comparison
	ctx context.Context
	// tables has each part's, or nil for keys. listed is done once the last part's are there.
	tables    []*row.Tables
	listed    sync.WaitGroup
	allListed func()
}

func newStoreScan(ctx context.Context, c *comparison) *storeScan {
	s := &storeScan{comparison: c, ctx: ctx, tables: make([]*row.Tables, len(c.watermarks))}
	s.listed.Add(1)
	s.allListed = sync.OnceFunc(s.listed.Done)
	return s
}

func (s *storeScan) tableOf(key []byte) *fairfeedv1.Table {
	s.listed.Wait()
	for part, tables := range s.tables {
		if tables != nil && (len(s.tables) == 1 || s.Territories[part].Contains(key)) {
			return tables.Table(physicalID(key))
		}
	}
	return nil
}

func physicalID(key []byte) int64 {
	id, _, _ := row.SplitKey(key)
	return id
}

func (s *storeScan) run(visit func(*destination.Entry)) error {
	for part := range s.watermarks {
		listed := func() {}
		if part == len(s.watermarks)-1 {
			listed = s.allListed
		}
		if err := s.readPart(part, listed, visit); err != nil {
			return errors.New(status.Convert(err).Message()) // Its code is not the comparison's.
		}
	}
	return nil
}

// peek reads a part from a position. Batches have each row once, also if the stream must reconnect.
func (c *comparison) peek(ctx context.Context, part int, from position.Position) (_ *client.Batches, closeAll func(), _ error) {
	reader := proto.CloneOf(c.Reader)
	reader.Part, reader.Exact = uint32(part), len(from.Unscanned) > 0 // An exact stream may leave changes out.
	start, err := position.Encode(reader, from)
	if err != nil {
		return nil, nil, err
	}
	stream, err := c.API.Subscribe(ctx, reader.Name, client.Options{Part: reader.Part, Peek: true, Position: start, MemoryBytes: streamBytes, Disk: c.Disk})
	if err != nil {
		return nil, nil, err
	}
	batches := stream.Batches(client.BatchOptions{MemoryBytes: streamBytes, Disk: c.Disk})
	return batches, func() {
		batches.Close()
		stream.Close()
	}, nil
}

func (s *storeScan) readPart(part int, listed func(), visit func(*destination.Entry)) error {
	batches, closeAll, err := s.peek(s.ctx, part, position.Position{TS: s.watermarks[part], Unscanned: s.keys})
	if err != nil {
		return err
	}
	defer closeAll()
	for first := true; ; first = false {
		batch, err := batches.Next(s.ctx)
		if err != nil {
			return err
		}
		if batch.Epoch != s.Reader.Epoch {
			return ErrChanged
		}
		if first && batch.Tables != nil {
			var tracker row.Tracker
			tracker.List(batch.Tables, false)
			s.tables[part] = tracker.Current()
		}
		listed()
		if err := s.readBatch(part, batch, visit); err != nil {
			return err
		}
		if _, at, err := position.Decode(batch.Position); err != nil || len(at.Unscanned) == 0 || at.TS > s.watermarks[part] {
			return err
		}
	}
}

func (s *storeScan) readBatch(part int, batch *client.Batch, visit func(*destination.Entry)) (err error) {
	var (
		c       client.Change
		decoded row.Row
		buffer  row.Buffer
		entry   destination.Entry
	)
	for c, err = range batch.Changes() {
		if err == nil && (c.CommitTS > s.watermarks[part] || !s.keys.Contains(string(c.Key)) || s.isSkipped(c.Key)) {
			continue
		}
		if buffer.Reset(); err == nil && s.tables[part] != nil {
			err = s.tables[part].Decode(&decoded, &buffer, &c)
		}
		if err != nil {
			return err
		}
		s.bytesRead += uint64(len(c.Key) + len(c.Value))
		entry = s.copy.Expect(&c, decoded.Table, decoded.Values)
		visit(&entry)
	}
	return nil
}
