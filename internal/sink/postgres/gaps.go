package postgres

import (
	"context"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// A watermark says that a part's rows are exactly the store's. This file keeps track of why they might not be.

// A part lists the keys that it has left out up to either limit.
const (
	maxLeftOutKeys  = 10_000
	maxLeftOutBytes = 1 << 20
)

// gaps is how a part's rows differ from the store's, although it has taken every change. It is stored with the position.
type gaps struct {
	leftOut      map[string]bool
	leftOutBytes int
	// unlisted says that more keys were left out than are listed. It is stored as a null among them.
	unlisted bool
	// aheadTS is how far the rows had come before the stream went back. Until then it has only some of them as they were.
	aheadTS uint64
	// unstored says that the list has changed since the last commit.
	unstored bool
}

// leaveOut notes a key whose row is missing, or with nil one that is not known.
func (g *gaps) leaveOut(key []byte) {
	switch {
	case g.leftOut[string(key)] && key != nil:
	case key == nil || len(g.leftOut) >= maxLeftOutKeys || g.leftOutBytes+len(key) > maxLeftOutBytes:
		g.unstored, g.unlisted = g.unstored || !g.unlisted, true
	default:
		g.leftOut[string(key)], g.leftOutBytes, g.unstored = true, g.leftOutBytes+len(key), true
	}
}

func (g *gaps) forget(key string) {
	delete(g.leftOut, key)
	g.leftOutBytes, g.unstored = g.leftOutBytes-len(key), true
}

// overwrite notes changes that are about to be written.
func (g *gaps) overwrite(changes []*change.Change) {
	for _, c := range changes {
		if g.leftOut[string(c.Key)] {
			g.forget(string(c.Key))
		}
	}
}

// clear notes keys whose rows will all come again, or are no longer wanted.
func (g *gaps) clear(cleared keys.Share, scope destination.Scope) {
	for key := range g.leftOut {
		if cleared.Contains([]byte(key)) {
			g.forget(key)
		}
	}
	own := scope.Territory.Intersect(scope.Followed)
	if len(own.Ranges.Subtract(cleared.Ranges))+len(own.HashedRanges.Subtract(cleared.Bounds())) == 0 {
		g.unstored, g.unlisted, g.aheadTS = g.unstored || g.unlisted, false, 0
	}
}

func (g *gaps) list() [][]byte {
	list := [][]byte{}
	for _, key := range slices.Sorted(maps.Keys(g.leftOut)) {
		list = append(list, append([]byte{}, key...))
	}
	if g.unlisted {
		list = append(list, nil)
	}
	return list
}

// loadGaps reads those of a part that has been claimed. A new division gives every part the keys of all.
func (t table) loadGaps(ctx context.Context, conn *pgx.Conn, part destination.Part) (*gaps, error) {
	scope, err := part.Scope()
	if err != nil {
		return nil, err
	}
	g := &gaps{leftOut: map[string]bool{}, unstored: true}
	var list [][]byte
	err = conn.QueryRow(ctx, "SELECT left_out, ahead_ts FROM "+t.progress()+" WHERE part = $1", part.Number).Scan(&list, &g.aheadTS)
	for _, key := range list {
		if key == nil || scope.Territory.Contains(key) && scope.Followed.Contains(string(key)) {
			g.leaveOut(key)
		}
	}
	return g, err
}

// carryGaps runs divide, which replaces the progress, and gives each new part the gaps of all the old.
func (t table) carryGaps(ctx context.Context, conn *pgx.Conn, divide func() error) error {
	var (
		list    [][]byte
		aheadTS uint64
	)
	err := conn.QueryRow(ctx, "WITH old AS (SELECT * FROM "+t.progress()+` FOR UPDATE)
		SELECT ARRAY(SELECT DISTINCT unnest(left_out) FROM old), coalesce(max(greatest(ahead_ts, resume_ts)), 0) FROM old`).Scan(&list, &aheadTS)
	if err == nil {
		err = divide()
	}
	if err == nil {
		_, err = conn.Exec(ctx, "UPDATE "+t.progress()+" SET left_out = $1, ahead_ts = $2", list, aheadTS)
	}
	return err
}

// storeGaps is part of a commit. It returns the watermark that the part may show.
func (w *writer) storeGaps(checkpoint destination.Checkpoint) (uint64, error) {
	watermark := checkpoint.Watermark
	scope, err := w.part.Scope()
	if err != nil {
		return 0, err
	}
	g := w.gaps
	var partial uint64
	if scope.Skipped || len(g.leftOut) > 0 || g.unlisted || watermark < g.aheadTS {
		watermark, partial = 0, watermark
	}
	var list [][]byte
	if g.unstored {
		list, g.unstored = g.list(), false
	}
	hasRows, err := w.table.hasOwnRow(w.ctx, w.conn, scope.Territory)
	if err != nil {
		return 0, err
	}
	_, err = w.conn.Exec(w.ctx, "UPDATE "+w.table.progress()+" SET left_out = coalesce($2, left_out), ahead_ts = $3, partial_watermark = nullif($4::bigint, 0), "+
		"had_rows_at = CASE WHEN $5 THEN sha256($6) END WHERE part = $1",
		w.part.Number, list, g.aheadTS, partial, hasRows, checkpoint.Position)
	return watermark, err
}
