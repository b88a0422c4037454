package packing

import (
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/bufpool"
)

const (
	// Compression pays if a frame of leastBytes or more loses one part in leastGain. See journal/zone-bytes.md.
	leastBytes, leastGain = 1 << 10, 8
	// After a frame that did not, restFrames go as they are. So values that are compressed already cost next to nothing.
	restFrames = 32
)

// The options are valid. A process with no zone never makes these.
var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(budget.SmallBytes), zstd.WithEncoderCRC(false))
		return e
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(budget.SmallBytes), zstd.WithDecoderConcurrency(0))
		return d
	})
)

// Compressor compresses one stream's frames, each by itself, where that pays.
type Compressor struct {
	// HasTime reports whether the processors can spare the work.
	HasTime func() bool
	resting int
}

// shrink compresses data in place, and returns its new length.
func (c *Compressor) shrink(data []byte) (n int, shrank bool) {
	if c == nil || len(data) < leastBytes || !c.HasTime() {
		return 0, false
	}
	if c.resting > 0 {
		c.resting--
		return 0, false
	}
	shorter := compressor().EncodeAll(data, bufpool.Get(len(data)+leastBytes))
	defer bufpool.Put(shorter)
	if len(shorter) > len(data)-len(data)/leastGain {
		c.resting = restFrames
		return 0, false
	}
	return copy(data, shorter), true
}
