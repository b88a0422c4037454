// Command cmd runs the history check for one seed or a range of them. See docs/internals/history-check.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/fairfeed/fairfeed/lab/history"
	"github.com/fairfeed/fairfeed/lab/history/extras"
	"github.com/fairfeed/fairfeed/lab/history/record"
	"github.com/fairfeed/fairfeed/lab/history/rig"
	"github.com/fairfeed/fairfeed/lab/history/verify"
)

func main() {
	_ = os.Setenv("GOTRACEBACK", "crash") // The Go client runs here, and must not recover from a panic.
	rig.ServeIfChild()
	o := history.Options{Extras: extras.Default()}
	flag.Uint64Var(&o.Seed, "seed", 1, "the source of every choice")
	flag.DurationVar(&o.Duration, "duration", 30*time.Second, "how long faults keep starting")
	flag.DurationVar(&o.FaultGap, "fault-gap", time.Second, "mean time between faults of processes, links and shards")
	flag.DurationVar(&o.LongestFault, "longest-fault", rig.UsualLongestFault, "the most time that one such fault lasts")
	flag.StringVar(&o.PullerBin, "puller-bin", "fairfeed", "the fairfeed `program` to check")
	flag.StringVar(&o.UpgradeFrom, "upgrade-from", "", "begin with the last release's fairfeed `program`, and upgrade under load before the faults")
	flag.IntVar(&o.Shards, "shards", 48, "shards that the store starts with")
	flag.IntVar(&o.Writers, "writers", 6, "concurrent writers, besides the one of long transactions")
	flag.IntVar(&o.Subscriptions, "subscriptions", 12, "subscriptions to create")
	flag.IntVar(&o.HeavyBytes, "heavy-bytes", 0, "give one hot key values of up to this many `bytes`")
	flag.BoolVar(&o.ChangeRates, "change-rates", false, "impose and lift scan rates while snapshots are read")
	flag.BoolVar(&o.Zones, "zones", false, "spread the nodes, pullers and consumers over three zones")
	flag.BoolVar(&o.HotStandby, "hot-standby", false, "start the pullers with --hot-standby")
	flag.Var(&o.Extras, "extras", "workloads to add to the basic one: all, none, or some of these `names`: "+extras.Known().String())
	keep := flag.Bool("keep", false, "keep the logs and the record of a run that passes too")
	saved := flag.String("record", "", "play nothing, and judge this history.json `file` of an earlier run")
	var seeds seedRange
	flag.Var(&seeds, "seeds", "play the seeds `FIRST-LAST`, and print a line for each")
	parallel := flag.Int("parallel", 1, "how many of --seeds to play at once")
	flag.Parse()
	if flag.NArg() > 0 || o.Duration <= 0 || o.FaultGap <= 0 || o.LongestFault <= rig.ShortestFault || o.Shards < 4 || o.Writers < 1 || o.Subscriptions < 1 || o.HeavyBytes < 0 || *parallel < 1 {
		refuse("every number must be positive, --shards at least 4, --longest-fault over 100ms, and there are no arguments")
	}
	flag.Visit(func(f *flag.Flag) {
		if f.Name == "seed" && seeds.count > 0 {
			refuse("give --seed or --seeds, not both")
		}
	})
	if *saved != "" {
		judgeSaved(*saved)
		return
	}
	if _, err := exec.LookPath(o.PullerBin); err != nil {
		refuse("--puller-bin: " + err.Error())
	}
	if _, err := exec.LookPath(o.UpgradeFrom); err != nil && o.UpgradeFrom != "" {
		refuse("--upgrade-from: " + err.Error())
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	passed := seeds.count > 0 && checkSeeds(ctx, seeds, *parallel) || seeds.count == 0 && checkSeed(ctx, o, *keep)
	stop()
	if !passed {
		os.Exit(1)
	}
}

func refuse(reason string) {
	fmt.Fprintln(os.Stderr, "error:", reason)
	os.Exit(2)
}

func judgeSaved(file string) {
	var h record.History
	text, err := os.ReadFile(file)
	if err == nil {
		err = json.Unmarshal(text, &h)
	}
	if err != nil {
		refuse("--record: " + err.Error())
	}
	violations := verify.Check(&h).Violations
	for _, v := range violations {
		fmt.Println(v)
	}
	if len(violations) > 0 {
		os.Exit(1)
	}
}

// checkSeed ends its output with the verdict, on one line.
func checkSeed(ctx context.Context, o history.Options, keep bool) (passed bool) {
	summary, err := check(ctx, o, keep)
	if err != nil {
		fmt.Fprintf(os.Stderr, "FAIL seed %d: %v\n", o.Seed, err)
		return false
	}
	fmt.Printf("PASS seed %d: %s\n", o.Seed, summary)
	return true
}

func check(ctx context.Context, o history.Options, keep bool) (summary string, err error) {
	if o.Dir, err = os.MkdirTemp("", fmt.Sprintf("history-%d-", o.Seed)); err != nil {
		return "", err
	}
	fmt.Printf("logs:     %s\n", o.Dir)
	report, err := history.Run(ctx, o)
	if err != nil {
		return "", fmt.Errorf("no verdict: %w; see %s", err, o.Dir)
	}
	fmt.Print(describe(report))
	summary = fmt.Sprintf("%d transactions, %d rows read, %d faults, fresh %s", report.Counts.Committed, report.Counts.Rows, sum(report.Faults), freshness(report))
	if c := report.Counts; c.SinkEpochs > 0 {
		summary += fmt.Sprintf(", %d epochs of sinks, %d bank totals in PostgreSQL", c.SinkEpochs, c.TableTotals)
	}
	if c := report.Counts; c.RowChanges > 0 {
		summary += fmt.Sprintf(", %d typed rows, %d schema changes", c.TypedRows, c.SchemaChanges)
	}
	summary += fmt.Sprintf(", %d shared pages, %d KiB borrowed", report.SharedPages, report.BorrowedBytes>>10)
	if len(report.Played) > 0 {
		summary += "; played: " + tally(report.Played, ", ")
	}
	if len(report.Violations) == 0 && report.Fresh && !keep {
		return summary, os.RemoveAll(o.Dir)
	}
	summary += "; see " + o.Dir
	if len(report.Violations) > 0 {
		broken := map[string]int{}
		for _, v := range report.Violations {
			broken[string(v.Promise)]++
		}
		err = fmt.Errorf("broke %s; %s", tally(broken, ", "), summary)
	}
	return summary, errors.Join(err, save(report, o.Dir))
}

func save(r *history.Report, dir string) error {
	text, err := json.Marshal(r.History)
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(filepath.Join(dir, "history.json"), text, 0o600), os.WriteFile(filepath.Join(dir, "report.txt"), []byte(describe(r)), 0o600))
}

