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
}

// bookmark is how far a clear has come. It outlives its writer, because the clear comes
// again after every failure, and the topic may take longer to read than the brokers stay up.
type bookmark struct {
	clearing
	// swept has, for each partition, the offset below which no row is left to delete.
	swept map[int32]int64
	// pass is nil unless a partition is being read.
	pass *pass
	// announced has the keys for which each partition is known to hold the clear's notice.
	announced map[int32]keys.Set
	// spared has the ranges in which another subscription's rows were found.
	spared keys.Set
}

// pass is the reading of one partition, for the keys that its tally has room for.
type pass struct {
	partition int32
	next      int64
	tally     *tally
	// firstEnd is where the partition's first pass ended, or 0 during that.
	firstEnd int64
}

// bookmarks are those of one epoch in one topic.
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
		kept.all = append(kept.all, &bookmark{swept: map[int32]int64{}, announced: map[int32]keys.Set{}})
	}
	b := kept.all[at]
	b.clearing = wanted
	if b.pass != nil && b.pass.tally.spill.isLost() {
		b.endPass()
	}
	return b
}

func (c clearing) covers(other clearing) bool {
	whole := func(share keys.Share) keys.Set { return share.Ranges.Subtract(share.HashedRanges) }
	return c.beforeTS == other.beforeTS && c.ownOnly == other.ownOnly && c.cleared.Part == other.cleared.Part && c.cleared.Parts == other.cleared.Parts &&
		len(whole(other.cleared).Subtract(whole(c.cleared))) == 0 && len(other.cleared.HashedRanges.Subtract(c.cleared.HashedRanges)) == 0
}

func (b *bookmark) endPass() {
	if b.pass != nil {
		b.pass.tally.spill.close()
	}
	b.pass = nil
}
