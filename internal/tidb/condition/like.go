package condition

import (
	"bytes"
	"fmt"
	"unicode/utf8"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// like compares one character at a time in the column's collation, as SQL does. So padding counts, and ß is not ss.
func like(columns []*fairfeedv1.Column, name string, pattern token) (test, error) {
	place := indexOf(columns, name)
	d, err := domainOf(columns[place])
	if err != nil {
		return nil, err
	}
	if d.weigh == nil {
		return nil, fmt.Errorf("its column %q is of type %s, and LIKE takes only strings", name, columns[place].Type)
	}
	m := &likeMatcher{pattern: []byte(pattern.value), weigh: d.weigh, exactBeyondBMP: d == unicodeCI}
	return func(values []row.Value) truth {
		switch v := values[place]; {
		case v.IsNull() || pattern.kind == null:
			return undecided
		case m.matches(v.Bytes(), v.Kind() == row.Binary):
			return yes
		}
		return no
	}, nil
}

type likeMatcher struct {
	pattern     []byte
	weigh       func(key, text []byte) []byte
	left, right []byte
	// exactBeyondBMP is for a collation that gives all characters above U+FFFF one weight, which LIKE does not use.
	exactBeyondBMP bool
}

// matches goes back only to the last %, so its time is at most the product of the two lengths.
func (m *likeMatcher) matches(text []byte, binary bool) bool {
	first := func(of []byte) []byte {
		if _, size := utf8.DecodeRune(of); !binary {
			return of[:size]
		}
		return of[:min(len(of), 1)]
	}
	pattern, wild := m.pattern, false
	var afterWild, retry []byte
	for len(text) > 0 {
		wanted, got := first(pattern), first(text)
		size := len(wanted)
		if string(wanted) == `\` && len(pattern) > 1 {
			wanted = first(pattern[1:])
			size += len(wanted)
		}
		switch {
		case size == 1 && wanted[0] == '%':
			pattern = pattern[1:]
			wild, afterWild, retry = true, pattern, text
		case size == 1 && wanted[0] == '_', size > 0 && m.equal(wanted, got):
			pattern, text = pattern[size:], text[len(got):]
		case !wild:
			return false
		default:
			retry = retry[len(first(retry)):]
			pattern, text = afterWild, retry
		}
	}
	return len(bytes.TrimLeft(pattern, "%")) == 0
}

func (m *likeMatcher) equal(a, b []byte) bool {
	if m.exactBeyondBMP && max(len(a), len(b)) == utf8.UTFMax {
		return bytes.Equal(a, b)
	}
	m.left, m.right = m.weigh(m.left[:0], a), m.weigh(m.right[:0], b)
	return bytes.Equal(m.left, m.right)
}
