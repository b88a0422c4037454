package kafka

import (
	"slices"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// clearing is what one clear asks for.
type clearing struct {
	cleared  keys.Share
	beforeTS uint64
	// ownOnly spares every key whose last record lacks this subscription's id.
	ownOnly bool
	// topic has the name and the id of one of tables' topics.
	topic string
	// stops has the error for each physical id that must have had no record there.
	stops map[int64]error
}

// bookmark is how far a clear has come.
type bookmark struct {
	clearing
	survey
	// announced has the keys for which each partition is known to hold the clear's notice.
	announced map[int32]keys.Set
	// spared has the ranges in which another subscription's rows were found.
	spared keys.Set
	// met has the physical ids of which a purge has found records.
	met map[int64]bool
}

// bookmarks are those of one epoch at one destination.
type bookmarks struct {
	place string
	epoch uint64
	all   []*bookmark
}

// findBookmark returns that of an earlier clear which had all these keys, or else one at the topic's start.
func (w *writer) findBookmark(wanted clearing) *bookmark {
	kept := &w.bookmarks
	if kept.place != w.identity.Place || kept.epoch != w.notice.Epoch {
		for _, b := range kept.all {
			b.endPass()
		}
		*kept = bookmarks{place: w.identity.Place, epoch: w.notice.Epoch}
	}
	at := slices.IndexFunc(kept.all, func(b *bookmark) bool { return b.covers(wanted) })
	if at < 0 {
		at = len(kept.all)
		kept.all = append(kept.all, &bookmark{announced: map[int32]keys.Set{}, met: map[int64]bool{}})
	}
	b := kept.all[at]
	b.clearing = wanted
	return b
}

func (kept *bookmarks) remove(done *bookmark) {
	kept.all = slices.DeleteFunc(kept.all, func(b *bookmark) bool { return b == done })
}

func (c clearing) covers(other clearing) bool {
	whole := func(share keys.Share) keys.Set { return share.Ranges.Subtract(share.HashedRanges) }
	return c.topic == other.topic && c.beforeTS == other.beforeTS && c.ownOnly == other.ownOnly && c.cleared.Part == other.cleared.Part && c.cleared.Parts == other.cleared.Parts &&
		len(whole(other.cleared).Subtract(whole(c.cleared))) == 0 && len(other.cleared.HashedRanges.Subtract(c.cleared.HashedRanges)) == 0
}
