package capacity

import "math"

const (
	// MaxFullness is the sizing rule: after the loss of any one puller, live changes may fill
	// this much of a link or of the CPU. The rest is for catching up, and for snapshots.
	MaxFullness = 0.7
	// InboundPerOutbound is how many bytes a puller takes in for each byte that it sends to one subscription.
	InboundPerOutbound = 3
)

// Pullers returns how many the rule asks for, if all live changes would fill one puller's scarcest resource so many times.
func Pullers(fullness float64) int { return 1 + max(int(math.Ceil(fullness/MaxFullness)), 1) }
