package webhook

import (
	"strings"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

const quotedBytes = 300

// quotable returns the beginning of a reply, or "" if that echoes a secret.
func (e *endpoint) quotable(reply []byte) string {
	words := strings.Join(strings.Fields(string(reply[:min(len(reply), quotedBytes)])), " ")
	if destination.Echoes(words, e.secrets...) {
		return ""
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
