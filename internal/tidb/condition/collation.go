package condition

import (
	"bytes"

	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

var (
	unpadded, padded     = collation(appendBytes, ""), collation(appendBytes, " ")
	generalCI, unicodeCI = collation(weighing("utf8mb4_general_ci"), " "), collation(weighing("utf8mb4_unicode_ci"), " ")
)

// collations has all of TiDB's but the Chinese ones. Old definitions name none.
var collations = map[string]*domain{
	"": padded, "utf8mb4_bin": padded, "utf8_bin": padded, "ascii_bin": padded, "latin1_bin": padded,
	"binary": unpadded, "utf8mb4_0900_bin": unpadded,
	"utf8mb4_general_ci": generalCI, "utf8_general_ci": generalCI,
	"utf8mb4_unicode_ci": unicodeCI, "utf8_unicode_ci": unicodeCI, "utf8mb4_0900_ai_ci": collation(weighing("utf8mb4_0900_ai_ci"), ""),
}

// collation ignores padding at the end of a string.
func collation(appendKey func(key, text []byte) []byte, padding string) *domain {
	return &domain{
		takes:     "a string in quotes",
		weigh:     appendKey,
		appendKey: func(key []byte, v row.Value) []byte { return appendKey(key, bytes.TrimRight(v.Bytes(), padding)) },
		constant: func(t token) ([]byte, bool) {
			return appendKey(nil, bytes.TrimRight([]byte(t.value), padding)), t.kind != number
		},
	}
}

func appendBytes(key, text []byte) []byte { return append(key, text...) }
