package printer

import (
	"encoding/base64"
	"encoding/hex"
	"errors"

	"github.com/fairfeed/fairfeed/internal/cli/notation"
)

// Encoding turns raw keys and values into text, without loss.
type Encoding struct {
	append func(dst, raw []byte) []byte
	// inJSON replaces append inside a JSON string, if that needs more escapes.
	inJSON func(dst, raw []byte) []byte
}

// The encodings.
var (
	Text   = Encoding{append: notation.AppendText, inJSON: appendTextInJSON}
	Hex    = Encoding{append: hex.AppendEncode}
	Base64 = Encoding{append: base64.StdEncoding.AppendEncode}
)

// ParseEncoding finds an encoding by its name.
func ParseEncoding(name string) (Encoding, error) {
	encoding, ok := map[string]Encoding{"text": Text, "hex": Hex, "base64": Base64}[name]
	if !ok {
		return Encoding{}, errors.New("choose text, hex or base64")
	}
	return encoding, nil
}

// appendTextInJSON builds the text at the end of dst, quotes it after that, and moves the result down.
func appendTextInJSON(dst, raw []byte) []byte {
	start := len(dst)
	dst = notation.AppendText(dst, raw)
	end := len(dst)
	for _, b := range dst[start:end] {
		if b == '"' || b == '\\' {
			dst = append(dst, '\\')
		}
		dst = append(dst, b)
	}
	return append(dst[:start], dst[end:]...)
}
