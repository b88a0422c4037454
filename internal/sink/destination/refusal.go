package destination

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Quoting is an error whose full text may hold a row's value. Logs and statuses get the summary, and only a dead letter the rest.
type Quoting struct{ Summary, Full string }

func (e Quoting) Error() string { return e.Summary }

// NameRow is how an error names a change.
func NameRow(c *change.Change) string {
	return fmt.Sprintf(`key "%s" at %d`, Spell(change.NamedKey(c.Key)), c.CommitTS)
}

// DescribeLeftOut is how a status says that a subscription's copy lacks refused rows. It is empty if the set that covers them is.
func DescribeLeftOut(subscription string, set keys.Set) string {
	const mostNamed = 3
	var named []string
	for _, r := range set {
		if r.End != keys.Next(r.Start) {
			return fmt.Sprintf("the sink has left out more refused rows than it can list; mend them, and run `fairfeed subscription verify %s --repair`, or seek with a snapshot", subscription)
		} else if len(named) < mostNamed {
			named = append(named, `"`+Spell([]byte(r.Start))+`"`)
		}
	}
	if len(set) == 0 {
		return ""
	} else if len(set) > mostNamed {
		named = append(named, fmt.Sprint("and ", len(set)-mostNamed, " more"))
	}
	return "the sink has left out refused rows, until each is written again or deleted: " + strings.Join(named, ", ")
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
