package cli

import (
	"fmt"

	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// transaction names one by its timestamps. The zero value is none.
type transaction struct{ startTS, commitTS uint64 }

func transactionOf(c *client.Change) transaction {
	if c.Op == client.Snapshot {
		return transaction{}
	}
	return transaction{c.StartTS, c.CommitTS}
}

// admit reports whether row is still wanted, and prints the lines that come before it. A transaction that has begun is wanted whole.
func (c *consumer) admit(row *client.Change) bool {
	if c.rowsLeft == 0 {
		return c.begun != transaction{} && c.begun == transactionOf(row)
	}
	if c.rowsLeft--; c.transactions {
		c.enter(transactionOf(row))
	}
	return true
}

func (c *consumer) enter(next transaction) {
	if c.begun == next {
		return
	}
	if c.begun != (transaction{}) {
		c.printer.Transaction("commit", c.begun.startTS, c.begun.commitTS)
	}
	if c.begun = next; next != (transaction{}) {
		c.printer.Transaction("begin", next.startTS, next.commitTS)
	}
}

// printSorted passes rows through c.held, and returns what is left to handle of event.
func (c *consumer) printSorted(event client.Event) (_ client.Event, err error) {
	switch event.Kind {
	case client.Opened:
		c.held.DropAll()
		c.finished = client.Event{}
		return event, nil
	case client.Rows:
		var encoded []byte
		for row := range event.Changes() {
			encoded = change.Append(encoded, &row)
		}
		if err = c.held.Add(encoded); err != nil {
			err = fmt.Errorf("cannot hold transactions until their watermark: %w", err)
		}
	case client.Rewind:
		c.held.Rewind(keys.SetFromProto(event.Ranges), event.TS)
	case client.SnapshotFinished:
		c.finished = event
	case client.Checkpoint:
		return c.printHeld(event)
	default:
		return event, nil
	}
	return client.Event{}, err
}

// printHeld returns checkpoint, unless some of its rows were not wanted.
func (c *consumer) printHeld(checkpoint client.Event) (client.Event, error) {
	defer c.held.DropThrough(checkpoint.TS)
	var unread error
	whole := false
	err := c.printRows(checkpoint, func(yield func(client.Change) bool) {
		var row client.Change
		for encoded, err := range c.held.SortedThrough(checkpoint.TS) {
			if unread = err; change.Next(encoded, &row) == 0 || !yield(row) {
				return
			}
		}
		whole = true
	})
	if unread != nil {
		err = fmt.Errorf("cannot read back the transactions that waited for their watermark: %w", unread)
	}
	if !whole {
		return client.Event{}, err
	}
	c.handle(c.finished)
	c.finished = client.Event{}
	return checkpoint, nil
}
