package sinkkind

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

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
