package memory

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

const (
	// usableShare of the heap may be promised. The collector needs the rest to work in.
	usableShare = 0.9
	// A request waits up to requestPatience for others to finish, and looks again every retryInterval.
	requestPatience, retryInterval = 10 * time.Second, 20 * time.Millisecond
	// collectionRest keeps the collections that admission asks for to a fifth of the time.
	collectionRest = 4
)

// heap promises room in the Go heap. What a promise was spent on shows only after
// a collection, so it goes on counting until then.
type heap struct {
	limit     int64
	footprint func() footprint

	mu sync.Mutex
	// promised is to work in progress. The two sums in spent are of work that has ended
	// since the last collection, and before it: that one may have been under way.
	promised int64
	spent    [2]int64
	// measured is what the last collection left, and the goroutines' stacks.
	measured     int64
	collections  uint64
	samples      []metrics.Sample
	mayCollectAt time.Time
}

func newHeap(limit int64) *heap {
	return &heap{limit: limit, footprint: measureFootprint, samples: []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
	}}
}

// fullness returns the share of the limit that is known to be in use.
func (h *heap) fullness() float64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.measureLocked()
	return float64(h.measured) / float64(h.limit)
}

// unused returns what could be promised if no promise had been made.
func (h *heap) unused() int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return int64(usableShare*float64(h.limit)) - h.measured
}

// footprint is the memory that the runtime has from the system at one moment.
type footprint struct {
	// inUse counts garbage too, and the runtime's own memory, which is a quarter of a small limit. idle is resident, and unused.
	inUse, garbage, idle int64
}

// overdraws is true when a runtime that is short of CPU has given up its limit. It then keeps idle pages beside the new ones that it takes.
func (f footprint) overdraws(limit int64) bool { return f.inUse+f.idle > limit+limit/16 }

func measureFootprint() footprint {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"},
	}
	metrics.Read(samples)
	at := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	return footprint{inUse: at(0) - at(1) - at(2), garbage: at(3) - at(4), idle: at(2)}
}

// outlook says whether so many more bytes would come near the limit, and whether a sweep would then be worth waiting for.
func (h *heap) outlook(bytes int64) (crowded, littered bool) {
	now := h.footprint()
	overdrawn := now.overdraws(h.limit)
	crowded = overdrawn || now.inUse+bytes > int64(usableShare*float64(h.limit))
	return crowded, crowded && now.garbage > h.limit/8 || overdrawn && now.idle > h.limit/16
}

// sweep collects, and returns idle pages to the system if they pass the limit. It reports false if that was done too lately.
func (h *heap) sweep() bool {
	if h.footprint().overdraws(h.limit) {
		return h.collectBy(debug.FreeOSMemory)
	}
	return h.collect()
}

// awaitSweep returns once no litter is in the way of so many bytes, or a sweep has done what it can.
func (h *heap) awaitSweep(ctx context.Context, bytes int64) {
	for {
		if _, littered := h.outlook(bytes); !littered || h.sweep() || !wait.Sleep(ctx, retryInterval) {
			return
		}
	}
}

func (h *heap) measureLocked() {
	metrics.Read(h.samples)
	h.measured = int64(h.samples[0].Value.Uint64() + h.samples[1].Value.Uint64())
	switch collections := h.samples[2].Value.Uint64(); collections - h.collections {
	case 0:
	case 1:
		h.collections, h.spent = collections, [2]int64{0, h.spent[0]}
	default:
		h.collections, h.spent = collections, [2]int64{}
	}
}

// promise waits until the heap has room for so many bytes, and spare more.
// Call done, once or more, when they have been allocated.
func (h *heap) promise(ctx context.Context, bytes, spare int64) (done func(), _ error) {
	done = sync.OnceFunc(func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.promised, h.spent[0] = h.promised-bytes, h.spent[0]+bytes
	})
	if free, _ := h.tryPromise(bytes, spare); bytes <= free {
		return done, nil
	}
	for deadline := time.Now().Add(requestPatience); ; {
		collected := h.collect()
		free, busy := h.tryPromise(bytes, spare)
		switch {
		case bytes <= free:
			return done, nil
		case collected && !busy || bytes > h.limit || time.Now().After(deadline):
			return nil, status.Errorf(codes.ResourceExhausted, "this needs about %s of memory, and the puller has %s left within its --memory-limit; "+
				"try again or at another puller, send less, or raise the limit", humanize.IBytes(uint64(bytes)), humanize.IBytes(uint64(max(free, 0))))
		case !wait.Sleep(ctx, retryInterval):
			return nil, status.FromContextError(ctx.Err()).Err()
		}
	}
}

// tryPromise makes the promise if bytes is at most free. busy says that other work may yet free more.
func (h *heap) tryPromise(bytes, spare int64) (free int64, busy bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	unmeasured := h.promised + h.spent[0] + h.spent[1]
	free = int64(usableShare*float64(h.limit)) - h.measured - unmeasured - spare
	if spare == 0 {
		free = max(free, assuredBytes-h.promised)
	}
	if bytes <= free {
		h.promised += bytes
	}
	return free, bytes <= free+unmeasured
}

// collect measures the heap afresh, unless that was done too lately.
func (h *heap) collect() bool { return h.collectBy(runtime.GC) }

func (h *heap) collectBy(collect func()) bool {
	began := time.Now()
	h.mu.Lock()
	if began.Before(h.mayCollectAt) {
		h.mu.Unlock()
		return false
	}
	h.mayCollectAt = began.Add(requestPatience)
	h.spent = [2]int64{0, h.spent[0] + h.spent[1]}
	h.mu.Unlock()

	collect()

	h.mu.Lock()
	defer h.mu.Unlock()
	h.measureLocked()
	h.mayCollectAt = time.Now().Add(collectionRest * time.Since(began))
	return true
}

// promises are ended together. The zero value holds none.
type promises struct {
	mu   sync.Mutex
	done []func()
}

func (p *promises) add(done func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.done = append(p.done, done)
}

func (p *promises) end() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, done := range p.done {
		done()
	}
	p.done = nil
}
