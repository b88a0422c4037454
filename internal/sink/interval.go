package sink

import "time"

// FlushInterval returns how long the sink at uri may keep rows before it acknowledges them, or 0 if it cannot run.
func (*Host) FlushInterval(uri string) time.Duration {
	target, err := Parse(uri)
	if err != nil {
		return 0
	}
	return target.Traits().FlushInterval
}
