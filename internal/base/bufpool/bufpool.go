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

// Pool is the same buffers in the form in which gRPC wants them.
type Pool struct{}

// Get returns a buffer of that length, with whatever it last held.
func (Pool) Get(length int) *[]byte {
	n := bits.Len(uint(max(length, 1) - 1))
	if n > maxBits {
		return new(make([]byte, length))
	}
	buffer, ok := pools[n].Get().(*[]byte)
	if !ok {
		return new(make([]byte, length, 1<<n))
	}
	*buffer = (*buffer)[:length]
	return buffer
}

// Put takes a buffer that nothing refers to any more.
func (Pool) Put(buffer *[]byte) {
	if size := cap(*buffer); size > 0 && size <= 1<<maxBits {
		pools[bits.Len(uint(size))-1].Put(buffer)
	}
}

// Get returns an empty buffer with room for size bytes, and for less than four times as many.
func Get(size int) []byte { return (*Pool{}.Get(size))[:0] }

// Put takes a buffer that nothing refers to any more. It is optional.
func Put(buffer []byte) {
	if cap(buffer) > 0 {
		Pool{}.Put(new(buffer)) // &buffer would allocate even for nil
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
