package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/cli/notation"
	"github.com/fairfeed/fairfeed/internal/cli/printer"
	"github.com/fairfeed/fairfeed/internal/pipeline/sorter"
)

// consumer prints one stream. Rows start on their way out as soon as they are
// formatted, and every other event waits until they are written, so no position
// is acknowledged while a row that it covers is still in a buffer.
type consumer struct {
	ack, takeOver, watermarks bool
	transactions              bool
	rowsLeft                  uint64
	until                     moment
	options                   client.Options
	encoding                  *printer.Encoding

	cmd      *cobra.Command
	status   statusLine
	stream   *client.Stream
	printer  *printer.Printer
	opened   bool
	openedTS uint64
	// typed says that the subscription follows tables.
	typed bool
	// isNew says that the subscription was never changed or sought, and that no earlier one of its name is known.
	isNew, mayKeepCopy bool
	// kept is what the Reassigned events so far leave the part. Its lines are printed as one list.
	kept *client.Keys
	// oldest is set if only some rows are wanted and they are to be acknowledged.
	oldest *oldestRows
	// held otherwise sorts the rows for --transactions, and finished is the end of a snapshot whose last rows it has.
	held     *sorter.Sorter
	finished client.Event
	// begun is the transaction whose commit is yet to be printed.
	begun transaction
	// reached is whether the watermark has reached --until.
	reached bool
}

func newConsumeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "consume NAME",
		Short: "Print a subscription's changes",
		Long: `Print a subscription's changes from its acknowledged position, one to a line:
time, timestamp, operation, table and row, separated by tabs. For raw keys
the last two are the key and its value.

Without --ack this only peeks, and disturbs no other consumer.`,
		Example: `  fairfeed consume orders -n 10
  fairfeed consume orders --ack --json >> orders.jsonl`,
	}
	c := &consumer{cmd: cmd, status: statusLine{cmd: cmd}}
	flags := cmd.Flags()
	flags.BoolVar(&c.ack, "ack", false, "become the subscription's consumer, and acknowledge what has been written out")
	flags.BoolVar(&c.takeOver, "take-over", false, "with --ack, displace a consumer that is connected")
	flags.Uint64VarP(&c.rowsLeft, "num", "n", 0, "stop after `N` rows")
	flags.Func("until", "stop once the watermark passes `TIME`, and fail if stopped sooner: "+timeHelp, c.until.parse)
	flags.BoolVar(&c.watermarks, "watermarks", false, "also print watermarks and the end of the snapshot")
	flags.BoolVar(&c.transactions, "transactions", false, "print whole transactions in commit order, each between a begin and a commit")
	flags.BoolVar(&c.options.OrderByTable, "table-order", false, "let a DDL delay only the rows of its own tables")
	flags.Func("part", "read share `N`, counted from 0, of a subscription that has several; with --ack, \"any\" waits for one that is free", c.setPart)
	flags.BoolVar(&c.options.Gateway, "gateway", false, "read through --server alone, when the other pullers are out of reach")
	flags.Func("encoding", "`FORM` of keys and values: text, hex or base64 (default text, but base64 with --json)", func(name string) error {
		encoding, err := printer.ParseEncoding(name)
		c.encoding = &encoding
		return err
	})
	return remote(cmd, func(in *invocation, args []string) error {
		for err := c.open(in, args[0]); ; err = c.subscribe(in, args[0]) {
			if err == nil {
				err = c.run(in.timeout)
			} else if cmd.Context().Err() != nil {
				err = c.shortfall()
			}
			if !c.wantsAnotherPart(err) {
				return err
			}
		}
	})
}

// wantsAnotherPart reports whether a worker has lost its part, to a spare, a seek or a change of parts, before it was done.
func (c *consumer) wantsAnotherPart(ending error) bool {
	return c.options.AnyPart && status.Code(ending) == codes.Aborted && c.rowsLeft > 0 && !c.reached && c.cmd.Context().Err() == nil
}

func (c *consumer) setPart(text string) error {
	part, err := strconv.ParseUint(text, 10, 32)
	if c.options.Part, c.options.AnyPart = uint32(part), text == "any"; err != nil && !c.options.AnyPart {
		return errors.New(`expected a number from 0, or "any"`)
	}
	return nil
}

