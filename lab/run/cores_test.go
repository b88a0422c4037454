package run

import (
	"testing"

	"github.com/fairfeed/fairfeed/lab/judge"
	"github.com/fairfeed/fairfeed/lab/scenario"
)

func TestTheLabKeepsOffThePullersCoresOnlyWhereTimingsAreJudged(t *testing.T) {
	s, err := scenario.Load("../../scenarios/larkspur.yaml")
	if err != nil {
		t.Fatal(err)
	}
	untimed := []string{"safety", "drained", "scan_cap"}
	for name, c := range map[string]struct {
		Options
		only        []string
		cores, want int
		refused     bool
	}{
		"timed":               {Options: Options{Cores: AutoCores}, cores: 32, want: 20},
		"untimed":             {Options: Options{Cores: AutoCores}, only: untimed, cores: 32},
		"no room":             {Options: Options{Cores: AutoCores}, cores: 15},
		"shared":              {Options: Options{Cores: SharedCores}, cores: 32},
		"own":                 {Options: Options{Cores: OwnCores}, only: untimed, cores: 13, want: 1},
		"own, with no room":   {Options: Options{Cores: OwnCores}, cores: 12, refused: true},
		"a machine of nodes":  {Options: Options{Cores: AutoCores, Role: Store, Host: "node1"}, cores: 2, want: 2},
		"a puller's machine":  {Options: Options{Cores: AutoCores, Role: Puller, Host: "node1"}, cores: 2},
		"roles on a loopback": {Options: Options{Cores: AutoCores, Role: Store, Host: "127.0.0.1"}, cores: 32},
	} {
		c.Selection = judge.Selection{Bases: []string{scenario.Promise, scenario.Derived}, Only: c.only}
		got, err := (&machine{Options: c.Options, scenario: s}).labsShare(c.cores)
		if got != c.want || (err != nil) != c.refused {
			t.Errorf("%s: the lab got %d cores (%v), want %d", name, got, err, c.want)
		}
	}
}
