package replica

import (
	"errors"
	"testing"
	"time"
)

func TestARefusedWideningIsTriedAgainLater(t *testing.T) {
	for age, want := range map[time.Duration]bool{0: false, 2 * refusalTerm: true} {
		w := &writer{replica: &replica{growths: map[int64]growth{}}}
		g := w.growthOf(1)
		g.refused[2], g.obstacle, g.refusedAt = AnyCharacter, errors.New("the key is too long"), time.Now().Add(-age)
		w.growths[1] = g
		w.forgetRefusals()
		if got := w.grow(1, nil, Widenings{2: AnyCharacter}, true); got != want {
			t.Errorf("after %s it is tried: %t", age, got)
		}
	}
}
