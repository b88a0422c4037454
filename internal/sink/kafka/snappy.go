package kafka

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/twmb/franz-go/pkg/kgo"
)

const snappyPieceBytes = 64 << 10

// parallelSnappy compresses a batch's pieces side by side, since the client has one goroutine for each broker.
// Snappy's format is a length and then elements that refer only backward, so the pieces' elements can simply be joined.
type parallelSnappy struct{}

func (parallelSnappy) Compress(dst *bytes.Buffer, batch []byte, _ ...kgo.CompressFlag) ([]byte, kgo.CompressionCodecType) {
	pieces, room := slices.Collect(slices.Chunk(batch, snappyPieceBytes)), s2.MaxEncodedLen(min(len(batch), snappyPieceBytes))
	dst.Grow(binary.MaxVarintLen32 + len(pieces)*room)
	out := dst.AvailableBuffer()
	var compressing sync.WaitGroup
	for i := range pieces {
		compress := func() { pieces[i] = s2.EncodeSnappy(out[:cap(out)][binary.MaxVarintLen32+i*room:][:room], pieces[i]) }
		if i < len(pieces)-1 {
			compressing.Go(compress)
		} else {
			compress()
		}
	}
	compressing.Wait()
	out = binary.AppendUvarint(out, uint64(len(batch)))
	for _, piece := range pieces {
		_, lengthBytes := binary.Uvarint(piece)
		out = append(out, piece[lengthBytes:]...)
	}
	return out, kgo.CodecSnappy
}
