package main

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/lab/report"
	"github.com/fairfeed/fairfeed/lab/run"
	"github.com/fairfeed/fairfeed/lab/scenario"
)

//go:embed campaign.yaml
var campaignScenario []byte

type campaign struct {
	options    *run.Options
	args, sets []string
	seeds      string
	parallel   int

	mu struct {
		sync.Mutex
		played, faults int
		rows           float64
		failed         []uint64
		status         int
	}
}

func newCampaignCommand() *cobra.Command {
	c := &campaign{}
	cmd := &cobra.Command{
		Use:   "campaign [SCENARIO]",
		Short: "Play random faults under many seeds",
		Long: `Play a scenario once for each seed. The built-in one draws overlapping kills,
pauses, partitions, lost disks, splits and merges on a small store. It demands
safety, and that every subscription is fresh within 30 s of the last fault.
With --keep, each failing seed leaves its logs and report in a directory of its own.`,
		Example: "  fairfeed-lab campaign --seeds 1-200 --parallel 16 --keep failures",
		Args:    cobra.MaximumNArgs(1),
		RunE:    c.run,
	}
	c.options = newOptions(cmd, &c.sets)
	cmd.Flags().StringVar(&c.seeds, "seeds", "1-4", "one seed, or the `FIRST-LAST` of several")
	cmd.Flags().IntVar(&c.parallel, "parallel", 1, "how many seeds to play at once")
	return cmd
}

func parseSeeds(text string) (first, last uint64, err error) {
	from, to, several := strings.Cut(text, "-")
	if !several {
		to = from
	}
	first, firstErr := strconv.ParseUint(from, 10, 63)
	last, lastErr := strconv.ParseUint(to, 10, 63)
	if firstErr != nil || lastErr != nil || last < first {
		return 0, 0, fmt.Errorf("--seeds %q is not a number or a rising FIRST-LAST", text)
	}
	return first, last, nil
}

func (c *campaign) run(cmd *cobra.Command, args []string) error {
	first, last, err := parseSeeds(c.seeds)
	if err != nil {
		return err
	}
	if c.parallel < 1 {
		return fmt.Errorf("--parallel %d is not positive", c.parallel)
	}
	s, err := loadOr(campaignScenario, args, c.sets)
	if err != nil {
		return err
	}
	if err := isolate(cmd.Context(), s, c.options); err != nil {
		return err
	}
	c.args, c.options.Lean, c.options.Cores = args, true, run.SharedCores
	runtime.GOMAXPROCS(min(c.parallel, runtime.GOMAXPROCS(0)))
	playing, ctx := errgroup.WithContext(cmd.Context())
	playing.SetLimit(c.parallel)
	for seed := first; seed <= last && ctx.Err() == nil; seed++ {
		playing.Go(func() error { return c.play(ctx, seed, first == last) })
	}
	if err := playing.Wait(); err != nil {
		return err
	}
	slices.Sort(c.mu.failed)
	fmt.Printf("seeds %s: %d played, %d faults, %.0f rows checked, %d failed %v\n", c.seeds, c.mu.played, c.mu.faults, c.mu.rows, len(c.mu.failed), c.mu.failed)
	if len(c.mu.failed) > 0 {
		again := slices.Concat([]string{c.options.LabBin, "campaign"}, args, []string{"--seeds", fmt.Sprint(c.mu.failed[0]), "--keep", "logs"})
		for _, set := range c.sets {
			again = append(again, "--set", shellWord(set))
		}
		fmt.Println("to play one again, with its faults listed:", strings.Join(again, " "))
	}
	return exitStatus(c.mu.status)
}

func (c *campaign) play(ctx context.Context, seed uint64, alone bool) error {
	s, err := loadOr(campaignScenario, c.args, append(slices.Clone(c.sets), fmt.Sprint("seed=", seed)))
	if err != nil {
		return err
	}
	options := *c.options
	options.Bases, options.ProgressEvery = []string{scenario.Promise, scenario.Derived}, 5*time.Second
	if options.Keep != "" {
		options.Keep = filepath.Join(options.Keep, fmt.Sprint("seed-", seed))
	}
	faults := s.Faults()
	if alone {
		for _, e := range faults {
			fmt.Printf("at %5.2f s for %4.2f s: %s\n", e.At, e.For, e)
		}
	} else {
		options.Progress = io.Discard
	}
	outcome, _ := run.Run(ctx, s, options) // the report has the error
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return errors.Join(c.tally(outcome, len(faults), alone), keepFailure(outcome, options.Keep, alone))
}

func (c *campaign) tally(outcome *report.Report, faults int, alone bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.mu.played, c.mu.faults, c.mu.rows = c.mu.played+1, c.mu.faults+faults, c.mu.rows+outcome.Figures["rows_delivered"]
	if !outcome.Passed {
		c.mu.failed, c.mu.status = append(c.mu.failed, outcome.Seed), max(c.mu.status, outcome.ExitStatus())
	}
	if alone {
		return outcome.Print(os.Stdout)
	}
	_, err := fmt.Printf("%s; %d faults\n%s", outcome.Summary(), faults, outcome.Failures())
	return err
}

// keepFailure adds the report to a seed's logs, or removes those of one that passed among many.
func keepFailure(outcome *report.Report, dir string, alone bool) error {
	switch {
	case dir == "":
		return nil
	case outcome.Passed && !alone:
		return os.RemoveAll(dir)
	}
	return outcome.Save(filepath.Join(dir, "report.json"))
}
