package leg

import (
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// A sink with no disk fails at each stride that it cannot hold in memory, however short a burst that covers.
func TestStridesShrinkUntilAConsumerCanTakeOne(t *testing.T) {
	const owed, fits = time.Minute, 10 * time.Millisecond
	var d debt
	from := now()
	for range 20 {
		if _, end := d.cut(from, owed); end <= tso.Add(from, fits) {
			return
		}
		d.Reach, _ = nextReach(d.Debt, from)
		d.From = 0
	}
	t.Errorf("its reach stays at %v", d.Reach)
}