func describe(r *history.Report) string {
	var text strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&text, "%-10s%s\n", label+":", fmt.Sprintf(format, args...))
	}
	c := r.Counts
	line("setting", "%s", r.Setting)
	line("written", "%d transactions committed, %d not; %d changes", c.Committed, c.Aborted, c.Changes)
	line("read", "%d rows, %d of them from snapshots (%d rolling); %d watermarks, %d bank totals", c.Rows, c.SnapshotRows, c.RollingRows, c.Watermarks, c.BankTotals)
	line("shared", "%d pages of snapshots", r.SharedPages)
	line("borrowed", "%d KiB from other pullers' logs", r.BorrowedBytes>>10)
	line("sinks", "%d rows in %d epochs, %d clears, %d deliveries out of turn; %d reads of whole tables, %d bank totals", c.SinkRows, c.SinkEpochs, c.SinkClears, c.OutOfTurn, c.TableReads, c.TableTotals)
	line("tables", "%d rows written; %d read, %d of them from snapshots; %d schema changes read, %d copies compared", c.RowChanges, c.TypedRows, c.TypedSnapshotRows, c.SchemaChanges, c.TypedCopies)
	line("streams", "%d in %d generations (%d imported); %d changes in place, %d acknowledgements, %d rewinds, %d invalid calls, history gone %d times", c.Streams, c.Generations, c.Imports, c.Edits, c.Acks, c.Rewinds, c.Trials, c.HistoryGone)
	line("faults", "%d (%s)", sum(r.Faults), tally(r.Faults, "; "))
	line("played", "%s", tally(r.Played, "; "))
	line("gaps", "%d (%s)", sum(r.Gaps), tally(r.Gaps, "; "))
	line("fresh", "%s after the last fault", freshness(r))
	for _, v := range r.Violations {
		line("broken", "%s", v)
	}
	return text.String()
}

func freshness(r *history.Report) string {
	if r.Fresh {
		return fmt.Sprintf("%.1f s", r.FreshAfter.Seconds())
	}
	return fmt.Sprintf("still not, %.0f s", r.FreshAfter.Seconds())
}

func sum(counts map[string]int) (total int) {
	for _, count := range counts {
		total += count
	}
	return total
}

func tally(counts map[string]int, separator string) string {
	var kinds []string
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		kinds = append(kinds, fmt.Sprintf("%s %d", kind, counts[kind]))
	}
	return strings.Join(kinds, separator)
}
