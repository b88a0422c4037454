package workload

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

const golden = 0x9e3779b97f4a7c15

// Hash mixes two numbers into one that looks random.
func Hash(a, b uint64) uint64 {
	x := a + (b+1)*golden
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// unit maps the low 32 bits of a hash to [0, 1).
func unit(hash uint64) float64 { return float64(uint32(hash)) / (1 << 32) }

// noise returns a word of a value: the i-th has x = seed + i*golden. One multiplication is enough to defeat compression.
func noise(x uint64) uint64 {
	hi, lo := bits.Mul64(x, x^0xe7037ed1a0b428db)
	return hi ^ lo
}

// Multiples of golden, for loops that take four words at a time.
const golden2, golden3, golden4 = 2 * golden % (1 << 64), 3 * golden % (1 << 64), 4 * golden % (1 << 64)

// AppendValue appends the value of a version to dst; a delete has none.
func (v Version) AppendValue(dst []byte) []byte {
	if v.form != nil {
		return v.appendTiDBValue(dst)
	}
	if v.prose {
		return appendProse(dst, v.seed, v.Size)
	}
	n := len(dst)
	dst = slices.Grow(dst, v.Size)[:n+v.Size]
	rest, x, le := dst[n:], v.seed, binary.LittleEndian
	for ; len(rest) > 32; rest, x = rest[32:], x+golden4 {
		le.PutUint64(rest, noise(x))
		le.PutUint64(rest[8:], noise(x+golden))
		le.PutUint64(rest[16:], noise(x+golden2))
		le.PutUint64(rest[24:], noise(x+golden3))
	}
	for ; len(rest) >= 8; rest, x = rest[8:], x+golden {
		le.PutUint64(rest, noise(x))
	}
	for j, word := 0, noise(x); j < len(rest); j, word = j+1, word>>8 {
		rest[j] = byte(word)
	}
	return dst
}

// HasValue reports whether value is, byte for byte, the value of v.
func (v Version) HasValue(value []byte) bool {
	if len(value) != v.Size {
		return false
	}
	if v.form != nil || v.prose {
		var space [1 << 10]byte
		return bytes.Equal(value, v.AppendValue(space[:0]))
	}
	var diff uint64
	x, le := v.seed, binary.LittleEndian
	for ; len(value) > 32; value, x = value[32:], x+golden4 {
		diff |= (le.Uint64(value) ^ noise(x)) | (le.Uint64(value[8:]) ^ noise(x+golden)) |
			(le.Uint64(value[16:]) ^ noise(x+golden2)) | (le.Uint64(value[24:]) ^ noise(x+golden3))
	}
	for ; len(value) >= 8; value, x = value[8:], x+golden {
		diff |= le.Uint64(value) ^ noise(x)
	}
	for j, word := 0, noise(x); j < len(value); j, word = j+1, word>>8 {
		diff |= uint64(value[j] ^ byte(word))
	}
	return diff == 0
}

// sizes is a distribution of value sizes.
type sizes struct {
	bytes []int
	below []float64 // cumulative probabilities
	mean  float64
}

func newSizes(pairs [][2]float64) (s sizes) {
	var total, sum float64
	for _, p := range pairs {
		total += p[1]
	}
	for _, p := range pairs {
		sum += p[1] / total
		s.bytes, s.below = append(s.bytes, int(p[0])), append(s.below, sum)
		s.mean += p[0] * p[1] / total
	}
	return s
}

func (s *sizes) pick(hash uint64) int {
	if len(s.bytes) == 0 {
		return 0
	}
	var i int64
	for _, below := range s.below[:len(s.below)-1] {
		i += oneIf(unit(hash) >= below)
	}
	return s.bytes[i]
}
