package tally

import (
	"context"
	"crypto/sha256"
	"encoding/binary"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
)

// lastingHash is the same in every process. It takes no seed, so it must be one whose collisions nobody can choose.
func lastingHash(key string) uint64 {
	digest := sha256.Sum256([]byte(key))
	return binary.BigEndian.Uint64(digest[:])
}

// State is all of a tally but its file, for a note in gob.
type State struct {
	From, To  uint64
	Runs      [][]scratch.Extent
	Summaries []byte
}

// Of returns the state of an empty tally.
func Of(wanted Hashes) State { return State{From: wanted.from, To: wanted.to} }

// Resume is New for a tally that another process can go on with. It takes file, which is nil unless State has returned one.
func Resume[S Summary[S]](ctx context.Context, from State, file *scratch.File, maxBytes int, disk *scratch.Disk) *Tally[S] {
	t := inMemory[S](Hashes{from.From, from.To}, maxBytes, lastingHash)
	if t.spill = newSpill(ctx, disk, file); t.spill != nil && len(from.Runs) > 0 {
		t.spill.runs = from.Runs
	}
	t.addAll(from.Summaries)
	return t
}

// State returns what Resume needs, or false if the tally is lost.
func (t *Tally[S]) State() (_ State, _ *scratch.File, ok bool) {
	state := Of(t.Hashes)
	for key, s := range t.summaries {
		state.Summaries = s.Append(AppendText(state.Summaries, key))
	}
	if t.spill == nil {
		return state, nil, true
	}
	t.spill.mu.Lock()
	defer t.spill.mu.Unlock()
	state.Runs = t.spill.runs
	return state, t.spill.file, !t.spill.lost
}

// Lowest returns a state that needs no file, with as many of the lowest hashes as fit in maxBytes.
func (t *Tally[S]) Lowest(maxBytes int) (_ State, isWhole bool, _ error) {
	lowest := inMemory[S](t.Hashes, maxBytes, t.hashOf)
	for bucket := bucketOf(t.from); t.spill != nil && bucket <= bucketOf(lowest.to); bucket++ {
		if err := t.spill.read(bucket, lowest.addAll); err != nil {
			return State{}, false, err
		}
	}
	for key, s := range t.summaries {
		lowest.Add(key, s)
	}
	state, _, _ := lowest.State()
	return state, lowest.to == t.to, nil
}
