package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// seedRange is a flag.Value that reads FIRST-LAST.
type seedRange struct{ first, count uint64 }

func (r *seedRange) String() string { return "" }

func (r *seedRange) Set(text string) error {
	from, to, _ := strings.Cut(text, "-")
	first, firstErr := strconv.ParseUint(from, 10, 63)
	last, lastErr := strconv.ParseUint(to, 10, 63)
	if firstErr != nil || lastErr != nil || last < first {
		return errors.New("want FIRST-LAST, as in 100-119")
	}
	*r = seedRange{first, last - first + 1}
	return nil
}

// checkSeeds plays each seed in a copy of this program with the same flags, and prints its verdict.
func checkSeeds(ctx context.Context, seeds seedRange, parallel int) (passed bool) {
	var args []string
	flag.Visit(func(f *flag.Flag) {
		if f.Name != "seeds" {
			args = append(args, fmt.Sprintf("--%s=%s", f.Name, f.Value))
		}
	})
	var passes atomic.Uint64
	var runs errgroup.Group
	runs.SetLimit(parallel)
	for seed := seeds.first; seed < seeds.first+seeds.count && ctx.Err() == nil; seed++ {
		runs.Go(func() error {
			verdict, ok := checkApart(ctx, seed, args)
			fmt.Println(verdict)
			if ok {
				passes.Add(1)
			}
			return nil
		})
	}
	_ = runs.Wait()
	fmt.Printf("%d of %d seeds passed\n", passes.Load(), seeds.count)
	return passes.Load() == seeds.count
}

// checkApart returns a seed's last line, or all that it printed if it crashed.
func checkApart(ctx context.Context, seed uint64, args []string) (verdict string, passed bool) {
	self, err := os.Executable()
	var output []byte
	if err == nil {
		cmd := exec.CommandContext(ctx, self, append([]string{fmt.Sprint("--seed=", seed)}, args...)...)
		cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
		output, err = cmd.CombinedOutput()
	}
	text := strings.TrimSpace(string(output))
	last := text[strings.LastIndexByte(text, '\n')+1:]
	if err != nil && !strings.HasPrefix(last, "FAIL seed") {
		return fmt.Sprintf("FAIL seed %d: no verdict: %v\n%s", seed, err, text), false
	}
	return last, err == nil
}
