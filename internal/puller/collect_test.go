package puller

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
)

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

func TestTheLeastMemoryLimitLeavesRoomAboveWhatIsLive(t *testing.T) {
	backlog := make([]byte, 4*minGarbageBytes)
	debug.FreeOSMemory() // the runtime takes free pages over the limit from the room, until it has given them back
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(leastMemoryLimit()))
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	metrics.Read(heap)
	if room := int64(heap[1].Value.Uint64() - heap[0].Value.Uint64()); room < minGarbageBytes/2 || room > 2*minGarbageBytes {
		t.Errorf("%d bytes may be allocated before the next collection", room)
	}
	runtime.KeepAlive(backlog)
}
