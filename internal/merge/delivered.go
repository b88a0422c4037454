package merge

import (
	"errors"
	"math"

	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/seen"
)

// bytesPerChange includes the index that a replay would build.
const bytesPerChange = 4 * seen.EntryBytes

var errInverted = errors.New("a change arrived after a later one of its key")

// delivered remembers a piece's changes above its progress, which the next leg will send again.
type delivered struct {
	memory  *budget.Bytes
	charged int64
	// current came through this leg, and earlier before it.
	current, earlier seen.Set
	// forgetAt is the size at which current is next trimmed, so that trimming costs little per change.
	forgetAt int
	// lostTS is the highest timestamp that it had no room for, or could not keep in order.
	lostTS uint64
}

// beginReplay prepares for a leg that starts above ts. If it reports false,
// the replay cannot be hidden, and the consumer must be told.
func (d *delivered) beginReplay(ts uint64) bool {
	d.earlier.AddAll(&d.current)
	d.earlier.Forget(ts)
	d.current = seen.Set{}
	d.recharge()
	return d.lostTS <= ts
}

// strip returns encoded without the changes that were delivered before.
func (d *delivered) strip(encoded []byte) (fresh []byte, err error) {
	if d.earlier.Len() == 0 {
		return encoded, nil
	}
	fresh = change.Filter(encoded, func(c *change.Change) bool {
		verdict := d.earlier.Check(seen.Hash(c.Key), c.CommitTS)
		if verdict == seen.Inverted {
			d.lostTS, err = math.MaxUint64, errInverted
		}
		return verdict == seen.Fresh
	})
	return fresh, err
}

// add remembers the changes that progress, which includes their message, does not cover.
func (d *delivered) add(encoded []byte, progress *progress) {
	var c change.Change
	for n := change.Next(encoded, &c); n > 0; n = change.Next(encoded, &c) {
		if c.CommitTS > progress.ts && (len(progress.ahead) == 0 || c.CommitTS > progress.ahead.At(c.Key)) {
			d.current.Add(seen.Hash(c.Key), c.CommitTS)
		}
		progress.highTS = max(progress.highTS, c.CommitTS)
		encoded = encoded[n:]
	}
	if progress.ts >= d.earlier.MaxTS() {
		d.earlier = seen.Set{}
	}
	if d.current.Len() < d.forgetAt {
		return
	}
	d.current.Forget(progress.ts)
	d.recharge()
	// A record that is larger than the free memory is dropped, so that one held-back stream cannot cost the others theirs.
	if d.charged > d.memory.Free() {
		d.lostTS, d.current = max(d.lostTS, d.current.MaxTS()), seen.Set{}
		d.recharge()
	}
}

// count returns about how many changes a new leg would send again.
func (d *delivered) count() int { return d.current.Len() + d.earlier.Len() }

func (d *delivered) recharge() {
	d.forgetAt = d.current.Len()*3/2 + 64
	charge := int64(d.forgetAt+d.earlier.Len()) * bytesPerChange
	d.memory.Add(charge - d.charged)
	d.charged = charge
}

func (d *delivered) absorb(other *delivered) {
	d.earlier.AddAll(&other.earlier)
	d.earlier.AddAll(&other.current)
	d.lostTS = max(d.lostTS, other.lostTS)
}

// release forgets everything.
func (d *delivered) release() {
	if d.charged != 0 {
		d.memory.Add(-d.charged)
	}
	*d = delivered{memory: d.memory}
}
