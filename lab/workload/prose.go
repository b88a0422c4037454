package workload

import (
	"encoding/binary"
	"slices"
	"strings"
)

// vocabulary has the most common words first. None is longer than seven letters.
const vocabulary = `the of and to for in with on order item status is by at from id your was not new price total date name user
type paid open sent true false null ship cart card store stock sale tax fee net box size color black white blue red green
small large medium gift note call email phone city street road north south east west floor door left back front
return refund late early today week month year code coupon member gold silver basic plus app web mobile search click view
review rating good great poor broken missing wrong thanks please urgent pending failed retry closed packed picked depot
cotton steel wood glass shirt shoes table chair lamp cable battery book paper coffee tea pack set pair unit`

// word is one with the space that follows it.
type word struct {
	letters uint64
	length  int
}

// words has each as often as Zipf's law calls for.
var words = func() (table [1024]word) {
	list := strings.Fields(vocabulary)
	var total, sum float64
	for rank := range list {
		total += 1 / float64(rank+2)
	}
	for rank, text := range list {
		from := int(sum / total * float64(len(table)))
		sum += 1 / float64(rank+2)
		for i := from; i < len(table); i++ {
			table[i] = word{binary.LittleEndian.Uint64([]byte(text + "        ")), len(text) + 1}
		}
	}
	return table
}()

// appendProse appends so many bytes of words, with a random number after every fifth. That compresses about as business rows do.
func appendProse(dst []byte, seed uint64, size int) []byte {
	const roundBytes = 6 * 8
	at, end := len(dst), len(dst)+size
	dst = slices.Grow(dst, size+roundBytes)[:end+roundBytes]
	for x := seed; at < end; x += golden {
		bits := noise(x)
		for range 5 {
			w := words[bits%uint64(len(words))]
			binary.LittleEndian.PutUint64(dst[at:], w.letters)
			at, bits = at+w.length, bits/uint64(len(words))
		}
		at += len(append(appendDigits(dst[at:at], int64(bits%1e4), 4), ' '))
	}
	return dst[:end]
}
