package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/pipeline/sorter"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

var (
	errSplitReplayed = errors.New("the stream went back over changes that were handed over early, for lack of disk")
	errExpired       = errors.New("client: a batch was read after the next was asked for")
)

// BatchOptions bounds the changes that wait for their watermark.
type BatchOptions struct {
	// MemoryBytes is how much waits in memory. The default is 64 MiB.
	MemoryBytes int64
	// Memory, unless nil, takes the place of MemoryBytes.
	Memory *Memory
	// Disk takes the rest, and Next fails once it is full. The default is 10 GiB in the system's temporary directory.
	Disk *Disk
	// Split keeps a Disk that is full or failing from failing Next, which then hands over all that waits in a batch with no Position.
	// Apply that, but commit nothing until a later batch has one. If Next fails meanwhile, roll back.
	// While the Disk keeps filling, Next may also fail just after such a later batch: commit that, and open a new stream.
	Split bool
	// InCommitOrder has Changes and Rows come in the order of Batch.Transactions.
	InCommitOrder bool

	// After keys have changed parts with no scan, changes come again that their former parts had stored.
	// Next then fails with FAILED_PRECONDITION, unless one of these is set.

	// Positions returns the last position that each part has stored in each epoch, so that those changes can be left out.
	// It is called only after such a change, once the former parts have stopped.
	// Store each position under its part and the batch's Epoch. An epoch's may go once every part is a minute past its end.
	Positions func(context.Context) ([][]byte, error)
	// AllowRepeats lets the changes of a former part come again if Positions has none of its positions. Set it if you write rows as upserts.
	AllowRepeats bool
}

// Memory is a limit on the bytes that wait, which several Batches may share.
type Memory = budget.Bytes

// NewMemory returns a Memory of limitBytes.
func NewMemory(limitBytes int64) *Memory { return budget.New(limitBytes) }

// Disk is a directory with a limit on its size, which several Batches may share.
type Disk = scratch.Disk

// NewDisk returns a Disk of limitBytes in dir. Nothing in it is needed after a restart.
func NewDisk(dir string, limitBytes int64) *Disk { return scratch.Open(dir, limitBytes) }

func diskOrDefault(disk *Disk) *Disk {
	if disk == nil {
		return NewDisk(sorter.DefaultDir(), sorter.DefaultDiskBytes)
	}
	return disk
}

// Batches regroups a stream by commit time. It belongs to one goroutine.
type Batches struct {
	next func(context.Context) (Event, error)
	// stream is nil unless it has a lease.
	stream        *Stream
	held          *sorter.Sorter
	inCommitOrder bool
	// position is that of the last batch to have one, or else the one that the stream was given.
	position []byte
	ahead    keys.Timeline
	// former is filled in by loadFormer, which is nil once that is done, or if there is no need.
	former     formerParts
	loadFormer func(context.Context) (formerParts, error)
	// undone says from when on the copy has lost what those stored.
	undone keys.Timeline
	// handed is the batch that Next returned last. Its changes are dropped at the next call.
	handed *Batch
	// preface collects the Clear, ClearOwn and Reassigned events that belong to the next batch.
	preface  Batch
	maySplit bool
	split    split
	// keys and replanTS are those of the last Opened.
	keys     *Keys
	replanTS uint64
	// tables is as of the last event.
	tables *row.Tables
	err    error
}

// Batch is what one position covers beyond the last. Store both in one transaction, and resume
// with Options.Load: each change is then applied once, and no transaction in part.
type Batch struct {
	// Position is nil only with BatchOptions.Split.
	Position []byte
	// SplitCause is then what the Disk said.
	SplitCause error
	// After is the position that it follows. Commit only if that is still the stored one: a
	// consumer that froze in mid-transaction may wake after its successor has begun.
	After []byte
	// TS is the highest commit timestamp that this batch and the earlier ones cover.
	TS uint64
	// Watermark, unless 0, equals TS, and says that a copy is now exactly the store as of then.
	// It is 0 during the snapshot, and while the stream withholds it.
	Watermark uint64
	// Clear, ClearOwn and Reassigned are as in the events of those names, and come before the changes.
	Clear, ClearOwn []Keys
	Reassigned      *Keys
	// Epoch is as in an Event. The version of Clear is (Epoch, ClearTS).
	Epoch, ClearTS uint64
	// These are for tables, and come first, in this order. Tables is nil except in a stream's first batch.
	Tables       []*fairfeedv1.Table
	ClearedIDs   []int64
	TableChanges []*fairfeedv1.TableChange
	// Keys is set if the tables are in several parts. Those three then concern only the rows with these keys.
	Keys *Keys
	// TablesTS is the timestamp as of which Tables lists them.
	TablesTS uint64

	tables *row.Tables
	// held is nil once the batch has expired.
	held          *sorter.Sorter
	inCommitOrder bool
	guard         *batchGuard
	// ahead and former are the changes that consumers had stored before the stream opened. undone is as in Batches.
	ahead, undone keys.Timeline
	former        formerParts
}

