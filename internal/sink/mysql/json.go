package mysql

import (
	"bytes"
	"encoding/json"
	"iter"
)

// MySQL's parser of JSON may miss a double by its last bit. Its parser of SQL does not.

// exactDigits is the most for which the former needs only one rounding.
const exactDigits = 15

var constructors = [256]string{'[': "JSON_ARRAY(", '{': "JSON_OBJECT(", ']': ")", '}': ")", ':': ",", ',': ","}

// appendJSON writes a valid document as text if the server will read that exactly, and else as an expression.
func appendJSON(dst, document []byte) ([]byte, error) {
	for token := range jsonTokens(document) {
		if isDouble(token) && (len(token) > exactDigits+len(".") || bytes.ContainsAny(token, "eE")) {
			return appendConstructed(dst, document)
		}
	}
	return appendQuoted(dst, document), nil
}

func appendConstructed(dst, document []byte) ([]byte, error) {
	dst = append(dst, "CAST("...)
	for token := range jsonTokens(document) {
		switch {
		case constructors[token[0]] != "":
			dst = append(dst, constructors[token[0]]...)
		case token[0] == '"':
			var text string
			if err := json.Unmarshal(token, &text); err != nil {
				return nil, err
			}
			dst = appendQuoted(dst, []byte(text))
		case isDouble(token) && !bytes.ContainsAny(token, "eE"): // SQL would take it for a decimal.
			dst = append(append(dst, token...), "e0"...)
		default:
			dst = append(dst, token...)
		}
	}
	return append(dst, " AS JSON)"...), nil
}

func isDouble(token []byte) bool {
	return (token[0] == '-' || '0' <= token[0] && token[0] <= '9') && bytes.ContainsAny(token, ".eE")
}

// jsonTokens yields a valid document's values and punctuation. Every row passes here, and json.Decoder allocates for each token.
func jsonTokens(document []byte) iter.Seq[[]byte] {
	const space = " \t\r\n"
	return func(yield func([]byte) bool) {
		for rest := bytes.TrimLeft(document, space); len(rest) > 0; {
			size := 1
			if rest[0] == '"' {
				for ; rest[size] != '"'; size++ {
					if rest[size] == '\\' {
						size++
					}
				}
				size++
			} else if constructors[rest[0]] == "" {
				if size = bytes.IndexAny(rest, ",]}"+space); size < 0 {
					size = len(rest)
				}
			}
			if !yield(rest[:size]) {
				return
			}
			rest = bytes.TrimLeft(rest[size:], space)
		}
	}
}
