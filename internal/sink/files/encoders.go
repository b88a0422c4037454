package files

import (
	"context"
	"fmt"
	"path"
	"runtime"

	"github.com/fairfeed/fairfeed/internal/pipeline/sorter"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
)

// A file has the rows of one table or partition, and a stream those of many in any order. An open file for each would
// take too much memory, so rows wait in piles. A busy table gets its file early, and hands it each pile while that is
// still in the processor's cache. Every other table's file is written in one go.

const (
	// A part has the memory for ownEncoders of small piles, or for one of a large pile.
	// Each further one takes encoderBytes from the pool, up to pooledEncoders.
	ownEncoders, pooledEncoders = 3, 16
	encoderBytes                = 8 << 20
	// busyBytes is the pile that makes a table a busy one.
	busyBytes = 512 << 10
	// queuedPiles may wait for an encoder, besides its last. Further rows stay in their pile, which can go to the disk.
	queuedPiles = 4
)

// encoder makes files of one table's piles, in the background.
type encoder struct {
	piles chan *sorter.Pile
	// bytes is what it has been given.
	bytes int
}

// encoderSlots has an element in each channel for an encoder that has such memory, or that is at work.
type encoderSlots struct{ own, pooled, working chan struct{} }

func newEncoderSlots() encoderSlots {
	working := min(max(runtime.GOMAXPROCS(0), ownEncoders), pooledEncoders/2)
	return encoderSlots{make(chan struct{}, ownEncoders), make(chan struct{}, pooledEncoders), make(chan struct{}, working)}
}

// offer passes on a pile that has grown, if its table has an encoder that is ready or can get one.
func (t *tableWriter) offer(id int64, pileBytes int) {
	e := t.open[id]
	switch {
	case pileBytes >= t.fileBytes || e != nil && e.bytes+pileBytes >= t.fileBytes:
		t.endFiles(id)
		return
	case e == nil:
		giveBack := t.takePooled()
		if giveBack == nil {
			return
		}
		e = t.startEncoder(id, t.fileBytes, giveBack)
	case len(e.piles) == queuedPiles:
		return
	}
	e.bytes += pileBytes
	e.piles <- t.piles.Take(id)
}

// endFiles has all the rows of some ids written. It may wait for an encoder's memory.
func (t *tableWriter) endFiles(ids ...int64) {
	for _, id := range ids {
		e, pile := t.open[id], t.piles.Take(id)
		if e == nil && pile != nil {
			giveBack := t.takePooled()
			if giveBack == nil {
				giveBack = t.takeOwn(pile.Bytes)
			}
			e = t.startEncoder(id, pile.Bytes, giveBack)
		}
		if pile != nil {
			e.piles <- pile
		}
		if e != nil {
			close(e.piles)
			delete(t.open, id)
		}
	}
}

// takeOwn waits until the part's own memory is enough for a pile's encoder.
func (t *tableWriter) takeOwn(pileBytes int) (giveBack func()) {
	slots := min(1+pileBytes/busyBytes, ownEncoders)
	for range slots {
		t.slots.own <- struct{}{}
	}
	return func() {
		for range slots {
			<-t.slots.own
		}
	}
}

// takePooled returns nil unless the pool has plenty, since a waiting row needs it more.
func (t *tableWriter) takePooled() (giveBack func()) {
	memory := t.part.Memory
	if len(t.slots.pooled) == pooledEncoders || memory.Free()-encoderBytes < memory.Limit()/4 {
		return nil
	}
	t.slots.pooled <- struct{}{}
	memory.Add(encoderBytes)
	return func() {
		memory.Add(-encoderBytes)
		<-t.slots.pooled
	}
}

func (t *tableWriter) startEncoder(id int64, expectedBytes int, giveBack func()) *encoder {
	table, decoder := t.decoder.Table(id), t.decoder
	stem := path.Join(folderOf(table), t.chain.stem(t.next.Sequence))
	files := cutter{to: t.writer, into: new(marker), name: func() listed {
		return listed{Path: fmt.Sprintf("%s-%d-%05d.%s", stem, t.part.Session, t.fileCount.Add(1)-1, t.format), PhysicalID: id}
	}}
	e := &encoder{piles: make(chan *sorter.Pile, queuedPiles+1)}
	t.open[id], t.changed[id], t.written = e, true, append(t.written, files.into)
	t.encoders.Go(func() (err error) {
		defer giveBack()
		defer func() { // Nothing may be left to wait for this one, even after a panic.
			for pile := range e.piles {
				pile.Release()
			}
		}()
		if t.format == parquetFormat {
			files.rows = newLayoutWriter(newTableLayout(table, decoder), codecs[t.compression], expectedBytes)
		} else {
			files.rows = &lineWriter{encoder: &encoding.RowEncoder{Tables: decoder}}
		}
		for pile := range e.piles {
			if err = t.encode(pile, &files); err != nil {
				break
			}
		}
		if err = files.end(err); err != nil {
			t.fail(err)
		}
		for i := range files.into.LeftOut {
			files.into.LeftOut[i].PhysicalID = id
		}
		return err
	})
	return e
}

func (t *tableWriter) encode(pile *sorter.Pile, files *cutter) error {
	defer pile.Release()
	t.slots.working <- struct{}{}
	defer func() { <-t.slots.working }()
	if t.ctx.Err() != nil {
		return context.Cause(t.ctx)
	}
	return pile.Read(files.writeAll)
}
