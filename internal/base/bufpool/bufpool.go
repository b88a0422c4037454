// Package bufpool reuses short-lived byte buffers. Each garbage collection visits
// every shard and delays live rows meanwhile, so bulk work should not bring one on.
package bufpool

import (
	"math/bits"
	"sync"
)

// Only buffers of up to 1<<maxBits bytes are kept.
const maxBits = 22

// pools[n] holds buffers with a capacity of at least 1<<n.
var pools [maxBits + 1]sync.Pool

// Get returns an empty buffer with room for size bytes, and for less than four times as many.
func Get(size int) []byte {
	n := bits.Len(uint(max(size, 1) - 1))
	if n > maxBits {
		return make([]byte, 0, size)
	}
	if buffer, ok := pools[n].Get().(*[]byte); ok {
		return (*buffer)[:0]
	}
	return make([]byte, 0, 1<<n)
}

// Put takes a buffer that nothing refers to any more. It is optional.
func Put(buffer []byte) {
	if n := bits.Len(uint(cap(buffer))) - 1; n >= 0 && cap(buffer) <= 1<<maxBits {
		pools[n].Put(new(buffer)) // &buffer would allocate even for nil
	}
}

// Grow is slices.Grow by way of Get. Nothing else may refer to buffer.
func Grow(buffer []byte, more int) []byte {
	if len(buffer)+more <= cap(buffer) {
		return buffer
	}
	defer Put(buffer)
	return append(Get(max(len(buffer)+more, 2*len(buffer))), buffer...)
}

// Concat is slices.Concat into a buffer from Get.
func Concat(parts [][]byte) []byte {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	joined := Get(size)
	for _, part := range parts {
		joined = append(joined, part...)
	}
	return joined
}
