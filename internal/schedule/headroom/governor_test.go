package headroom

import (
	"strings"
	"testing"
	"time"
)

func TestAPathThatHasClearedIsNotSaidToBeNeeded(t *testing.T) {
	const path = "the path of puller a:1 from storage node 4"
	g := New(Config{Self: "a:1", Memory: 64 << 20})
	g.giveWayLocked("4", "", time.Now())
	reasonAfter := func(steps int, giveWay bool) string {
		for range steps {
			g.newcomers.step(giveWay, 1<<20)
		}
		g.limitLocked(g.Reads, &g.inbound, leastReadBytes, minReadQuantum)
		return g.Reads.shortage
	}
	if reason := reasonAfter(window, false); reason != "" {
		t.Errorf("before it gave way, a newcomer waits for %q", reason)
	}
	if reason := reasonAfter(window, true); !strings.Contains(reason, "which need "+path) {
		t.Errorf("while it gives way, a newcomer waits for %q", reason)
	}
	if reason := reasonAfter(window, false); !strings.Contains(reason, "recover") || !strings.Contains(reason, "lately needed "+path) {
		t.Errorf("once the path has cleared, a newcomer waits for %q", reason)
	}
	if reason := reasonAfter(int(forgetAfter/step), false); reason != "" {
		t.Errorf("with its rate back, a newcomer waits for %q", reason)
	}
}
