package node

import (
	"math/bits"
	"sync"

	"google.golang.org/grpc/mem"
)

// pool holds buffers whose sizes are powers of two. Messages are built in them, so unlike gRPC's pools it does not clear them.
type pool [bits.UintSize]sync.Pool

var buffers pool

// smallestBuffer is above the size that gRPC leaves to the collector.
const smallestBuffer = 2 << 10

func (p *pool) Get(length int) *[]byte {
	tier := bits.Len(uint(max(length, smallestBuffer) - 1))
	b, ok := p[tier].Get().(*[]byte)
	if !ok {
		return new(make([]byte, length, 1<<tier))
	}
	*b = (*b)[:length]
	return b
}

func (p *pool) Put(b *[]byte) {
	if cap(*b) >= smallestBuffer {
		p[bits.Len(uint(cap(*b)))-1].Put(b)
	}
}

// reserve returns b with room for so many more bytes. If it has to move, its old space is reused.
func reserve(b []byte, more int) []byte {
	if cap(b)-len(b) >= more {
		return b
	}
	larger := append((*buffers.Get(len(b) + more))[:0], b...)
	if b != nil {
		buffers.Put(new(b))
	}
	return larger
}

// handOver gives up b. A short message is copied, so that a long queue of them wastes no memory.
func handOver(b []byte) mem.Buffer {
	if mem.IsBelowBufferPoolingThreshold(len(b)) {
		defer buffers.Put(&b)
		return mem.Copy(b, &buffers)
	}
	return mem.NewBuffer(&b, &buffers)
}
