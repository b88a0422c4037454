package jsontext

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// AppendCanonical gives documents that differ only in their spaces, escapes, members' order or numbers' spelling
// the same text, which is only for comparing. It appends what is not JSON as it is. Unlike the rest of the package, it allocates.
func AppendCanonical(dst, text []byte) []byte {
	var document any
	decoder := json.NewDecoder(bytes.NewReader(text))
	if decoder.UseNumber(); !json.Valid(text) || decoder.Decode(&document) != nil {
		return append(dst, text...)
	}
	return appendTree(dst, document)
}

func appendTree(dst []byte, node any) []byte {
	switch node := node.(type) {
	case map[string]any:
		dst = append(dst, '{')
		for _, name := range slices.Sorted(maps.Keys(node)) {
			dst = append(appendTree(append(appendTree(dst, name), ':'), node[name]), ',')
		}
		return append(dst, '}')
	case []any:
		dst = append(dst, '[')
		for _, element := range node {
			dst = append(appendTree(dst, element), ',')
		}
		return append(dst, ']')
	case string:
		return AppendString(dst, []byte(node))
	case json.Number:
		return appendNumber(dst, string(node))
	case bool:
		return strconv.AppendBool(dst, node)
	}
	return append(dst, "null"...)
}

// appendNumber writes its significant digits and their power of ten.
func appendNumber(dst []byte, number string) []byte {
	mantissa, exponent, _ := strings.Cut(strings.ToLower(strings.TrimPrefix(number, "-")), "e")
	whole, fraction, _ := strings.Cut(mantissa, ".")
	power, _ := strconv.ParseInt(exponent, 10, 48)
	leading := strings.TrimRight(whole+fraction, "0")
	if leading == "" {
		return append(dst, '0')
	}
	if number[0] == '-' {
		dst = append(dst, '-')
	}
	dst = append(append(dst, strings.TrimLeft(leading, "0")...), 'e')
	return strconv.AppendInt(dst, power+int64(len(whole)-len(leading)), 10)
}
