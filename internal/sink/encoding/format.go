package encoding

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/fairfeed/fairfeed/internal/base/jsontext"
)

// Format is how a key's or a value's bytes are written.
type Format string

// The formats.
const (
	// Bytes leaves them as they are, or in base64 where the destination holds only JSON.
	Bytes  Format = ""
	Text   Format = "text"
	JSON   Format = "json"
	Base64 Format = "base64"
)

var (
	errNotText = errors.New("is not UTF-8 text")
	errNotJSON = errors.New("is not JSON")

	errHalfCharacter = errors.New("has half a surrogate pair, and so is not JSON that readers of Parquet take")
)

// check says why data does not fit f.
func (f Format) check(data []byte) error {
	switch {
	case (f == Text || f == JSON) && !utf8.Valid(data):
		return errNotText
	case f == JSON && !json.Valid(data):
		return errNotJSON
	}
	return nil
}

// hasHalfCharacter reports whether valid JSON escapes a surrogate that is not one of a pair.
func hasHalfCharacter(text []byte) bool {
	const escapeBytes = len(`\u0000`)
	// unit returns the code unit whose escape text begins with, or 0.
	unit := func() rune {
		if !bytes.HasPrefix(text, []byte(`\u`)) {
			return 0
		}
		code, _ := strconv.ParseUint(string(text[2:escapeBytes]), 16, 16)
		return rune(code)
	}
	for at := bytes.IndexByte(text, '\\'); at >= 0; at = bytes.IndexByte(text, '\\') {
		text = text[at:]
		if first := unit(); utf16.IsSurrogate(first) {
			if text = text[escapeBytes:]; utf16.DecodeRune(first, unit()) == utf8.RuneError {
				return true
			}
		}
		text = text[2:]
	}
	return false
}

// encodePlain returns data, which fits, as a field of its own.
func (f Format) encodePlain(data []byte) []byte {
	if f == Base64 {
		return base64.StdEncoding.AppendEncode(nil, data)
	}
	return data
}

// appendJSON appends data as one JSON value, on one line.
func (f Format) appendJSON(dst, data []byte) ([]byte, error) {
	switch {
	case f == Bytes || f == Base64:
		return append(base64.StdEncoding.AppendEncode(append(dst, '"'), data), '"'), nil
	case !utf8.Valid(data):
		return dst, errNotText
	case f == Text:
		return jsontext.AppendString(dst, data), nil
	}
	buffer := bytes.NewBuffer(dst)
	if json.Compact(buffer, data) != nil {
		return dst, errNotJSON
	}
	return buffer.Bytes(), nil
}

// ReadPlain undoes encodePlain.
func (f Format) ReadPlain(field []byte) (data []byte, ok bool) {
	if f != Base64 {
		return field, true
	}
	data, err := base64.StdEncoding.AppendDecode(nil, field)
	return data, err == nil
}

// readJSON undoes appendJSON, except that the format json has lost its spaces.
func (f Format) readJSON(value []byte) (data []byte, ok bool) {
	if f == JSON {
		return value, true
	}
	var text string
	if json.Unmarshal(value, &text) != nil {
		return nil, false
	}
	return cmp.Or(f, Base64).ReadPlain([]byte(text))
}
