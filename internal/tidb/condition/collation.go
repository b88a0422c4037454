package condition

import (
	"bytes"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/collate"
	"golang.org/x/text/language"
	"golang.org/x/text/unicode/norm"

	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

var (
	unpadded, padded     = collation(appendBytes, ""), collation(appendBytes, " ")
	generalCI, unicodeCI = collation(appendGeneralKey, " "), collation(appendUnicodeKey, " ")
)

// collations has all of TiDB's but the Chinese ones. Old definitions name none.
var collations = map[string]*domain{
	"": padded, "utf8mb4_bin": padded, "utf8_bin": padded, "ascii_bin": padded, "latin1_bin": padded,
	"binary": unpadded, "utf8mb4_0900_bin": unpadded,
	"utf8mb4_general_ci": generalCI, "utf8_general_ci": generalCI,
	"utf8mb4_unicode_ci": unicodeCI, "utf8_unicode_ci": unicodeCI, "utf8mb4_0900_ai_ci": collation(appendUnicodeKey, ""),
}

// collation ignores padding at the end of a string.
func collation(appendKey func(key, text []byte) []byte, padding string) *domain {
	return &domain{
		takes:     "a string in quotes",
		appendKey: func(key []byte, v row.Value) []byte { return appendKey(key, bytes.TrimRight(v.Bytes(), padding)) },
		constant: func(t token) ([]byte, bool) {
			return appendKey(nil, bytes.TrimRight([]byte(t.value), padding)), t.kind != number
		},
	}
}

func appendBytes(key, text []byte) []byte { return append(key, text...) }

// appendGeneralKey weighs each letter as its capital, and a European one without its accents. Characters past 16 bits are all equal.
func appendGeneralKey(key, text []byte) []byte {
	const endOfAlphabets = 0x2000
	for i, r := range string(text) {
		switch {
		case r < utf8.RuneSelf, r == 'й', r == 'Й':
		case r > 0xffff:
			r = utf8.RuneError
		case r == 'ß':
			r = 's'
		case r < endOfAlphabets:
			if parts := norm.NFD.Properties(text[i:]).Decomposition(); utf8.RuneCount(parts) > 1 && unicode.In(r, unicode.Lu, unicode.Ll, unicode.Lt) {
				r, _ = utf8.DecodeRune(parts)
			}
		}
		key = utf8.AppendRune(key, unicode.ToUpper(r))
	}
	return key
}

type collator struct {
	*collate.Collator
	buffer collate.Buffer
}

var collators = sync.Pool{New: func() any { return &collator{Collator: collate.New(language.Und, collate.Loose)} }}

// appendUnicodeKey gives the primary weights of the Unicode Collation Algorithm.
func appendUnicodeKey(key, text []byte) []byte {
	c := collators.Get().(*collator)
	defer collators.Put(c)
	c.buffer.Reset()
	return append(key, c.Key(&c.buffer, text)...)
}
