package change

import fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"

// Previous says how much of their previous values some changes have. Each has all that a lower one has.
type Previous int32

const (
	// NoPrevious is for most readers of keys.
	NoPrevious Previous = iota
	// DeletedRows leaves a put only the fact that it replaced a row. That is enough for most readers of tables.
	DeletedRows
	// AllPrevious about doubles the size of an update.
	AllPrevious
)

// Keep drops what c has beyond that.
func (c *Change) Keep(previous Previous) {
	switch {
	case previous == NoPrevious:
		c.PreviousValue, c.PreviousEmpty = nil, false
	case previous == DeletedRows && c.Op == fairfeedv1.Change_PUT:
		c.PreviousValue, c.PreviousEmpty = nil, c.HasPrevious()
	}
}