func (c *consumer) open(in *invocation, name string) error {
	if c.takeOver && !c.ack {
		return usagef("--take-over goes with --ack; without them, consume only peeks")
	}
	if c.options.OrderByTable && (c.transactions || c.ack && c.cmd.Flags().Changed("num")) {
		return usagef("--table-order gains nothing with --transactions, or with --ack and --num: their rows wait for the watermark")
	}
	if c.options.AnyPart && (!c.ack || c.takeOver) {
		return usagef("--part any goes with --ack, and without --take-over")
	}
	// Subscribe retries for ever, so it is this call that reports a wrong --server.
	sub, err := in.describe(name)
	if err != nil {
		return err
	}
	if parts := len(sub.GetParts()); parts > 1 && !c.cmd.Flags().Changed("part") {
		return usagef("subscription %s has %d parts: choose one with --part, from 0 to %d, or with --ack any", name, parts, parts-1)
	}
	if !c.cmd.Flags().Changed("num") {
		c.rowsLeft = math.MaxUint64
	}
	if c.until.set && c.until.ts == 0 {
		c.until.ts = sub.GetNowTs()
	}
	format := printer.Format{JSON: in.json, Encoding: printer.Text, PreviousValues: sub.GetSpec().GetPreviousValues(), KeysOnly: sub.GetSpec().GetKeysOnly()}
	if c.encoding != nil {
		format.Encoding = *c.encoding
	} else if in.json {
		format.Encoding = printer.Base64
	}
	c.printer = printer.New(c.cmd.OutOrStdout(), format)
	c.printer.StopWith(c.cmd.Context())
	c.mayKeepCopy = c.ack && !isEmptyFile(c.cmd.OutOrStdout()) || c.watermarks || sub.GetSpec().GetCopy() != fairfeedv1.SubscriptionSpec_COPY_UNSPECIFIED
	c.options.Peek = !c.ack
	// A sink cannot be displaced, and the puller's refusal says so better than "a consumer is connected".
	c.options.UnlessConnected = c.ack && !c.takeOver && sub.GetSpec().GetSink() == ""
	return c.subscribe(in, name)
}

func (c *consumer) subscribe(in *invocation, name string) (err error) {
	c.kept = nil
	if c.ack && c.cmd.Flags().Changed("num") {
		c.oldest = &oldestRows{whole: c.transactions}
	}
	slow := time.AfterFunc(noteInterval, func() {
		if c.options.AnyPart {
			c.cmd.PrintErrln("Waiting for a part to become free.")
			return
		}
		c.cmd.PrintErrln("Waiting for a puller to open the stream. That needs etcd, PD, the whole list of keys, and after a change of rules the DDLs since its position.")
	})
	defer slow.Stop()
	if c.stream, err = in.api.Subscribe(c.cmd.Context(), name, c.options); err == nil && c.options.AnyPart {
		c.cmd.PrintErrf("Reading part %d.\n", c.stream.Part())
	}
	return err
}

