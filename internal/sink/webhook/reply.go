package webhook

import (
	"encoding/base64"
	"net/url"
	"strings"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

const (
	quotedBytes = 300
	// A reply echoes a secret if it has so many of its bytes in a row, or the whole of a shorter word.
	echoBytes = 5
)

// quotable returns the beginning of a reply, or "" if that echoes a secret.
func (e *endpoint) quotable(reply []byte) string {
	words := strings.Join(strings.Fields(string(reply[:min(len(reply), quotedBytes)])), " ")
	for _, secret := range e.secrets {
		unescaped, _ := url.QueryUnescape(secret)
		password, _ := base64.StdEncoding.DecodeString(strings.TrimPrefix(secret, "Basic "))
		forms := strings.Join([]string{secret, unescaped, string(password)}, " ")
		for word := range strings.FieldsFuncSeq(forms, func(r rune) bool { return strings.ContainsRune(" \r\n/&=:", r) }) {
			if len(word) < 2 {
				continue
			}
			for at := range max(len(word)-echoBytes, 0) + 1 {
				if strings.Contains(words, word[at:min(at+echoBytes, len(word))]) {
					return ""
				}
			}
		}
	}
	return words
}

// unquoted is an answer to a batch with rows. Its words may echo their values, so only a dead letter gets them.
type unquoted struct {
	error
	quoting destination.Quoting
}

func (u unquoted) Unwrap() []error { return []error{u.error, u.quoting} }

func withhold(plain, full error) error {
	return unquoted{plain, destination.Quoting{Summary: plain.Error(), Full: full.Error()}}
}
