package bufpool

import (
	"bytes"
	"testing"
)

func TestBuffersAreEmptyAndFit(t *testing.T) {
	sizes := []int{1, 2, 3, 1000, 1024, 1025, 1 << maxBits, 1<<maxBits + 1}
	Put(nil)
	for _, size := range sizes {
		Put(make([]byte, size))
	}
	for _, size := range sizes {
		if buffer := Get(size); len(buffer) != 0 || cap(buffer) < size || cap(buffer) >= 4*size {
			t.Errorf("for %d bytes, got a length of %d and room for %d", size, len(buffer), cap(buffer))
		}
	}
}

func TestConcat(t *testing.T) {
	if joined := Concat([][]byte{[]byte("ab"), nil, []byte("c")}); string(joined) != "abc" {
		t.Errorf("joined %q", joined)
	}
}

func TestGrowKeepsTheContents(t *testing.T) {
	var grown, want []byte
	for size := range 300 {
		grown = Grow(grown, size)
		if cap(grown)-len(grown) < size {
			t.Fatalf("no room for %d more bytes", size)
		}
		more := bytes.Repeat([]byte{byte(size)}, size)
		grown, want = append(grown, more...), append(want, more...)
	}
	if !bytes.Equal(grown, want) {
		t.Error("the contents changed")
	}
}
