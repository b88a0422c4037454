package binlog

import "encoding/binary"

var le = binary.LittleEndian

// cursor is what is left of an event. The log is our own server's, so reading past its end panics.
type cursor []byte

func (c *cursor) take(size int) []byte {
	b := (*c)[:size]
	*c = (*c)[size:]
	return b
}

func (c *cursor) little(size int) (n uint64) {
	for i, b := range c.take(size) {
		n |= uint64(b) << (8 * i)
	}
	return n
}

func (c *cursor) signed(size int) int64 {
	return int64(c.little(size)) << (64 - 8*size) >> (64 - 8*size)
}

func (c *cursor) big(size int) (n uint64) {
	for _, b := range c.take(size) {
		n = n<<8 | uint64(b)
	}
	return n
}

// counted takes a length of that size, and then so many bytes.
func (c *cursor) counted(size int) []byte { return c.take(int(c.little(size))) }

// packed takes a number whose first byte gives its size.
func (c *cursor) packed() int {
	switch n := c.little(1); n {
	case 252:
		return int(c.little(2))
	case 253:
		return int(c.little(3))
	default:
		return int(n)
	}
}

type bitmap []byte

func (c *cursor) bitmap(bits int) bitmap { return c.take((bits + 7) / 8) }

func (b bitmap) has(i int) bool { return b[i/8]>>(i%8)&1 != 0 }

// count returns how many of the first bits are set.
func (b bitmap) count(first int) (n int) {
	for i := range first {
		n += int(b[i/8] >> (i % 8) & 1)
	}
	return n
}
