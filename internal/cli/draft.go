package cli

import (
	"github.com/spf13/pflag"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
)

// draft gathers a subscription's settings from flags and from a file.
type draft struct {
	spec     *fairfeedv1.SubscriptionSpec
	keys     *fairfeedv1.Keys
	start    moment
	snapshot snapshotKind
	rules    sinkkind.Rules
	// sqlKeysOnly is part of the request, and is not stored.
	sqlKeysOnly bool
	// items has the values that a file gave.
	items []fileItem
}

const sqlKeysHelp = "among the keys of TiDB's tables, want only those that SQL sees; keys that go beyond its present tables need this"

func newDraft(flags *pflag.FlagSet) *draft {
	d := &draft{spec: &fairfeedv1.SubscriptionSpec{}, keys: keyFlags(flags, "", "follow")}
	tableFlag(flags, "table", "follow", &d.spec.Tables)
	flags.StringArrayVar(&d.spec.Columns, "columns", nil, columnsHelp)
	flags.StringArrayVar(&d.spec.Where, "where", nil, whereHelp)
	permissionFlags(flags, &d.spec.NewTables, &d.spec.Swaps, &d.spec.Renames)
	flags.Func("start", "`TIME` above which changes are delivered: "+timeHelp, d.start.parse)
	flags.BoolFunc("snapshot", "deliver the existing rows: "+snapshotHelp+" (default yes, but rolling with --sink, and no with --start)", d.snapshot.parse)
	flags.BoolFunc("previous-values", "deliver the value that each change replaced", func(text string) (err error) {
		d.spec.PreviousValues, err = parseYesNo(text)
		return err
	})
	flags.BoolFunc("keys-only", "deliver no values, and of tables only the primary key, as for invalidating a cache", func(text string) (err error) {
		d.spec.KeysOnly, err = parseYesNo(text)
		return err
	})
	copyFlag(flags, &d.spec.Copy)
	flags.BoolFunc("copy-by-name", "send a renamed table's rows again, for consumers that find their tables by name and not by id", func(text string) (err error) {
		d.spec.CopyByName, err = parseYesNo(text)
		return err
	})
	flags.BoolFunc("sql-keys-only", sqlKeysHelp, func(text string) (err error) {
		d.sqlKeysOnly, err = parseYesNo(text)
		return err
	})
	flags.Uint32Var(&d.spec.Parts, "parts", 1, "share the keys among `N` consumers")
	flags.Uint64Var(&d.spec.ScanRowsPerSecond, "scan-rate", 0, scanRateHelp)
	flags.Func("priority", priorityHelp+" (default normal)", func(text string) (err error) {
		d.spec.Priority, err = parsePriority(text)
		return err
	})
	flags.StringVar(&d.spec.Sink, "sink", "", sinkHelp)
	sinkRuleFlags(flags, &d.rules, "")
	acceptFamiliarNames(flags)
	return d
}

func (d *draft) finish(args []string) (*fairfeedv1.SubscriptionSpec, error) {
	spec := d.spec
	if len(args) > 0 {
		spec.Name = args[0]
	}
	if spec.GetName() == "" {
		return nil, usagef("missing the subscription's NAME")
	}
	if !hasKeys(d.keys) && len(spec.Tables) == 0 {
		return nil, usagef("no keys to follow: give --table DATABASE.TABLE, --prefix KEY or --range START..END (--range .. is every key)")
	}
	if spec.GetParts() == 0 {
		return nil, usagef("--parts must be at least 1")
	}
	if spec.Sink == "" && len(d.rules.Routes)+len(d.rules.Skip) > 0 {
		return nil, errRulesWithoutSink
	}
	spec.Sink = d.rules.AddTo(spec.Sink)
	spec.Prefixes, spec.Ranges, spec.StartTs = d.keys.GetPrefixes(), d.keys.GetRanges(), d.start.ts
	switch {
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
