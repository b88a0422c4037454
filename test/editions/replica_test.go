package editions

import (
	"fmt"
	"maps"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
)

// replica is all that is kept under a name, or at a place, whichever cluster or subscription has sent it.
type replica struct {
	keepsPositions bool
	// Sinks are not judged by parts.
	parts     [clusterParts]partCopy
	shared    tracked
	versioned versioned
}

type partCopy struct {
	tracked
	position []byte
	backup   *partCopy
	// restored says that it has gone back to backup, and acknowledged nothing since.
	restored bool
}

func (p partCopy) clone() partCopy {
	p.delivered, p.cleared = maps.Clone(p.delivered), maps.Clone(p.cleared)
	return p
}

// tracked is a copy that applies events as they come, and remembers who sent them.
type tracked struct {
	rows    rows
	sources [keyCount]source
	// delivered has, by subscription, the timestamp of its last row of each key. cleared is that as of the key's last clear.
	delivered, cleared map[uint64]promises
}

func (r *replica) apply(part uint32, one delivery) {
	r.parts[part].apply(one)
	r.shared.apply(one)
	r.versioned.apply(one)
}

func (t *tracked) apply(one delivery) {
	if one.cleared != nil {
		t.deleteIf(func(k key) bool { return one.clears(k, t.sources[k]) })
		return
	}
	if t.delivered == nil {
		t.delivered, t.cleared = map[uint64]promises{}, map[uint64]promises{}
	}
	last := t.delivered[one.from.id]
	t.rows[one.key], t.sources[one.key], last[one.key] = one.value, one.from, max(last[one.key], one.version.ts)
	t.delivered[one.from.id] = last
}

func (t *tracked) deleteIf(doomed func(key) bool) {
	for k := range key(keyCount) {
		if !doomed(k) {
			continue
		}
		t.rows[k] = 0
		for id, last := range t.delivered {
			cleared := t.cleared[id]
			cleared[k] = last[k]
			t.cleared[id] = cleared
		}
	}
}

func takesOnlyChanges(sub *catalog.Subscription) bool {
	return sub.Options().Start == fairfeedv1.SubscriptionSpec_NOW
}

// promised returns what sub owes a copy. Of the keys that it does not follow, those that isStray picks must be gone.
// One that takes only changes owes each since it was created, but for those that it had delivered before a clear.
func (t *tracked) promised(sub *catalog.Subscription, isStray func(key) bool) *promises {
	var promised promises
	for k := range key(keyCount) {
		switch follows := sub.Ranges.Contains(k.String()); {
		case follows && takesOnlyChanges(sub):
			promised[k] = max(sub.ID, t.cleared[sub.ID][k])
		case follows:
			promised[k] = wholeRow
		case isStray(k) && !takesOnlyChanges(sub):
			promised[k] = absent
		default:
			promised[k] = anything
		}
	}
	return &promised
}

// handOver makes the rows of keys that another sink follows at r's place that one's to keep or clear.
func (d *deployment) handOver(r *reader) {
	sub := r.stream.sub
	sources := &d.replicaOf(sub).shared.sources
	for _, other := range r.via.catalog.All() {
		if other.Name != sub.Name && d.replicaOf(other) == d.replicaOf(sub) {
			for k := range keysIn(other.Ranges.Subtract(sub.Ranges)) {
				sources[k].id = 0
			}
		}
	}
}

func (d *deployment) checkWatermark(r *reader) {
	s, copied := r.stream, d.replicaOf(r.stream.sub)
	isSink := len(d.places) > 0
	if own := &copied.parts[r.part]; !isSink {
		promised := own.promised(s.sub, everyKey)
		for k := range key(keyCount) {
			if !s.inTerritory(k) {
				promised[k] = absent
			}
		}
		d.compare(fmt.Sprintf("the own copy of %s", r), own.rows, promised, s.watermark, func(k key) bool { return s.inTerritory(k) || !takesOnlyChanges(s.sub) })
	}
	d.handOver(r)
	promised := copied.shared.promised(s.sub, func(k key) bool { return isSink && copied.shared.sources[k].id == s.sub.ID })
	d.compare(fmt.Sprintf("the shared copy of %s", r), copied.shared.rows, promised, s.watermark, s.inTerritory)
	d.compare(fmt.Sprintf("the copy by versions of %s", r), copied.versioned.rows, promised, s.watermark, s.inTerritory)
}
