// Package jsontext writes JSON without allocating.
package jsontext

import (
	"encoding/binary"
	"fmt"
	"slices"
	"unicode/utf8"
)

var escapes = func() (table [256]string) {
	for control := range ' ' {
		table[control] = fmt.Sprintf(`\u%04x`, control)
	}
	table['"'], table['\\'], table['\n'], table['\r'], table['\t'] = `\"`, `\\`, `\n`, `\r`, `\t`
	return table
}()

// AppendString appends UTF-8 text as a JSON string.
func AppendString(dst, text []byte) []byte {
	dst = append(dst, '"')
	copied := 0
	for i := 0; i < len(text); {
		if i+8 <= len(text) && !needsEscape(binary.LittleEndian.Uint64(text[i:])) {
			i += 8
			continue
		}
		for end := min(i+8, len(text)); i < end; i++ {
			if escape := escapes[text[i]]; escape != "" {
				dst, copied = append(append(dst, text[copied:i]...), escape...), i+1
			}
		}
	}
	return append(append(dst, text[copied:]...), '"')
}

// IsPlain reports whether text is ASCII that needs no escape, as most is. Quotes alone then make it a JSON string.
func IsPlain(text []byte) bool {
	const word, highBits = 8, 0x8080808080808080
	if len(text) < word {
		return !slices.ContainsFunc(text, func(b byte) bool { return b >= utf8.RuneSelf || escapes[b] != "" })
	}
	for rest := text; len(rest) > word; rest = rest[word:] {
		if bytes := binary.LittleEndian.Uint64(rest); bytes&highBits != 0 || needsEscape(bytes) {
			return false
		}
	}
	last := binary.LittleEndian.Uint64(text[len(text)-word:])
	return last&highBits == 0 && !needsEscape(last)
}

// AppendLatin1 appends a JSON string that has a character for each byte.
func AppendLatin1(dst, data []byte) []byte {
	dst = append(dst, '"')
	for _, b := range data {
		if escape := escapes[b]; escape != "" {
			dst = append(dst, escape...)
		} else {
			dst = utf8.AppendRune(dst, rune(b))
		}
	}
	return append(dst, '"')
}

// needsEscape reports whether any of a word's eight bytes is a control character, a quote or a backslash.
func needsEscape(word uint64) bool {
	const ones = 0x0101010101010101
	anyBelow := func(x, limit uint64) uint64 { return (x - ones*limit) &^ x & (ones * 0x80) }
	return anyBelow(word, ' ')|anyBelow(word^(ones*'"'), 1)|anyBelow(word^(ones*'\\'), 1) != 0
}
