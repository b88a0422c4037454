package catalog

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// An export or a backup of etcd has a file sink's numbers of its own time, and the place may have been restored to the same.
// So the witnesses hear of a ceiling that each chain stays below. After an import or a restore, all up to that count as used.

const (
	// A ceiling is one to two steps ahead, so it is told once a step, and in good time.
	ceilingStep = 32
	// ceilingInterval is that of acknowledgements.
	ceilingInterval = time.Second
	// The chains are spread over several notes. A full note forgets the one that it heard of longest ago.
	ceilingNotes    = 64
	ceilingsPerNote = 128
)

// chainOf stands for a part's chain of markers, in whichever catalog.
func (s *Subscription) chainOf(part int) uint64 {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %s", part, s.SinkIdentity().GetPlace()))
	return binary.BigEndian.Uint64(sum[:])
}

// addCeilings sets aside the numbers that the parts may have used before e was imported or restored.
// A part that has acknowledged a marker since is past them.
func (c *Catalog) addCeilings(ctx context.Context, e entry, dues []position.Due) error {
	since := max(e.sub.head.ImportTs, c.meta.RestoredTs)
	if since == 0 || !KeepsPositions(e.sub.head.Spec.Sink) || e.sub.SinkIdentity().GetPlace() == "" {
		return nil
	}
	unsure := map[uint64]int{}
	for part, acked := range e.progress {
		if acked.receipt.Sequence == 0 {
			unsure[e.sub.chainOf(part)] = part
		}
	}
	if len(unsure) == 0 {
		return nil
	}
	notes, err := c.readNotes(ctx, c.witnesses...)
	for _, seen := range notes {
		for _, ceiling := range seen.Ceilings.GetChains() {
			if part, found := unsure[ceiling.Chain]; found && ceiling.Epoch < since {
				dues[part].Ceiling = max(dues[part].Ceiling, ceiling.Number)
				// Only a tombstone of this catalog, and since any restore, has told the import of the last acknowledgement.
				told := e.sub.head.HasPredecessor && seen.Ceilings.CatalogId == c.meta.CatalogId && ceiling.Epoch >= c.meta.RestoredTs
				dues[part].Forgotten = dues[part].Forgotten || !told
			}
		}
	}
	return err
}

// ceilingBook is what one witness is to hear of the ceilings, and which of its notes it has yet to be given.
type ceilingBook struct {
	notes  [ceilingNotes][]*catalogv1.Ceiling
	untold map[uint64]bool
}

func (b *ceilingBook) enter(next *catalogv1.Ceiling) {
	note := &b.notes[next.Chain%ceilingNotes]
	if at := slices.IndexFunc(*note, func(known *catalogv1.Ceiling) bool { return known.Chain == next.Chain }); at >= 0 {
		if (*note)[at].Number >= next.Number {
			return
		}
		*note = slices.Delete(*note, at, at+1)
	}
	*note = append((*note)[max(0, len(*note)+1-ceilingsPerNote):], next)
	b.untold[next.Chain%ceilingNotes] = true
}

func (b *ceilingBook) enterParts(e entry) {
	for part, acked := range e.progress {
		if used := acked.receipt.Sequence; used != 0 {
			b.enter(&catalogv1.Ceiling{Chain: e.sub.chainOf(part), Number: (used/ceilingStep + 2) * ceilingStep, Epoch: e.sub.Epoch})
		}
	}
}

// keepTellingOfCeilings runs until ctx ends.
func (c *Catalog) keepTellingOfCeilings(ctx context.Context, witness Witness) {
	notes, err := c.readNotes(ctx, witness)
	for err != nil && wait.Sleep(ctx, probeInterval) {
		notes, err = c.readNotes(ctx, witness)
	}
	book := &ceilingBook{untold: map[uint64]bool{}}
	for _, seen := range notes {
		if told := seen.Ceilings; told != nil && told.CatalogId == c.meta.CatalogId {
			for _, ceiling := range told.Chains {
				book.enter(ceiling)
			}
		}
	}
	for clear(book.untold); ctx.Err() == nil; wait.Sleep(ctx, ceilingInterval) {
		for _, e := range c.snapshot() {
			book.enterParts(e)
		}
		for i := range book.untold {
			note := &catalogv1.Testimony{Ceilings: &catalogv1.Ceilings{CatalogId: c.meta.CatalogId, Chains: book.notes[i]}}
			if putNote(ctx, witness, fmt.Sprintf("%d-markers-%02x", c.meta.CatalogId, i), note) != nil {
				break
			}
			delete(book.untold, i)
		}
	}
}
