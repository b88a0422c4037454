package memory

import "context"

// Sweeper returns a function for work that has a budget of its own, but could make garbage faster than
// it is collected. It returns once no garbage is in the way of so many bytes, or a sweep has done what it can.
func Sweeper(heapBytes int64) func(ctx context.Context, bytes int64) {
	return newHeap(heapBytes).awaitSweep
}
