package replica

import (
	"maps"
	"slices"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// The keys that were left out are listed up to either limit.
const (
	maxLeftOutKeys  = 10_000
	maxLeftOutBytes = 1 << 20
)

// LeftOut is the keys whose rows a database lacks because it refused them. The zero value has none.
type LeftOut struct {
	keys  map[string]bool
	bytes int
	// Unlisted says that there are more than the limits allow.
	Unlisted bool
}

// Add notes a key, or with nil one that is not known. It reports whether List has changed.
func (l *LeftOut) Add(key []byte) (changed bool) {
	switch {
	case key != nil && l.Has(key):
		return false
	case key == nil || len(l.keys) >= maxLeftOutKeys || l.bytes+len(key) > maxLeftOutBytes:
		changed, l.Unlisted = !l.Unlisted, true
		return changed
	case l.keys == nil:
		l.keys = make(map[string]bool)
	}
	l.keys[string(key)], l.bytes = true, l.bytes+len(key)
	return true
}

// Has reports whether key is listed.
func (l *LeftOut) Has(key []byte) bool { return l.keys[string(key)] }

// Any reports whether some row is missing.
func (l *LeftOut) Any() bool { return len(l.keys) > 0 || l.Unlisted }

// Remove reports whether key was listed.
func (l *LeftOut) Remove(key []byte) bool {
	if !l.Has(key) {
		return false
	}
	delete(l.keys, string(key))
	l.bytes -= len(key)
	return true
}

// RemoveFunc removes the keys that match, and reports whether there were any.
func (l *LeftOut) RemoveFunc(matches func(key []byte) bool) (removed bool) {
	for key := range l.keys {
		if matches([]byte(key)) {
			removed = l.Remove([]byte(key))
		}
	}
	return removed
}

// List returns what Add must be given to make it again.
func (l *LeftOut) List() [][]byte {
	list := [][]byte{}
	for _, key := range slices.Sorted(maps.Keys(l.keys)) {
		list = append(list, append([]byte{}, key...))
	}
	if l.Unlisted {
		list = append(list, nil)
	}
	return list
}

// KeysLeftOut returns those that a List may stand for.
func KeysLeftOut(list [][]byte) keys.Set {
	ranges := make([]keys.Range, len(list))
	for i, key := range list {
		if key == nil {
			return keys.Set{keys.Everything}
		}
		ranges[i] = keys.Range{Start: string(key), End: keys.Next(string(key))}
	}
	return keys.NewSet(ranges...)
}
