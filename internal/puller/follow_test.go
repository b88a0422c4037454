package puller

import (
	"slices"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/tso"
)

func TestResumePointLeavesOutOnlyStragglers(t *testing.T) {
	const now = 1 << 50
	ago := func(seconds int) uint64 { return tso.Add(now, -time.Duration(seconds)*time.Second) }
	for name, c := range map[string]struct {
		behind []int
		want   int
	}{
		"no reader":              {nil, 0},
		"one reader":             {[]int{40}, 40},
		"readers close together": {[]int{1, 2, 9}, 9},
		"one of two has stalled": {[]int{1, 90}, 1},
		"one of many has":        {[]int{1, 1, 2, 2, 3, 90}, 3},
		"most have":              {[]int{1, 30, 45, 50, 55, 120}, 55},
	} {
		var positions []uint64
		for _, seconds := range slices.Backward(c.behind) {
			positions = append(positions, ago(seconds))
		}
		if got := resumePoint(positions, now); got != ago(c.want) {
			t.Errorf("%s: resumes %s ago, want %d s", name, tso.Sub(now, got), c.want)
		}
	}
}
