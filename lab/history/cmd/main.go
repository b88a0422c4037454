// Command cmd runs the history check for one seed. See docs/history-check.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/fairfeed/fairfeed/lab/history"
	"github.com/fairfeed/fairfeed/lab/history/rig"
)

func main() {
	rig.ServeIfChild()
	var o history.Options
	flag.Uint64Var(&o.Seed, "seed", 1, "the source of every choice")
	flag.DurationVar(&o.Duration, "duration", 30*time.Second, "how long faults keep starting")
	flag.DurationVar(&o.FaultGap, "fault-gap", time.Second, "mean time between faults of processes, links and shards")
	flag.DurationVar(&o.LongestFault, "longest-fault", rig.UsualLongestFault, "the most time that one such fault lasts")
	flag.StringVar(&o.PullerBin, "puller-bin", "fairfeed", "the fairfeed `program` to check")
	flag.IntVar(&o.Shards, "shards", 48, "shards that the store starts with")
	flag.IntVar(&o.Writers, "writers", 6, "concurrent writers, besides the one of long transactions")
	flag.IntVar(&o.Subscriptions, "subscriptions", 12, "subscriptions to create")
	flag.IntVar(&o.HeavyBytes, "heavy-bytes", 0, "give one hot key values of up to this many `bytes`")
	flag.BoolVar(&o.ChangeRates, "change-rates", false, "impose and lift scan rates while snapshots are read")
	keep := flag.Bool("keep", false, "keep the logs and the record of a run that passes too")
	flag.Parse()
	if flag.NArg() > 0 || o.Duration <= 0 || o.FaultGap <= 0 || o.LongestFault <= rig.ShortestFault || o.Shards < 4 || o.Writers < 1 || o.Subscriptions < 1 || o.HeavyBytes < 0 {
		fmt.Fprintln(os.Stderr, "error: every number must be positive, --shards at least 4, --longest-fault over 100ms, and there are no arguments")
		os.Exit(2)
	}
	if err := check(o, *keep); err != nil {
		fmt.Fprintf(os.Stderr, "FAIL seed %d: %v\n", o.Seed, err)
		os.Exit(1)
	}
	fmt.Printf("PASS seed %d\n", o.Seed)
}

func check(o history.Options, keep bool) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if o.Dir, err = os.MkdirTemp("", fmt.Sprintf("history-%d-", o.Seed)); err != nil {
		return err
	}
	fmt.Printf("logs:     %s\n", o.Dir)
	report, err := history.Run(ctx, o)
	if err != nil {
		return fmt.Errorf("no verdict: %w", err)
	}
	show(report)
	if len(report.Violations) > 0 {
		return errors.Join(errors.New("promises were broken; history.json in the logs holds the record"), save(report, o.Dir))
	}
	if keep || !report.Fresh {
		return save(report, o.Dir)
	}
	return os.RemoveAll(o.Dir)
}

func save(r *history.Report, dir string) error {
	text, err := json.Marshal(r.History)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "history.json"), text, 0o600)
}

func show(r *history.Report) {
	c := r.Counts
	fmt.Printf("setting:  %s\n", r.Setting)
	fmt.Printf("written:  %d transactions committed, %d not; %d changes\n", c.Committed, c.Aborted, c.Changes)
	fmt.Printf("read:     %d rows, %d of them from snapshots; %d watermarks, %d bank totals\n", c.Rows, c.SnapshotRows, c.Watermarks, c.BankTotals)
	fmt.Printf("streams:  %d in %d generations; %d acknowledgements, %d rewinds, history gone %d times\n", c.Streams, c.Generations, c.Acks, c.Rewinds, c.HistoryGone)
	var kinds []string
	total := 0
	for _, kind := range slices.Sorted(maps.Keys(r.Faults)) {
		kinds, total = append(kinds, fmt.Sprintf("%s %d", kind, r.Faults[kind])), total+r.Faults[kind]
	}
	fmt.Printf("faults:   %d (%s)\n", total, strings.Join(kinds, "; "))
	if r.Fresh {
		fmt.Printf("fresh:    %.1f s after the last fault\n", r.FreshAfter.Seconds())
	} else {
		fmt.Printf("fresh:    still not, %.0f s after the last fault\n", r.FreshAfter.Seconds())
	}
	for _, v := range r.Violations {
		fmt.Printf("broken:   %s\n", v)
	}
}
