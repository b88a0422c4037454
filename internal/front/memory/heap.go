package memory

import (
	"context"
	"runtime"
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
	limit int64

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
	return &heap{limit: limit, samples: []metrics.Sample{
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

// awaitsCollection reports whether so many more bytes would come near the limit beside garbage that is worth collecting.
func (h *heap) awaitsCollection(bytes int64) bool {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	objects, live := int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64())
	return objects+bytes > h.limit/4*3 && objects-live > h.limit/8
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
func (h *heap) collect() bool {
	began := time.Now()
	h.mu.Lock()
	if began.Before(h.mayCollectAt) {
		h.mu.Unlock()
		return false
	}
	h.mayCollectAt = began.Add(requestPatience)
	h.spent = [2]int64{0, h.spent[0] + h.spent[1]}
	h.mu.Unlock()

	runtime.GC()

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
