package kafka

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/snappy"
)

func TestPiecesOfSnappyAreOneBlock(t *testing.T) {
	random, reused := rand.New(rand.NewPCG(1, 1)), new(bytes.Buffer)
	for _, size := range []int{0, 1, snappyPieceBytes - 1, snappyPieceBytes, snappyPieceBytes + 1, 1 << 20, 5<<20 + 3} {
		for _, alphabet := range []int{1, 3, 256} {
			batch := make([]byte, size)
			for i := range batch {
				batch[i] = byte(random.IntN(alphabet))
			}
			reused.Reset()
			compressed, _ := parallelSnappy{}.Compress(reused, batch)
			if got, err := snappy.DecodeStrict(nil, compressed); err != nil || !bytes.Equal(got, batch) {
				t.Errorf("%d bytes of %d kinds come back as %d: %v", size, alphabet, len(got), err)
			}
		}
	}
}
