package standby

import (
	"math"
	"time"
)

// registrationCost is about what one takes of a puller's processors. See journal/next-limit.md.
const registrationCost = 30 * time.Microsecond

// Registrations returns how many of the second copy's may start in the next Tick. They pass no gate, so at the store's
// pace they would make live changes late, and look like an overload. They get what is idle, and so settle at half of what live work leaves.
func (k *Keeper) Registrations(r Reading) int {
	switch {
	case r.Queued:
		return 0
	case k.Cores == 0:
		return math.MaxInt
	}
	return max(int((k.Cores-r.Cores)*float64(Tick/registrationCost)), 1)
}