func (c *consumer) run(timeout time.Duration) error {
	defer c.stream.Close()
	ctx := c.cmd.Context()
	if c.transactions && c.oldest == nil {
		c.held = sorter.New(budget.New(sorter.DefaultMemoryBytes), client.NewDisk(sorter.DefaultDir(), sorter.DefaultDiskBytes))
		defer c.held.DropAll()
	}
	err := c.print(ctx)
	err = cmp.Or(c.printer.Flush(), err)
	switch {
	case errors.Is(err, syscall.EPIPE):
		// The reader has gone, perhaps without reading the last rows: leave them unacknowledged.
		return c.shortfall()
	case errors.Is(err, context.Canceled):
		err = nil
	case err != nil && status.Code(err) != codes.FailedPrecondition: // At a DDL that stops it, its position must be there.
		return err
	}
	if !c.ack {
		return cmp.Or(err, c.shortfall())
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	if unsaved := c.stream.Flush(ctx); unsaved != nil && err == nil {
		return fmt.Errorf("the last rows were not acknowledged, and will come again: %w", unsaved)
	}
	return cmp.Or(err, c.shortfall())
}

// shortfall returns an error if the output ends before what --until asked for.
func (c *consumer) shortfall() error {
	if !c.until.set || c.reached || c.rowsLeft == 0 {
		return nil
	}
	return errors.New("stopped before the watermark reached --until, so the output is incomplete")
}

func (c *consumer) print(ctx context.Context) error {
	for c.rowsLeft > 0 && !c.reached {
		event, err := c.stream.Next(ctx)
		if err == nil && c.oldest != nil {
			event, err = c.printOldest(event)
		} else if err == nil && c.held != nil {
			event, err = c.printSorted(event)
		}
		if err != nil {
			return err
		}
		c.handle(event)
		if err := c.printRows(event, event.Changes()); err != nil {
			return err
		}
		if err := c.write(ctx, event); err != nil {
			return err
		}
		c.reached = c.until.set && event.Watermark >= c.until.ts
	}
	return nil
}

// printRows prints as many of changes as are still wanted.
func (c *consumer) printRows(event client.Event, changes iter.Seq[client.Change]) error {
	wanted := func(yield func(client.Change) bool) {
		for change := range changes {
			if !c.admit(&change) || !yield(change) {
				return
			}
		}
	}
	if !c.typed {
		for change := range wanted {
			c.printer.Change(&change)
		}
		return nil
	}
	if !c.transactions { // Those have lines between their rows.
		return c.printer.Rows(event, wanted)
	}
	for row, err := range event.Decode(wanted) {
		if err != nil {
			return err
		}
		c.printer.Row(row)
	}
	return nil
}

// write passes on what has been printed for event, and acknowledges a checkpoint.
func (c *consumer) write(ctx context.Context, event client.Event) error {
	switch {
	case event.Kind == client.Rows:
		return c.printer.Send()
	case event.Kind != client.Checkpoint || !c.ack:
		return c.printer.Flush()
	}
	if err := c.printer.Sync(ctx); err != nil {
		return err
	}
	c.stream.Ack(event.Position)
	return nil
}

// printOldest passes rows through c.oldest, and returns what is left to handle of event.
func (c *consumer) printOldest(event client.Event) (client.Event, error) {
	switch event.Kind {
	case client.Opened:
		// What is held is above the last checkpoint, so it comes again if its keys are still followed.
		*c.oldest = oldestRows{whole: c.transactions, released: c.oldest.released, floor: event.TS}
		return event, nil
	case client.Rows:
		c.oldest.hold(event.Changes(), c.rowsLeft)
		return client.Event{}, nil
	case client.SnapshotFinished:
		c.oldest.finished = event
		return client.Event{}, nil
	case client.Checkpoint:
		rows := c.oldest.release(event.TS, c.rowsLeft)
		c.rowsLeft = max(c.rowsLeft, uint64(len(rows)))
		if err := c.printRows(event, slices.Values(rows)); err != nil {
			return event, err
		}
		c.handle(c.oldest.takeFinished())
		return c.oldest.narrow(event)
	default:
		return event, nil
	}
}

func (c *consumer) handle(event client.Event) {
	c.enter(transaction{})
	if c.isNew && !c.mayKeepCopy && (event.Kind == client.Clear && event.TS == 0 || event.Kind == client.Reassigned) {
		return // Neither a look at the rows nor a file that begins here has anything to clear.
	}
	if c.kept != nil && event.Kind != client.Reassigned {
		c.printer.Keys("reassigned", c.kept, c.openedTS)
		c.kept = nil
	}
	switch event.Kind {
	case client.Tables:
		c.typed = true
		c.printer.Tables(event.Tables, c.openedTS)
	case client.SchemaChange:
		c.printer.SchemaChange(event.TableChanges, event.TS)
	case client.Opened:
		// A reconnection may repeat rows, so it is always shown.
		if c.opened || c.watermarks {
			c.printer.Marker("opened", event.TS)
		}
		c.opened, c.openedTS, c.isNew = true, event.TS, event.Generation == 1 && event.Edition == 0
	case client.Rewind:
		c.printer.Rewind(event.Ranges, event.TS)
	case client.Clear:
		c.printer.Keys("clear", event.Keys, max(c.openedTS, event.TS))
		c.printer.ClearedIDs(event.ClearedIDs, c.openedTS)
	case client.ClearOwn:
		c.printer.Keys("clear_own", event.Keys, c.openedTS)
	case client.Reassigned:
		c.kept = new(event.Keys.Intersect(cmp.Or(c.kept, event.Keys).Bounds()))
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
