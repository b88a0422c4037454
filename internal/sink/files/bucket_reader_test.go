package files

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
)

func TestAnObjectIsReadAcrossAndBeyondItsKeptBlocks(t *testing.T) {
	data, random := make([]byte, (keptBlocks+2)*blockBytes+5), rand.NewChaCha8([32]byte{})
	_, _ = random.Read(data)
	size := int64(len(data))
	file := io.NewSectionReader(&object{fetch: func(from int64) ([]byte, error) { return data[from:min(from+blockBytes, size)], nil }}, 0, size)
	got := make([]byte, blockBytes+3)
	for range 50 {
		offset := rand.New(random).Int64N(size)
		if n, _ := file.ReadAt(got, offset); !bytes.Equal(got[:n], data[offset:min(offset+int64(len(got)), size)]) {
			t.Fatalf("the %d bytes at %d are wrong", n, offset)
		}
	}
}
