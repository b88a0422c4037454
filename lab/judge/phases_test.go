package judge

import (
	"reflect"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/lab/clock"
	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/report"
	"github.com/fairfeed/fairfeed/lab/store/control"
)

// Ten nodes scan with one of their two slots. Nine take 5 s, and the last has twice their pages.
func TestPhasesShowTheTailAndWhatWasIdle(t *testing.T) {
	e := healthy()
	e.Traces[0].Requested, e.Traces[0].FirstLive = -4, -3.5
	e.Store.Nodes = make([][]control.Second, 10)
	for node := range e.Store.Nodes {
		for at := 1; at < 11; at++ {
			s := control.Second{At: clock.Add(zero, float64(at))}
			if at < 6 || node == 7 {
				s.PagesServed, s.PageTime = 10, time.Second
			}
			e.Store.Nodes[node] = append(e.Store.Nodes[node], s)
		}
	}
	e.Cores = []Cores{{Own: 4, All: 6}}
	for at := range 30 {
		lab := proc.CoreTime{}.Plus(float64(at), proc.CoreTime{Busy: 1, Total: 4})
		all := lab.Plus(float64(at), proc.CoreTime{Busy: 1.5, Kernel: 0.4, Withheld: 0.1, Disk: 0.2, Total: 2})
		e.Cores[0].Samples = append(e.Cores[0].Samples, CoreSample{At: float64(at), Own: lab, All: all})
	}
	want := []report.Phase{
		{Name: "cold start", FromS: -4, Units: "consumers", Count: 1, HalfS: 0.5, NinetyS: 0.5, LastS: 0.5, Last: "old"},
		{
			Name: "scan", FromS: 1, Units: "nodes", Count: 10, HalfS: 5, NinetyS: 5, LastS: 10,
			Last: "node 7, with 2.00 times the median's tasks, each 1.00 times as long, and its slots 50% idle",
			Spent: []string{
				"the store's slots: 50% pages, 0% catch-ups, 50% waiting for a request",
				"lab cores: 1.0 in programs, 0.0 in the kernel, 0.0 waiting for a disk, 0.0 withheld, 3.0 idle",
				"puller cores: 1.0 in programs, 0.4 in the kernel, 0.2 waiting for a disk, 0.1 withheld, 0.3 idle",
			},
		},
		{Name: "catch-up", FromS: 11, Units: "consumers", Count: 1, Last: "new"},
	}
	if got := Run(parse(t, "safety, subs: all"), e, everything).Phases; !reflect.DeepEqual(got, want) {
		t.Errorf("got  %#v\nwant %#v", got, want)
	}
}
