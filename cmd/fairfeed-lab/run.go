package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fairfeed/fairfeed/lab/report"
	"github.com/fairfeed/fairfeed/lab/run"
	"github.com/fairfeed/fairfeed/lab/scenario"
)

type runCommand struct {
	options              *run.Options
	sets                 []string
	host                 string
	reportPath, plotPath string
}

func newRunCommand() *cobra.Command {
	c := &runCommand{}
	cmd := &cobra.Command{
		Use:   "run SCENARIO",
		Short: "Play a scenario and judge it",
		Long: `Start a store, pullers and consumers, play the scenario's timeline, check every
row, and clean up. The exit status is 0 if every judged check held, 1 if one
failed, and 2 if the run was invalid or used something unsupported.`,
		Example: `  fairfeed-lab run scenarios/small.yaml --set seed=7 --report small.json
  fairfeed-lab run scenarios/larkspur.yaml --role store --index 3 --of 10 --pd host0:2379`,
		Args: cobra.ExactArgs(1),
		RunE: c.run,
	}
	c.options = newOptions(cmd, &c.sets)
	flags := cmd.Flags()
	flags.StringSliceVar(&c.options.Bases, "basis", []string{scenario.Promise, scenario.Derived, scenario.Goal}, "judge only the checks with these `BASES`")
	flags.StringSliceVar(&c.options.Only, "only", nil, "judge only these `CHECKS`, as in safety,drained,scan_cap")
	flags.StringVar(&c.options.Cores, "cores", run.AutoCores,
		"whether the pullers have cores to themselves, as `own`, shared, or auto: own if timings are judged and there is room")
	flags.StringVar(&c.reportPath, "report", "", "write JSON to `FILE`, and a page of plots beside it")
	flags.StringVar(&c.plotPath, "plot", "", "write the lag plot to `FILE` as SVG")
	flags.BoolVar(&c.options.BareReader, "bare-reader", false, "compare the pullers' CPU with that of a reader that only decodes")
	flags.StringVar(&c.options.Role, "role", "", "on many machines, this one's `ROLE`: "+strings.Join(run.Roles, ", "))
	flags.IntVar(&c.options.Index, "index", 0, "this machine's number among those with its role")
	flags.IntVar(&c.options.Of, "of", 1, "how many machines have its role")
	flags.StringVar(&c.options.PD, "pd", "", "the placement machine's `HOST:PORT`")
	flags.StringVar(&c.host, "host", "", "the `NAME` at which others reach this machine (default: its host name, or loopback if --pd is)")
	cmd.MarkFlagsRequiredTogether("role", "pd")
	return cmd
}

func (c *runCommand) run(cmd *cobra.Command, args []string) error {
	s, err := scenario.Load(args[0], c.sets...)
	if err != nil {
		return err
	}
	if err := errors.Join(c.checkJudging(s), c.checkRole(), checkWritable(c.reportPath), checkWritable(c.plotPath)); err != nil {
		return err
	}
	if err := isolate(cmd.Context(), s, c.options); err != nil {
		return err
	}
	c.options.ProgressEvery = 5 * time.Second
	c.options.Ready = func(pd string, pullers []string) { fmt.Fprintln(os.Stderr, addressLine(pd, pullers)) }
	fmt.Fprintf(os.Stderr, "%s (seed %d): %d nodes, %d shards, %d pullers, %g s\n", s.Name, s.Seed, s.Store.Nodes, s.Store.Shards, s.Pullers.Count, s.Duration)
	outcome, err := run.Run(cmd.Context(), s, *c.options)
	if outcome == nil {
		return err
	}
	if err := errors.Join(c.save(outcome), outcome.Print(os.Stdout)); err != nil {
		return err
	}
	return exitStatus(outcome.ExitStatus())
}

func addressLine(pd string, pullers []string) string {
	return fmt.Sprintf("ready: pd %s, pullers %s", pd, strings.Join(pullers, ","))
}

func (c *runCommand) checkJudging(s *scenario.Scenario) error {
	if !slices.Contains([]string{run.AutoCores, run.OwnCores, run.SharedCores}, c.options.Cores) {
		return fmt.Errorf("--cores %q is not auto, own or shared", c.options.Cores)
	}
	for _, basis := range c.options.Bases {
		if !slices.Contains([]string{scenario.Promise, scenario.Derived, scenario.Goal, scenario.Report}, basis) {
			return fmt.Errorf("--basis %q is not promise, derived, goal or report", basis)
		}
	}
	for _, name := range c.options.Only {
		if !slices.ContainsFunc(s.Pass, func(check scenario.Check) bool { return check.Check == name }) {
			return fmt.Errorf("--only %q: the scenario has no such check", name)
		}
	}
	return nil
}

func (c *runCommand) checkRole() (err error) {
	o := c.options
	switch {
	case o.Role != "" && !slices.Contains(run.Roles, o.Role):
		return fmt.Errorf("--role %q is not one of %s", o.Role, strings.Join(run.Roles, ", "))
	case o.Index < 0 || o.Index >= o.Of:
		return fmt.Errorf("--index %d is not from 0 to below --of %d", o.Index, o.Of)
	case o.Of > 1 && (o.Role == "" || o.Role == run.Placement):
		return errors.New("--of needs --role store, puller or consumer")
	case o.Role == "" && c.host != "":
		return errors.New("--host needs --role")
	case c.host != "":
		o.Host = c.host
	case o.Role != "" && !run.OnLoopback(o.PD):
		o.Host, err = os.Hostname()
	}
	return err
}

// checkWritable finds a mistyped path before the run, not after it.
func checkWritable(path string) error {
	if path == "" {
		return nil
	}
	probe, err := os.CreateTemp(filepath.Dir(path), ".fairfeed-lab-")
	if err != nil {
		return fmt.Errorf("cannot write %s: %w", path, errors.Unwrap(err))
	}
	return errors.Join(probe.Close(), os.Remove(probe.Name()))
}

func (c *runCommand) save(outcome *report.Report) (err error) {
	if c.reportPath != "" {
		err = outcome.Save(c.reportPath)
	}
	if c.plotPath != "" {
		err = errors.Join(err, outcome.SaveLagPlot(c.plotPath))
	}
	return err
}
