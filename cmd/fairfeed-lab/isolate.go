package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"

	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/run"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/shaper"
)

// isolatedVariable tells the lab that it was started by isolate.
const isolatedVariable = "FAIRFEED_LAB_ISOLATED"

// isolate gives a scenario with links its hub. That takes running the whole
// command again in a network namespace, whose exit status is then the error.
// Where namespaces are not allowed, the run reports why it was not run.
func isolate(ctx context.Context, s *scenario.Scenario, options *run.Options) error {
	if !s.HasLinks() || options.Role != "" {
		return nil
	}
	if os.Getenv(isolatedVariable) != "" {
		options.Hub, options.HubErr = shaper.NewHub()
		fmt.Fprintf(os.Stderr, "the run has a network of its own; to reach it: nsenter --net --target %d\n", os.Getpid())
		return nil
	}
	cmd := exec.Command(options.LabBin, os.Args[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), isolatedVariable+"=1"), os.Stdout, os.Stderr
	shaper.Isolate(cmd)
	process, err := proc.Start(cmd)
	if err != nil {
		options.HubErr = fmt.Errorf("they need root or user namespaces: %w", err)
		return nil
	}
	defer context.AfterFunc(ctx, process.Terminate)()
	<-process.Done()
	if !cmd.ProcessState.Exited() {
		return fmt.Errorf("the isolated lab ended: %v", cmd.ProcessState)
	}
	return exitStatus(cmd.ProcessState.ExitCode())
}