// Batches takes over the reading of s, whose Next must not be called again. Close the result.
func (s *Stream) Batches(options BatchOptions) *Batches {
	b := newBatches(s.Next, options)
	b.position, b.ahead = s.given, s.ahead
	if s.lease != nil {
		b.stream = s
		if len(s.formerParts) > 0 {
			b.undone = position.Undone(s.given, s.lease.reader.Division)
			b.loadFormer = func(ctx context.Context) (formerParts, error) {
				return loadFormerParts(ctx, options, s.lease.reader, s.formerParts)
			}
		}
	}
	return b
}

func newBatches(next func(context.Context) (Event, error), options BatchOptions) *Batches {
	memory := cmp.Or(options.Memory, NewMemory(cmp.Or(options.MemoryBytes, sorter.DefaultMemoryBytes)))
	held := sorter.New(memory, diskOrDefault(options.Disk))
	held.Eager = options.InCommitOrder
	return &Batches{next: next, maySplit: options.Split, held: held, inCommitOrder: options.InCommitOrder}
}

// Next blocks until the stream's next checkpoint. An error other than ctx's is final.
func (b *Batches) Next(ctx context.Context) (*Batch, error) {
	if b.handed != nil {
		b.held.DropThrough(b.handed.TS)
		if b.split.shed {
			b.held.DropAll()
		}
		b.handed.held, b.handed = nil, nil
	}
	for b.err == nil {
		event, err := b.next(ctx)
		if err != nil {
			return nil, err
		}
		if b.split.endTS != 0 && (event.Kind == Opened || event.Kind == Rewind && event.TS < b.split.endTS) {
			b.err = errSplitReplayed
			break
		}
		if event.Kind == Clear || event.Kind == ClearOwn || event.Kind == Reassigned {
			if b.split.shed {
				b.err = errShed
				break
			}
			b.split.short, b.preface.ClearedIDs = nil, append(b.preface.ClearedIDs, event.ClearedIDs...)
		}
		tables := b.tables
		b.tables = event.tables
		switch event.Kind {
		case Opened:
			b.held.DropAll()
			b.preface, b.keys, b.replanTS = Batch{TablesTS: event.TS}, event.Keys, event.replanTS
		case Tables:
			b.preface.Tables = append([]*fairfeedv1.Table{}, event.Tables...)
		case SchemaChange:
			earlier, err := b.handBefore(ctx, event.Epoch, tables)
			b.preface.TableChanges = event.TableChanges
			if b.repeat(event); earlier != nil || err != nil {
				return earlier, err
			}
		case Clear:
			b.undo(event.Keys.Bounds(), max(event.TS, 1))
			earlier, err := b.handBefore(ctx, event.Epoch, tables)
			b.preface.Clear, b.preface.ClearTS = append(b.preface.Clear, *event.Keys), event.TS
			if earlier != nil || err != nil {
				return earlier, err
			}
		case ClearOwn:
			b.preface.ClearOwn = append(b.preface.ClearOwn, *event.Keys)
		case Reassigned:
			if earlier := b.preface.Reassigned; earlier != nil {
				event.Keys = new(event.Keys.Intersect(earlier.Bounds())) // Each event rules out some keys.
			}
			b.preface.Reassigned = event.Keys
		case Rows:
			err := b.hold(event)
			if b.maySplit && err != nil {
				b.split.overflow(b.held.Newest(), b.replanTS)
				b.preface.SplitCause = err
				return b.hand(ctx, Event{TS: b.split.endTS, Epoch: event.Epoch, tables: event.tables})
			}
			b.err = err
		case Rewind:
			b.held.Rewind(keys.SetFromProto(event.Ranges), event.TS)
		case Checkpoint:
			if event.TS >= b.split.endTS {
				return b.end(ctx, event)
			}
			b.split.fallShort(event)
		}
	}
	return nil, b.err
}

