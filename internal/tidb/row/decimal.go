package row

import (
	"bytes"
	"errors"
)

const (
	groupDigits, groupBytes = 9, 4
	// maxPrecision is what TiDB's decimals hold. A column has at most 65.
	maxPrecision = 81
)

var errDecimal = errors.New("not a decimal")

// bytesOfDigits is the size of a group, by its number of digits.
var bytesOfDigits = [...]int{0, 1, 1, 2, 2, 3, 3, 4, 4, 4}

// decimalSize returns the length of the decimal that data begins with, or 0.
func decimalSize(data []byte) int {
	if len(data) < 2 || data[0] == 0 || data[0] > maxPrecision || data[1] > data[0] {
		return 0
	}
	size := func(digits int) int { return digits/groupDigits*groupBytes + bytesOfDigits[digits%groupDigits] }
	return 2 + size(int(data[0]-data[1])) + size(int(data[1]))
}

// appendDecimal uses the scale that is stored with the value.
func appendDecimal(dst, data []byte) ([]byte, error) {
	if size := decimalSize(data); size == 0 || size != len(data) {
		return dst, errDecimal
	}
	precision, whole := int(data[0]), int(data[0]-data[1])
	data = data[2:]
	var invert byte
	if data[0] < 0x80 {
		invert = 0xff
	}
	var space [maxPrecision]byte
	digits, sign, nonzero := space[:0], byte(0x80), false
	for len(digits) < precision {
		count := min(groupDigits, precision-len(digits))
		if len(digits) == 0 && whole%groupDigits != 0 {
			count = whole % groupDigits
		}
		var group uint32
		for _, b := range data[:bytesOfDigits[count]] {
			group, sign = group<<8|uint32(b^invert^sign), 0
		}
		if group >= powersOfTen[count] {
			return dst, errDecimal
		}
		digits, data, nonzero = appendDigits(digits, group, count), data[bytesOfDigits[count]:], nonzero || group != 0
	}

	if invert != 0 && nonzero {
		dst = append(dst, '-')
	}
	if significant := bytes.TrimLeft(digits[:whole], "0"); len(significant) > 0 {
		dst = append(dst, significant...)
	} else {
		dst = append(dst, '0')
	}
	if whole < precision {
		dst = append(append(dst, '.'), digits[whole:]...)
	}
	return dst, nil
}
