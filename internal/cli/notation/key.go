// Package notation is how people write and read keys, key ranges and
// timestamps. Whatever it prints for a key or a range, it parses back.
package notation

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

const (
	hexMark   = "hex:"
	rangeMark = ".."
)

// ParseKey reads "hex:" and hex digits, or text in which \xNN is any byte and \\ a backslash.
func ParseKey(text string) ([]byte, error) {
	if at, size := findSlip(text); size > 0 {
		slip := text[at : at+size]
		return nil, fmt.Errorf("%+q is more likely a slip than a part of the key: remove it, or if the key has it, write %s", slip, escapeAll(slip))
	}
	if digits, ok := strings.CutPrefix(text, hexMark); ok {
		key, err := hex.DecodeString(digits)
		if err != nil {
			return nil, errors.New("hex: must be followed by pairs of hex digits, as in hex:74800a")
		}
		return key, nil
	}
	var key []byte
	for {
		plain, rest, escaped := strings.Cut(text, `\`)
		key = append(key, plain...)
		if !escaped {
			return key, nil
		}
		text, escaped = strings.CutPrefix(rest, `\`)
		if escaped {
			key = append(key, '\\')
			continue
		}
		var err error
		if len(rest) >= 3 && rest[0] == 'x' {
			if key, err = hex.AppendDecode(key, []byte(rest[1:3])); err == nil {
				text = rest[3:]
				continue
			}
		}
		return nil, errors.New(`a backslash must begin \xNN (a byte in hex) or \\ (a backslash)`)
	}
}

// findSlip locates the first character that editors, shells and pasting add to a key by mistake: one that
// cannot be seen, or a space or a quotation mark at either end. The size is 0 if there is none.
func findSlip(text string) (at, size int) {
	for at, r := range text {
		_, size := utf8.DecodeRuneInString(text[at:])
		atEnd := at == 0 || at+size == len(text)
		if !unicode.IsPrint(r) || atEnd && (r == ' ' || r == '`' || unicode.Is(unicode.Quotation_Mark, r)) {
			return at, size
		}
	}
	return 0, 0
}

func escapeAll(text string) (escaped string) {
	for _, b := range []byte(text) {
		escaped += fmt.Sprintf(`\x%02x`, b)
	}
	return escaped
}

// ParsePrefix reads a key, but refuses what is likelier a list or a pattern: taken
// literally, it would follow no keys and say nothing.
func ParsePrefix(text string) ([]byte, error) {
	switch {
	case text == "" || text == hexMark:
		return nil, errors.New("the prefix is empty; to follow every key, give the range .. instead")
	case strings.Contains(text, ","):
		return nil, errors.New(`a comma does not separate prefixes: repeat --prefix, or in a file write [a/, b/]. For a comma in the key, write \x2c`)
	case strings.Contains(text, rangeMark):
		return nil, errors.New(`START..END is a range, for --range or a file's ranges. For two dots in a prefix, write \x2e\x2e`)
	case strings.Contains(text, "*"):
		return nil, errors.New(`a prefix is no pattern: order/ alone matches every key that begins with it. For an asterisk in the key, write \x2a`)
	}
	return ParseKey(text)
}

var prefixEscapes = strings.NewReplacer(",", `\x2c`, "*", `\x2a`, rangeMark, `\x2e\x2e`)

// Prefix writes key as ParsePrefix reads it.
func Prefix(key []byte) string { return prefixEscapes.Replace(Key(key)) }

// ParseRange reads START..END. Either key may be left out.
func ParseRange(text string) (*fairfeedv1.KeyRange, error) {
	from, to, ok := strings.Cut(text, rangeMark)
	if !ok {
		return nil, errors.New("write a range as START..END, as in a..m")
	}
	if strings.LastIndex(text, rangeMark) != len(from) {
		return nil, errors.New(`cannot tell where START ends: write the dots in a key as \x2e`)
	}
	start, err := ParseKey(from)
	if err != nil {
		return nil, err
	}
	end, err := ParseKey(to)
	return &fairfeedv1.KeyRange{Start: start, End: end}, err
}

// Key writes key as ParseKey reads it.
func Key(key []byte) string {
	text := string(AppendText(nil, key))
	for at, size := findSlip(text); size > 0; at, size = findSlip(text) {
		text = text[:at] + escapeAll(text[at:at+size]) + text[at+size:]
	}
	return text
}

// Range writes r as START..END.
func Range(r *fairfeedv1.KeyRange) string {
	start, end := Key(r.GetStart()), Key(r.GetEnd())
	if text := start + rangeMark + end; strings.Index(text, rangeMark) == strings.LastIndex(text, rangeMark) {
		return text
	}
	return strings.ReplaceAll(start, ".", `\x2e`) + rangeMark + strings.ReplaceAll(end, ".", `\x2e`)
}

// AppendText appends raw as one line that is safe on a terminal. Printable
// UTF-8 stays as it is; in anything but UTF-8, only printable ASCII does.
func AppendText(dst, raw []byte) []byte {
	if bytes.HasPrefix(raw, []byte(hexMark)) {
		dst, raw = append(dst, `\x68`...), raw[1:]
	}
	if !utf8.Valid(raw) {
		return appendEscaped(dst, raw)
	}
	done := 0
	for i := 0; i < len(raw); {
		if raw[i] < utf8.RuneSelf {
			i++
			continue
		}
		r, size := utf8.DecodeRune(raw[i:])
		if unicode.IsPrint(r) {
			dst = append(appendEscaped(dst, raw[done:i]), raw[i:i+size]...)
			done = i + size
		}
		i += size
	}
	return appendEscaped(dst, raw[done:])
}

// escapes holds each byte's text in its low four bytes, and that text's length above them.
var escapes = func() (table [256]uint64) {
	for b := range table {
		text := fmt.Sprintf(`\x%02x`, b)
		if b == '\\' {
			text = `\\`
		} else if ' ' <= b && b <= '~' {
			text = string(rune(b))
		}
		var padded [4]byte
		copy(padded[:], text)
		table[b] = uint64(binary.LittleEndian.Uint32(padded[:])) | uint64(len(text))<<32
	}
	return table
}()

// appendEscaped does not branch on the data, which is unpredictable in binary values.
func appendEscaped(dst, raw []byte) []byte {
	end := len(dst)
	dst = slices.Grow(dst, 4*len(raw))
	dst = dst[:cap(dst)]
	for _, b := range raw {
		escape := escapes[b]
		binary.LittleEndian.PutUint32(dst[end:end+4], uint32(escape))
		end += int(escape >> 32)
	}
	return dst[:end]
}

// Message makes a sentence from elsewhere safe on a terminal.
func Message(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return ' '
	}, text)
}
