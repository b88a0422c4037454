package files

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/fairfeed/fairfeed/internal/base/contain"
)

// A marker that lands after a restore lacks its files or its predecessor. So does one that a reader has dealt with.
// To tell them apart, a writer leaves an empty file, its intent, when all that a marker needs is stored.
// A backup that lacks any of that has only older intents, which no reader could bring about.
// A backup of a live place copies its folders at different times, so the intent has a twin beside the marker.

// firstIntent is as old as the place's name, and stands for the intent of each part that has had none. Intents' names begin with it.
const firstIntent = "_fairfeed-intent"

// intentsPerRemoval makes it rare for a file to vanish under somebody who is copying the place.
const intentsPerRemoval = 32

func (c chain) intentPrefix() string { return fmt.Sprintf("%s-%d-", firstIntent, c.part) }

// intentStem sorts after the intents of lower numbers, and before those of this one.
func (c chain) intentStem(sequence uint64) string {
	return fmt.Sprintf("%s%012d", c.intentPrefix(), sequence)
}

func (c chain) intentName(m marker) string {
	return fmt.Sprintf("%s-%d", c.intentStem(m.Sequence), m.Session)
}

// readIntent undoes intentName.
func (c chain) readIntent(intent string) (sequence, session uint64, err error) {
	_, err = fmt.Sscanf(strings.TrimPrefix(intent, c.intentPrefix()), "%d-%d", &sequence, &session)
	return sequence, session, err
}

// withTwin returns the paths of an intent and of its twin.
func (c chain) withTwin(intent string) []string {
	sequence, _, _ := c.readIntent(intent)
	return []string{intent, path.Join(path.Dir(c.stem(sequence)), intent)}
}

func createEmpty(ctx context.Context, p place, name string) error {
	if err := p.Create(ctx, name, nil); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

func exists(ctx context.Context, p place, name string) (bool, error) {
	_, err := p.Read(ctx, name)
	return err == nil, ignoreMissing(err)
}

// intend leaves m's intent, and returns those that are due to be removed. A rival's for the same number stays, since it may yet win.
func (c chain) intend(ctx context.Context, m marker) (older []string, _ error) {
	var intents []string
	requests := []func() error{func() (err error) {
		if m.Sequence%intentsPerRemoval == 0 {
			intents, err = c.place.List(ctx, "", c.intentPrefix())
		}
		return err
	}}
	for _, name := range c.withTwin(c.intentName(m)) {
		requests = append(requests, func() error { return createEmpty(ctx, c.place, name) })
	}
	err := together(requests...)
	for _, intent := range intents {
		if intent < c.intentStem(m.Sequence) {
			older = append(older, c.withTwin(intent)...)
		}
	}
	return older, err
}

func (c chain) remove(ctx context.Context, names []string) error {
	var removing contain.Group
	removing.SetLimit(concurrentReads)
	for _, name := range names {
		removing.Go(func() error { return c.place.Remove(ctx, name) })
	}
	return removing.Wait()
}

// mayReplace reports whether an intent may be that of a writer who went on from m. An earlier owner's that is far ahead is from before a restore.
func (c chain) mayReplace(intent string, m marker) bool {
	sequence, session, err := c.readIntent(intent)
	return err != nil || sequence == m.Sequence+1 || sequence > m.Sequence && session >= m.Session
}

// followsRestore reports whether m is the marker that lastName finds, and has landed in a place that had lost something which it needs.
// If the intents were deleted, or its writer left none, it is trusted.
func (c chain) followsRestore(ctx context.Context, m marker, below string) (bool, error) {
	if len(m.Takeovers) == 0 {
		return false, nil
	}
	for _, name := range c.withTwin(c.intentName(m)) {
		if intended, err := exists(ctx, c.place, name); intended || err != nil {
			return false, err
		}
	}
	intents, err := c.place.List(ctx, "", c.intentPrefix())
	if err != nil || slices.ContainsFunc(intents, func(name string) bool { return c.mayReplace(name, m) }) {
		return false, err
	}
	if len(intents) == 0 {
		if kept, err := exists(ctx, c.place, firstIntent); !kept || err != nil {
			return false, err
		}
	}
	// A backup that took some time may have a whole marker without its intent.
	if whole, err := c.hasNeedsOf(ctx, m); whole || err != nil {
		return false, err
	}
	// The listing may have missed the intents of a writer that was going on from m.
	newest, err := c.lastName(ctx, below)
	return newest == c.name(m.Sequence), err
}

// hasNeedsOf reports whether m's files are there, and it follows no gap and no later owner's marker.
func (c chain) hasNeedsOf(ctx context.Context, m marker) (bool, error) {
	if m.Sequence > 1 {
		before, err := c.read(ctx, c.name(m.Sequence-1))
		if errors.Is(err, fs.ErrNotExist) && len(m.Files) > 0 {
			// Its files came after its predecessor, so a backup that has them lacks that only if a reader had deleted it, and all before it.
			var older string
			if older, err = c.lastName(ctx, c.name(m.Sequence)); older != "" {
				return false, err
			}
		}
		if err != nil || before.Session > m.Session {
			return false, ignoreMissing(err)
		}
	}
	return c.hasFilesOf(ctx, m)
}
