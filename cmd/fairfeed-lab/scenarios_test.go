package main

import (
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/lab/scenario"
)

// quickScenarios have small stores and take under a minute each.
var quickScenarios = []string{
	"abandoned-transaction", "changing-replica", "crash-in-scan", "history-gone", "idle-leader-change", "large-rows",
	"metadata-outage", "newcomers", "out-of-order", "over-capacity", "silent-shards", "small-tables",
	"store/empty", "store/imports", "store/odd-routes", "store/pipelined", "store/r-keys", "store/r-keys-without-pause",
}

// playedAlone would be starved by the others. Two fail if they outlast their store's short history, and one moves gigabytes.
var playedAlone = []string{"changing-replica", "history-gone", "large-rows"}

func skipOnFewCores(t *testing.T) {
	const minCores = 8
	if testing.Short() || runtime.GOMAXPROCS(0) < minCores && os.Getenv("CI") != "true" {
		t.Skipf("it takes minutes on fewer than %d cores; set CI=true to play it all the same", minCores)
	}
}

// The member of PD that the pullers were started with leaves, and its etcd with it. A subscription is created afterwards.
func TestPullersFollowPlacementsMembers(t *testing.T) {
	skipOnFewCores(t)
	t.Parallel()
	lab(t, 0, "run", "../../scenarios/store/replaced-placement.yaml", "--only", "safety,live,drained", "--cores", "shared",
		"--set", "timeline.0.for_s=17", "--set", "timeline.1.at_s=19", "--set", "drain_s=120", "--set", "wall_limit_s=240")
}

func TestQuickScenarios(t *testing.T) {
	skipOnFewCores(t)
	for _, name := range quickScenarios {
		t.Run(name, func(t *testing.T) {
			if !slices.Contains(playedAlone, name) {
				t.Parallel()
			}
			path := "../../scenarios/" + name + ".yaml"
			checks := must(scenario.Load(path)).Pass
			judged := slices.DeleteFunc(strings.Split(untimed, ","), func(name string) bool {
				return !slices.ContainsFunc(checks, func(c scenario.Check) bool { return c.Check == name })
			})
			lab(t, 0, "run", path, "--only", strings.Join(judged, ","),
				"--set", "pullers.cores=2", "--set", "drain_s=120", "--set", "wall_limit_s=240")
		})
	}
}
