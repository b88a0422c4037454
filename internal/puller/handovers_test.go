package puller

import (
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

func TestAFormerOwnerOwesOnlyALongBacklogFromItsOwnTime(t *testing.T) {
	at := func(second int) uint64 { return tso.FromTime(time.Unix(1e9+int64(second), 0)) }
	var h handovers
	h.note(keys.Set{{Start: "a", End: "c"}}, at(0), 0)
	h.note(keys.Set{{Start: "a", End: "b"}}, at(100), 0)
	for name, c := range map[string]struct {
		key           string
		progress, now int
		owes          bool
	}{
		"it is far behind":                    {"b", 50, 101, true},
		"the store soon gives what it lacks":  {"b", 97, 101, false},
		"the new owner has all that it lacks": {"b", 101, 200, false},
		"the keys were never its own":         {"c", 50, 101, false},
	} {
		if h.owes(c.key, at(c.progress), at(c.now)) != c.owes {
			t.Errorf("%s, and owes is %v", name, !c.owes)
		}
	}
}
