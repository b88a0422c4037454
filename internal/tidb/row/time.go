package row

import (
	"strconv"
	"time"
)

const (
	maxTimeScale = 6
	maxDuration  = 839 * time.Hour
)

var powersOfTen = [...]uint32{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9}

// civilTime is no time.Time, since its month and day may be 0.
type civilTime struct{ year, month, day, hour, minute, second, micro uint32 }

func unpackTime(packed uint64) civilTime {
	months := uint32(packed >> 46)
	t := unpackClock(packed >> 24)
	t.year, t.month, t.micro = months/13, months%13, uint32(packed)&(1<<24-1)
	return t
}

// unpackJSONTime reads the other packing, which dates within JSON have.
func unpackJSONTime(packed uint64) civilTime {
	t := unpackClock(packed >> 24)
	t.year, t.month, t.micro = uint32(packed>>50), uint32(packed>>46)&15, uint32(packed>>4)&(1<<20-1)
	return t
}

func unpackClock(packed uint64) civilTime {
	low := uint32(packed)
	return civilTime{day: low >> 17 & 31, hour: low >> 12 & 31, minute: low >> 6 & 63, second: low & 63}
}

func (t civilTime) pack() uint64 {
	return uint64(t.year*13+t.month)<<46 | uint64(t.day<<17|t.hour<<12|t.minute<<6|t.second)<<24 | uint64(t.micro)
}

func (t civilTime) valid() bool {
	return t.year <= 9999 && t.month <= 12 && t.day <= 31 && t.hour < 24 && t.minute < 60 && t.second < 60 && t.micro < 1e6
}

func (t civilTime) appendDate(dst []byte) []byte {
	dst = appendPair(appendPair(dst, t.year/100), t.year%100)
	return appendPair(append(appendPair(append(dst, '-'), t.month), '-'), t.day)
}

func (t civilTime) appendDateTime(dst []byte, scale uint8) []byte {
	return t.appendClock(append(t.appendDate(dst), ' '), scale)
}

// appendClock shows more digits than scale rather than drop one that is stored.
func (t civilTime) appendClock(dst []byte, scale uint8) []byte {
	dst = appendPair(append(appendPair(append(appendPair(dst, t.hour), ':'), t.minute), ':'), t.second)
	if t.micro%powersOfTen[maxTimeScale-scale] != 0 {
		scale = maxTimeScale
	}
	if scale == 0 {
		return dst
	}
	return appendDigits(append(dst, '.'), t.micro/powersOfTen[maxTimeScale-scale], int(scale))
}

func validDuration(nanoseconds int64) bool {
	return time.Duration(nanoseconds).Abs() < maxDuration && nanoseconds%1000 == 0
}

func appendDuration(dst []byte, nanoseconds int64, scale uint8) []byte {
	if nanoseconds < 0 {
		dst, nanoseconds = append(dst, '-'), -nanoseconds
	}
	seconds := uint32(nanoseconds / 1e9)
	t := civilTime{hour: seconds / 3600, minute: seconds / 60 % 60, second: seconds % 60, micro: uint32(nanoseconds % 1e9 / 1000)}
	if t.hour >= 100 {
		dst = strconv.AppendUint(dst, uint64(t.hour/100), 10)
	}
	return t.appendClock(dst, scale)
}

// appendDigits appends the last count digits of n, which are at most nine.
func appendDigits(dst []byte, n uint32, count int) []byte {
	dst = append(dst, "000000000"[:count]...)
	for i := len(dst) - 1; n > 0 && i >= len(dst)-count; i-- {
		dst[i], n = '0'+byte(n%10), n/10
	}
	return dst
}

// appendPair is appendDigits for two digits, with no loop.
func appendPair(dst []byte, n uint32) []byte { return append(dst, '0'+byte(n/10%10), '0'+byte(n%10)) }
