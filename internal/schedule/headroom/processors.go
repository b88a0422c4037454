package headroom

import (
	"runtime/metrics"
	"syscall"
	"time"
)

// runQueue senses how long goroutines wait for a processor.
type runQueue struct {
	counts []uint64
}

// delay returns the mean wait since the last call.
func (q *runQueue) delay() time.Duration {
	sample := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(sample)
	waits := sample[0].Value.Float64Histogram()
	var count, seconds float64
	for i, before := range q.counts {
		n := float64(waits.Counts[i] - before)
		count, seconds = count+n, seconds+n*max(waits.Buckets[i], 0)
	}
	q.counts = waits.Counts
	return time.Duration(seconds / max(count, 1) * float64(time.Second))
}

// processorTime returns what the process has used so far.
func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