// hold keeps the event's changes even if it fails.
func (b *Batches) hold(event Event) error {
	// The lease may lapse meanwhile, since a batch checks that before each change that it hands out.
	encoded, _, _ := change.Cut(event.encoded, math.MaxInt, math.MaxInt)
	if err := b.held.Add(encoded); err != nil {
		return fmt.Errorf("hold changes until their watermark: %w", err)
	}
	return nil
}

// end returns the batch that a checkpoint completes. If changes have been shed, it is the last.
func (b *Batches) end(ctx context.Context, checkpoint Event) (batch *Batch, err error) {
	if !b.split.shed {
		b.split = split{}
		return b.hand(ctx, checkpoint)
	}
	err = errShed
	if end, ok := b.split.atEnd(checkpoint); ok {
		batch, err = b.hand(ctx, end)
	}
	b.err = cmp.Or(err, errShed)
	return batch, err
}

// hand returns the batch that ends at a checkpoint.
func (b *Batches) hand(ctx context.Context, checkpoint Event) (*Batch, error) {
	batch := b.preface
	if b.stream != nil {
		if b.err = b.stream.checkGiven(); b.err != nil {
			return nil, b.err
		}
		batch.guard = &batchGuard{stream: b.stream, abandoned: ctx.Err}
		if checkpoint.Position != nil {
			if checkpoint.Position, b.err = position.OfBatch(checkpoint.Position); b.err != nil {
				return nil, b.err
			}
		}
	}
	if b.loadFormer != nil {
		if b.former, b.err = b.loadFormer(ctx); b.err != nil {
			return nil, b.err
		}
		b.loadFormer = nil
	}
	if checkpoint.Position != nil && checkpoint.TS < b.ahead.Max() { // or it would take back what the stored one covers
		if checkpoint.Position, b.err = position.WithAhead(checkpoint.Position, b.ahead); b.err != nil {
			return nil, b.err
		}
	}
	if checkpoint.Position != nil && len(b.undone) > 0 && b.leavesOutFormer(checkpoint.TS+1) {
		if checkpoint.Position, b.err = position.WithUndone(checkpoint.Position, b.undone); b.err != nil {
			return nil, b.err
		}
	}
	batch.After, batch.Keys, batch.tables = b.position, b.keys, checkpoint.tables
	if checkpoint.Position != nil {
		b.position = checkpoint.Position
	}
	batch.Position, batch.TS, batch.Watermark, batch.Epoch = checkpoint.Position, checkpoint.TS, checkpoint.Watermark, checkpoint.Epoch
	batch.held, batch.inCommitOrder, batch.ahead, batch.former, batch.undone = b.held, b.inCommitOrder, b.ahead, b.former, b.undone
	b.handed, b.preface = &batch, Batch{}
	return b.handed, nil
}

// Close frees the changes that are waiting. It leaves the stream open.
func (b *Batches) Close() {
	b.held.DropAll()
	b.err = errClosed
	if b.handed != nil {
		b.handed.held = nil
	}
}

// Changes yields the changes and snapshot rows up to TS that no earlier batch had,
// each key's in commit order. It ends with an error if the disk fails, or after the next call of Next.
//
// It ends with ABORTED once a successor has taken over: roll back then. While the stream's lease
// has only lapsed it waits, for a few seconds or for as long as the context given to Next lasts.
func (b *Batch) Changes() iter.Seq2[Change, error] { return b.changes(b.inCommitOrder) }

func (b *Batch) changes(inCommitOrder bool) iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		if b.held == nil {
			yield(Change{}, errExpired)
			return
		}
		some, through := false, b.held.Through
		if inCommitOrder {
			through = b.held.SortedThrough
		}
		var c Change
		for encoded, err := range through(b.TS) {
			if err != nil {
				yield(Change{}, err)
				return
			}
			for n := change.Next(encoded, &c); n > 0; n = change.Next(encoded, &c) {
				if encoded = encoded[n:]; b.wasStored(&c) {
					continue
				}
				if err := b.guard.await(); err != nil {
					yield(Change{}, err)
					return
				}
				if some = true; !yield(c, nil) {
					return
				}
			}
		}
		if some {
			b.guard.taken(b.Position)
		}
	}
}

func (b *Batch) wasStored(c *Change) bool {
	return c.Op != fairfeedv1.Change_SNAPSHOT && (len(b.ahead) > 0 && c.CommitTS <= b.ahead.At(c.Key) || b.former.stored(c) && !isUndone(c, b.undone))
}
