package destination

import (
	"fmt"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
)

// Quoting is an error whose full text may hold a row's value. Logs and statuses get the summary, and only a dead letter the rest.
type Quoting struct{ Summary, Full string }

func (e Quoting) Error() string { return e.Summary }

// NameRow is how an error names a change.
func NameRow(c *change.Change) string {
	return fmt.Sprintf(`key "%s" at %d`, sinkkind.Spell(change.NamedKey(c.Key)), c.CommitTS)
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
