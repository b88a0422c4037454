package destination

import (
	"bytes"
	"fmt"

	"github.com/fairfeed/fairfeed/internal/model/change"
)

// Quoting is an error whose full text may hold a row's value. Logs and statuses get the summary, and only a dead letter the rest.
type Quoting struct{ Summary, Full string }

func (e Quoting) Error() string { return e.Summary }

// NameRow is how an error names a change.
func NameRow(c *change.Change) string {
	return fmt.Sprintf(`key "%s" at %d`, Spell(change.NamedKey(c.Key)), c.CommitTS)
}

// Spell writes a key so that the command line reads it back, between single quotes. That
// takes a leading - for a flag, hex: for a prefix to digits, and a space or a quotation mark at either end for a slip.
func Spell(key []byte) string {
	var text []byte
	for i, b := range key {
		atEnd := (i == 0 || i == len(key)-1) && (b == ' ' || b == '`')
		opening := i == 0 && (b == '-' || bytes.HasPrefix(key, []byte("hex:")))
		if b < ' ' || b > '~' || b == '"' || b == '\'' || b == '\\' || atEnd || opening {
			text = fmt.Appendf(text, `\x%02x`, b)
		} else {
			text = append(text, b)
		}
	}
	return string(text)
}

// Offer gives c to write, and again without its previous value if the error is one that refuses reports.
//
// A row is never refused for that value, which has often been refused itself: the destination
// would then miss the very write or delete that mends the key.
func Offer(c *change.Change, write func(*change.Change) error, refuses func(error) bool) error {
	if err := write(c); err == nil || len(c.PreviousValue) == 0 || !refuses(err) {
		return err
	}
	without := *c
	without.OmitPrevious = true
	return write(&without)
}
