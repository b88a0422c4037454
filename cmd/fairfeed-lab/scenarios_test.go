package main

import (
	"os"
	"runtime"
	"testing"
)

// quickScenarios have small stores and take under 40 s each.
var quickScenarios = []string{
	"abandoned-transaction", "crash-in-scan", "history-gone", "idle-leader-change", "large-rows",
	"metadata-outage", "newcomers", "out-of-order", "over-capacity", "silent-shards",
}

func TestQuickScenarios(t *testing.T) {
	const minCores = 8
	if testing.Short() || runtime.GOMAXPROCS(0) < minCores && os.Getenv("CI") != "true" {
		t.Skipf("it takes minutes on fewer than %d cores; set CI=true to play it all the same", minCores)
	}
	for _, name := range quickScenarios {
		t.Run(name, func(t *testing.T) {
			// Its store keeps ten seconds of history, which a consumer that is short of CPU would outlive.
			if name != "history-gone" {
				t.Parallel()
			}
			lab(t, 0, "run", "../../scenarios/"+name+".yaml", "--only", untimed,
				"--set", "pullers.cores=2", "--set", "drain_s=120", "--set", "wall_limit_s=240")
		})
	}
}
