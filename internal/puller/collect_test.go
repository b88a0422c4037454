package puller

import "testing"

func TestACollectionIsDueSoonerOnceABacklogIsGone(t *testing.T) {
	last := collection{live: 100, log: 70}
	for _, c := range []struct {
		used, goal, log uint64
		want            bool
	}{
		{450, 500, 70, false}, {451, 500, 70, true},
		{450, 500, 40, false}, // the log's usual swings change nothing
		{240, 500, 10, false}, {241, 500, 10, true},
		{171, 180, 10, true}, // the memory limit still binds
		{200, 90, 10, false}, // past that, the runtime knows best
	} {
		if got := last.nextIsDue(c.used, c.goal, c.log); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
