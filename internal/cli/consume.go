package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/cli/notation"
	"github.com/fairfeed/fairfeed/internal/cli/printer"
)

// settleTime bounds the wait, after the last row of --num, for a position that covers it.
const settleTime = 3 * time.Second

// consumer prints one stream. Rows start on their way out as soon as they are
// formatted, and every other event waits until they are written, so no position
// is acknowledged while a row that it covers is still in a buffer.
type consumer struct {
	ack, watermarks bool
	rowsLeft        uint64
	until           moment
	options         client.Options
	encoding        *printer.Encoding

	cmd     *cobra.Command
	status  statusLine
	stream  *client.Stream
	printer *printer.Printer
	opened  bool
	newest  uint64 // the highest commit timestamp printed
	dropped bool   // a row was received but not printed, so no later position may be acknowledged
}

func newConsumeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "consume NAME",
		Short: "Print a subscription's changes",
		Long: `Print a subscription's changes from its acknowledged position, one to a line:
time, timestamp, operation, key and value, separated by tabs.

Without --ack this only peeks, and disturbs no other consumer.`,
		Example: `  fairfeed consume orders -n 10
  fairfeed consume orders --ack --json >> orders.jsonl`,
	}
	c := &consumer{cmd: cmd, status: statusLine{cmd: cmd}}
	flags := cmd.Flags()
	flags.BoolVar(&c.ack, "ack", false, "take over from the current consumer, and acknowledge what has been written out")
	flags.Uint64VarP(&c.rowsLeft, "num", "n", 0, "stop after `N` rows")
	flags.Func("until", "stop once the watermark passes `TIME`: "+timeHelp, c.until.parse)
	flags.BoolVar(&c.watermarks, "watermarks", false, "also print watermarks and the end of the snapshot")
	flags.Uint32Var(&c.options.Part, "part", 0, "read share `N`, counted from 0, of a subscription that has several")
	flags.BoolVar(&c.options.Gateway, "gateway", false, "read through --server alone, when the other pullers are out of reach")
	flags.Func("encoding", "`FORM` of keys and values: text, hex or base64 (default text, but base64 with --json)", func(name string) error {
		encoding, err := printer.ParseEncoding(name)
		c.encoding = &encoding
		return err
	})
	return remote(cmd, func(s *session, args []string) error {
		if err := c.open(s, args[0]); err != nil {
			if cmd.Context().Err() != nil {
				return nil
			}
			return err
		}
		defer c.stream.Close()
		return c.run(s.timeout)
	})
}

func (c *consumer) open(s *session, name string) error {
	// Subscribe retries for ever, so it is this call that reports a wrong --server.
	sub, err := s.describe(name)
	if err != nil {
		return err
	}
	if parts := len(sub.GetParts()); parts > 1 && !c.cmd.Flags().Changed("part") {
		return usagef("subscription %s has %d parts: choose one with --part, from 0 to %d", name, parts, parts-1)
	}
	if !c.cmd.Flags().Changed("num") {
		c.rowsLeft = math.MaxUint64
	}
	if c.until.set && c.until.ts == 0 {
		c.until.ts = sub.GetNowTs()
	}
	format := printer.Format{JSON: s.json, Encoding: printer.Text, PreviousValues: sub.GetSpec().GetPreviousValues()}
	if c.encoding != nil {
		format.Encoding = *c.encoding
	} else if s.json {
		format.Encoding = printer.Base64
	}
	c.printer = printer.New(c.cmd.OutOrStdout(), format)
	c.options.Peek = !c.ack
	c.stream, err = s.api.Subscribe(c.cmd.Context(), name, c.options)
	return err
}

func (c *consumer) run(timeout time.Duration) error {
	ctx := c.cmd.Context()
	err := c.print(ctx)
	switch err = cmp.Or(c.printer.Flush(), err); {
	case errors.Is(err, syscall.EPIPE):
		// The reader has gone, perhaps without reading the last rows: leave them unacknowledged.
		return nil
	case err != nil && !errors.Is(err, context.Canceled):
		return err
	case !c.ack:
		return nil
	}
	if c.rowsLeft == 0 {
		c.settle(ctx)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	if err := c.stream.Flush(ctx); err != nil {
		return fmt.Errorf("the last rows were not acknowledged, and will come again: %w", err)
	}
	return nil
}

func (c *consumer) print(ctx context.Context) error {
	for c.rowsLeft > 0 && ctx.Err() == nil {
		event, err := c.stream.Next(ctx)
		if err != nil {
			return err
		}
		c.handle(event)
		write := c.printer.Flush
		if event.Kind == client.Rows {
			write = c.printer.Send
		}
		if err := write(); err != nil {
			return err
		}
		if c.ack && event.Kind == client.Checkpoint {
			c.stream.Ack(event.Position)
		}
		if c.until.set && event.Watermark >= c.until.ts {
			break
		}
	}
	return nil
}

func (c *consumer) handle(event client.Event) {
	switch event.Kind {
	case client.Rows:
		for change := range event.Changes() {
			if c.dropped = c.rowsLeft == 0; c.dropped {
				return
			}
			c.printer.Change(&change)
			c.rowsLeft--
			c.newest = max(c.newest, change.CommitTS)
		}
	case client.Opened:
		// A reconnection may repeat rows, so it is always shown.
		if c.opened || c.watermarks {
			c.printer.Marker("opened", event.TS)
		}
		c.opened = true
	case client.Rewind:
		c.printer.Rewind(event.Ranges, event.TS)
	case client.Checkpoint:
		if c.watermarks && event.Watermark != 0 {
			c.printer.Marker("watermark", event.Watermark)
		}
	case client.SnapshotFinished:
		if c.watermarks {
			c.printer.Marker("snapshot_finished", event.TS)
		}
	case client.Heartbeat:
		if event.WaitingFor != "" {
			c.status.note("Waiting for " + notation.Message(event.WaitingFor) + ".")
		}
	}
}

// settle acknowledges the positions that come before the next row, since rows run ahead of the watermark.
func (c *consumer) settle(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, settleTime)
	defer cancel()
	for !c.dropped {
		event, err := c.stream.Next(ctx)
		if err != nil || event.Kind == client.Rows {
			return
		}
		if event.Kind == client.Checkpoint {
			c.stream.Ack(event.Position)
			if event.TS >= c.newest {
				return
			}
		}
	}
}
