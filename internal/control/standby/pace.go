package standby

import (
	"math"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/capacity"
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

// perLook returns how many shards to take up or let go in a second. Their routes and their deregistrations cost the processors too.
func (k *Keeper) perLook(r Reading) int {
	return min(k.Registrations(r), k.MaxShards) * int(time.Second/Tick)
}

// shrink lets so many shards go, the least urgent first, unless it has just done so.
func (k *Keeper) shrink(shards int) {
	if k.now < k.nextLook || shards == 0 {
		return
	}
	kept, _ := k.fill(k.survey.Pieces, allowance{shards: k.size.Shards - shards, bytes: math.Inf(1), traffic: math.Inf(1)}, Size{}, k.heldOf)
	k.giveUp(capacity.CPU, kept)
	k.nextLook = k.now + time.Second
}
