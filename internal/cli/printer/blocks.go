package printer

import (
	"iter"
	"slices"

	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/ordered"
)

// formattedBytes of changes go to one goroutine.
const formattedBytes = 32 << 10

// block is some changes of an event, and their lines.
type block struct {
	event   client.Event
	changes []client.Change
	bytes   int
	lines   Printer
	// failure comes after the lines.
	failure error
}

// Rows prints changes of an event's tables. Several goroutines format them, so nothing else may be printed until it returns.
func (p *Printer) Rows(event client.Event, changes iter.Seq[client.Change]) (err error) {
	if p.blocks == nil {
		p.blocks = ordered.New(p.formatBlock, p.takeBlock)
	}
	defer func() {
		if err != nil {
			p.blocks.Abandon()
		}
	}()
	for c := range changes {
		b := p.blocks.Filling()
		if len(b.changes) == 0 {
			b.event = event
		}
		if b.changes, b.bytes = append(b.changes, c), b.bytes+len(c.Key)+len(c.Value)+len(c.PreviousValue); b.bytes >= formattedBytes {
			if err := p.blocks.Submit(); err != nil {
				return err
			}
		}
	}
	return p.blocks.Drain()
}

func (p *Printer) formatBlock(b *block) error {
	b.lines.format = p.format
	for row, err := range b.event.Decode(slices.Values(b.changes)) {
		if b.failure = err; err == nil {
			b.lines.Row(row)
		}
	}
	return nil
}

func (p *Printer) takeBlock(b *block) error {
	p.buffer = append(p.buffer, b.lines.buffer...)
	p.sendIfFull()
	clear(b.changes)
	b.event, b.changes, b.bytes, b.lines.buffer = client.Event{}, b.changes[:0], 0, b.lines.buffer[:0]
	return b.failure
}
