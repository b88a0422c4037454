package cli

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/cli/notation"
)

func newCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "create [NAME]",
		Aliases: []string{"add"},
		Short:   "Create a subscription",
		Long: `Create a subscription to the union of some key ranges and prefixes.

By default it delivers the present rows, then every later change. Repeating an
identical create succeeds. A key is text, in which \xNN is any byte, or hex:DIGITS.`,
		Example: `  fairfeed subscription create orders --prefix order/
  fairfeed subscription create events --prefix order/ --sink kafka://kafka1:9092/orders
  fairfeed subscription create lake --range .. --snapshot=rolling
  fairfeed subscription create recent --range a..m --range hex:7480..hex:7481 --start 10m
  fairfeed subscription create --file orders.yaml --wait`,
		Args:              takes(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	draft := newDraft(cmd.Flags())
	file := cmd.Flags().String("file", "", "YAML `FILE` of settings, or - for standard input; NAME and flags override it")
	wait := cmd.Flags().Bool("wait", false, "show progress until a consumer has read the snapshot")
	return remote(cmd, func(s *session, args []string) error {
		if *file != "" {
			if err := draft.load(cmd, *file); err != nil {
				return err
			}
		}
		spec, err := draft.finish(args)
		if err != nil {
			return err
		}
		return s.create(spec, *wait)
	})
}

func (s *session) create(spec *fairfeedv1.SubscriptionSpec, wait bool) error {
	sub, err := call(s, s.api.CreateSubscription, &fairfeedv1.CreateSubscriptionRequest{Spec: spec})
	if err != nil {
		return err
	}
	if wait {
		if sub, err = s.waitUntilRunning(spec.GetName()); err != nil {
			return err
		}
	}
	return s.show(sub, func(p page) {
		p.linef("Subscription %s is %s, from %s.", spec.GetName(), state(sub), notation.Timestamp(sub.GetStartTs()))
		p.keys(sub.GetSpec().GetRanges())
		p.row("Snapshot:", snapshotPromises[spec.GetStart()])
		p.forecast(sub)
		if spec.GetSink() != "" {
			p.row("Sink:", spec.GetSink())
		} else if !wait {
			p.linef("Read it with: fairfeed consume %s", spec.GetName())
		}
	})
}

const noSnapshotComes = "none, so existing rows do not come; --snapshot asks for them"

var snapshotPromises = map[fairfeedv1.SubscriptionSpec_Start]string{
	fairfeedv1.SubscriptionSpec_SNAPSHOT:  "exact: the rows as of the start, then every later change",
	fairfeedv1.SubscriptionSpec_ROLLING:   "rolling: every later change, and the existing rows beside them",
	fairfeedv1.SubscriptionSpec_NOW:       noSnapshotComes,
	fairfeedv1.SubscriptionSpec_TIMESTAMP: noSnapshotComes,
}

// forecast says what is known of a generation that has just been accepted.
func (p page) forecast(sub *fairfeedv1.Subscription) {
	scan := sub.GetScan()
	if scan.GetRowsEstimate() > 0 {
		p.row("Size:", "about "+amount(scan.GetRowsEstimate(), scan.GetBytesEstimate())+" in the shards that hold these keys")
	}
	if pacing := scan.GetPacing(); pacing != nil {
		p.row("Scan:", pacing.GetReason())
	}
	if advice := scan.GetAdvice(); advice != "" {
		p.row("Advice:", advice+". Ask for it with --snapshot=rolling")
	}
	if shortage := sub.GetOverCapacity(); shortage != "" {
		p.row("Warning:", shortage)
	}
}

// draft gathers a subscription's settings from flags and from a file.
type draft struct {
	spec     *fairfeedv1.SubscriptionSpec
	start    moment
	snapshot snapshotKind
}

func newDraft(flags *pflag.FlagSet) *draft {
	d := &draft{spec: &fairfeedv1.SubscriptionSpec{}}
	flags.Func("prefix", "follow the keys that begin with `KEY`; may be repeated", d.addPrefix)
	flags.Func("range", "follow the keys in `START..END`, END excluded, either one optional; may be repeated", d.addRange)
	flags.Func("start", "`TIME` above which changes are delivered: "+timeHelp, d.start.parse)
	flags.BoolFunc("snapshot", "deliver the existing rows: "+snapshotHelp+" (default yes, but rolling with --sink, and no with --start)", d.snapshot.parse)
	flags.BoolFunc("previous-values", "deliver the value that each change replaced", func(text string) (err error) {
		d.spec.PreviousValues, err = parseYesNo(text)
		return err
	})
	flags.Uint32Var(&d.spec.Parts, "parts", 1, "share the keys among `N` consumers")
	flags.Uint64Var(&d.spec.ScanRowsPerSecond, "scan-rate", 0, scanRateHelp)
	flags.StringVar(&d.spec.Sink, "sink", "", sinkHelp)
	acceptPeerSpellings(flags)
	return d
}

func (d *draft) addPrefix(text string) error {
	prefix, err := notation.ParsePrefix(text)
	d.spec.Prefixes = append(d.spec.Prefixes, prefix)
	return err
}

func (d *draft) addRange(text string) error {
	r, err := notation.ParseRange(text)
	d.spec.Ranges = append(d.spec.Ranges, r)
	return err
}

func (d *draft) finish(args []string) (*fairfeedv1.SubscriptionSpec, error) {
	spec := d.spec
	if len(args) > 0 {
		spec.Name = args[0]
	}
	if spec.GetName() == "" {
		return nil, usagef("missing the subscription's NAME")
	}
	if len(spec.GetRanges())+len(spec.GetPrefixes()) == 0 {
		return nil, usagef("no keys to follow: give --prefix KEY or --range START..END (--range .. is every key)")
	}
	switch spec.StartTs = d.start.ts; {
	case d.snapshot == rollingSnapshot && d.start.ts != 0:
		return nil, usagef("a rolling snapshot starts now: leave out the start, or ask for an exact snapshot")
	case d.snapshot == rollingSnapshot, d.snapshot == unsaid && !d.start.set && spec.Sink != "":
		spec.Start = fairfeedv1.SubscriptionSpec_ROLLING
	case d.snapshot == exactSnapshot, d.snapshot == unsaid && !d.start.set:
		spec.Start = fairfeedv1.SubscriptionSpec_SNAPSHOT
	case spec.GetStartTs() == 0:
		spec.Start = fairfeedv1.SubscriptionSpec_NOW
	default:
		spec.Start = fairfeedv1.SubscriptionSpec_TIMESTAMP
	}
	return spec, nil
}
