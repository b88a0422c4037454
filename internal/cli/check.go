package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/logging"
	"github.com/fairfeed/fairfeed/internal/base/version"
	"github.com/fairfeed/fairfeed/internal/check"
	"github.com/fairfeed/fairfeed/internal/cli/notation"
	"github.com/fairfeed/fairfeed/internal/control/catalog/command"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
)

// maxCheckDuration bounds how long a check holds back the whole store's garbage collection.
const maxCheckDuration = time.Hour

type checkOptions struct {
	config check.Config
	keys   *fairfeedv1.Keys
	tables []string
	json   bool
}

// checkReport is the output of check --json.
type checkReport struct {
	Program  string          `json:"program"`
	Passed   bool            `json:"passed"`
	Findings []check.Finding `json:"findings"`
}

func newCheckCommand() *cobra.Command {
	var o checkOptions
	o.config.Store.LinkSpeed, o.config.CompareBytes = 10e9/8, 256<<20
	cmd := &cobra.Command{
		Use:   "check --pd ADDR",
		Short: "Find out whether pullers would work on a TiKV cluster",
		Long: `Find out whether pullers would work on a TiKV cluster. It needs no puller.

It checks TLS, versions, the GC safepoint, and each TiKV node's reach, pings
and resolved timestamps. With --table, --prefix or --range it then follows up to
512 Regions, proves that a snapshot plus the feed equals a later snapshot, and
says how many pullers the load needs.

It writes only a GC hold, and removes that. The report has no row, key or table
name. The exit status is 1 if a check fails.`,
		Example: `  fairfeed check --pd 127.0.0.1:2379
  fairfeed check --pd pd1:2379,pd2:2379 --table shop.orders`,
		Args: takes(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := o.validate(); err != nil {
				return err
			}
			return o.run(cmd)
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringSliceVar(&o.config.Store.PD, "pd", nil, "PD's `addresses`, separated by commas")
	tableFlag(flags, "table", "follow", &o.tables)
	o.keys = keyFlags(flags, "", "follow")
	flags.DurationVar(&o.config.Duration, "for", time.Minute, "how long to follow them")
	flags.Var((*byteSize)(&o.config.CompareBytes), "compare", "about how much of their rows to compare, which are read twice")
	flags.DurationVar(&o.config.Patience, "timeout", time.Minute, "how long to wait while TiKV makes no progress")
	flags.Var((*linkSpeed)(&o.config.Store.LinkSpeed), "link-speed", "what each puller's network link would carry each way")
	addStoreFlags(flags, &o.config.Store)
	flags.BoolVar(&o.json, "json", false, "print JSON")
	return cmd
}

func (o *checkOptions) validate() (err error) {
	switch config := &o.config; {
	case config.Duration < time.Second || config.Duration > maxCheckDuration:
		return usagef("--for must be from 1s to 1h")
	case config.CompareBytes < 1<<20:
		return usagef("--compare must be at least 1 MiB; give a unit, as in 1GiB")
	case config.Patience < time.Second:
		return usagef("--timeout must be at least 1s")
	}
	if o.config.Keys, err = command.ParseKeys(o.keys); err != nil {
		return usagef("%s", status.Convert(err).Message())
	}
	if len(o.tables) > 0 {
		if o.config.Tables, err = filter.Parse(o.tables); err != nil {
			return usagef("--table: %w", err)
		}
	}
	return validateStoreFlags(&o.config.Store)
}

func (o *checkOptions) run(cmd *cobra.Command) error {
	logging.CaptureLibraries(slog.New(slog.DiscardHandler)) // Their lines can name keys.
	out := cmd.OutOrStdout()
	report := checkReport{Program: fmt.Sprintf("fairfeed %s %s/%s", version.String(), runtime.GOOS, runtime.GOARCH)}
	lines := out
	if o.json {
		lines = io.Discard
	}
	fmt.Fprintln(lines, report.Program)
	o.config.Progress = func(activity string) { cmd.PrintErrf("%-4s  %s\n", "...", activity) }
	o.config.Report = func(finding check.Finding) {
		report.Findings = append(report.Findings, finding)
		printFinding(lines, finding)
	}
	check.Run(cmd.Context(), o.config)

	failed := slices.DeleteFunc(slices.Clone(report.Findings), func(f check.Finding) bool { return f.Verdict != check.Failed })
	var outcome error
	if cmd.Context().Err() != nil {
		outcome = errors.New("interrupted")
	} else if len(failed) > 0 {
		outcome = errors.New(english.Plural(len(failed), "check has failed", "checks have failed"))
	}
	if report.Passed = outcome == nil; o.json {
		encoder := json.NewEncoder(out)
		encoder.SetIndent("", "  ")
		encoder.SetEscapeHTML(false)
		return errors.Join(encoder.Encode(report), outcome)
	}
	verdict := "No check has failed. "
	if outcome != nil {
		verdict = ""
	}
	_, err := fmt.Fprintf(out, "%sThis report has no row, key or table name, so it can go into a bug report.\n", verdict)
	return errors.Join(err, outcome)
}

func printFinding(out io.Writer, f check.Finding) {
	verdict := string(f.Verdict)
	if f.Verdict == check.Failed || f.Verdict == check.Warned {
		verdict = strings.ToUpper(verdict)
	}
	fmt.Fprintf(out, "%-4s  %-9s  %s\n", verdict, f.Check, notation.Message(f.Detail))
	if f.Remedy != "" {
		fmt.Fprintf(out, "%-4s  %-9s  %s\n", "", "try:", notation.Message(f.Remedy))
	}
}
