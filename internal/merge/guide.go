package merge

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// Guide steers a stream whose keys depend on its position.
type Guide interface {
	// Next is called after every message and checkpoint, and when News receives. Its first Course must restart.
	// inExactSnapshot says that rows as of the position are still to come.
	Next(at position.Position, inExactSnapshot bool) (Course, error)
	News() <-chan struct{}
	// HoldsUp returns nil if a piece that has come as far as ts may go on, and otherwise
	// a channel that is closed when it should ask again. It is called on that piece's goroutine.
	// hasRoom says that the guide could still keep what the piece brings.
	HoldsUp(ts uint64) (over <-chan struct{}, hasRoom bool)
}

// Course is how a stream goes on.
type Course struct {
	// Limit is how far its position may go, and WaitingFor what it then waits for.
	Limit      uint64
	WaitingFor string
	Selection  *pullerv1.Selection
	// Ranges, unless nil, replaces the stream's keys. Added says above which timestamp each of the new ones is read.
	Ranges keys.Set
	Added  keys.Timeline
	// Restart has all that is above the position come again, and the rows of Scan beside it, as of some later time.
	// It leaves the keys of Kept alone.
	Restart    bool
	Scan, Kept keys.Set
	// Exact, with Restart, has these owed rows come as of the position. The other owed rows wait for the next Restart.
	Exact keys.Set
	// Checkpoint asks for one at once, even if it says nothing new.
	Checkpoint bool
	// KeyOrderGains, unless 0, is about how far a read of history in key order would bring the stream before it had to restart.
	KeyOrderGains time.Duration
}

// steer takes the guide's course, for as long as that lets the position move.
func (m *merger) steer(ctx context.Context) error {
	for m.Guide != nil {
		course, err := m.Guide.Next(m.at, m.inSnapshot && !m.Plan.Rolling || len(m.exact.Intersect(m.at.Unscanned)) > 0)
		if err != nil {
			return err
		}
		raised := course.Limit != m.limit
		m.take(ctx, course)
		if atLimit := m.reached() == m.limit && m.limit > m.at.TS; !atLimit && !course.Checkpoint && (!raised || !m.moved() || !m.affordsCheckpoint()) {
			break
		}
		if err := m.checkpoint(); err != nil {
			return err
		}
	}
	return nil
}

func (m *merger) take(ctx context.Context, course Course) {
	reselected := course.Selection != m.Selection
	m.limit, m.limitedBy, m.Selection = course.Limit, course.WaitingFor, course.Selection
	m.keyOrderGainsMS.Store(uint64(course.KeyOrderGains.Milliseconds()))
	if course.Ranges != nil {
		m.ranges = course.Ranges
		if !m.awaitsTables() {
			m.at.Unscanned = m.at.Unscanned.Subtract(course.Added.Reached(1))
		}
		outline := m.outline(m.at.Unscanned.Union(course.Scan))
		m.at = m.at.Owing(outline.Subtract(m.at.Unscanned).Union(course.Scan), m.at.TS+1)
		m.at.Unscanned = outline
	}
	switch {
	case course.Restart:
		m.restart(ctx, course)
	case course.Ranges != nil:
		m.recut(ctx, m.layouts.current.Load(), course.Added)
	}
	for i := 0; reselected && i < len(m.pieces); i++ {
		m.pieces[i].selection.Store(m.Selection)
	}
}

// awaitsTables reports whether the position may owe tables that the stream has yet to come to. A request names those of its own time.
func (m *merger) awaitsTables() bool {
	return m.Plan.Tables && m.Plan.Rolling && m.at.TS < m.Plan.Reader.GetEdition()
}

// outline keeps the position small, however many ranges the subscription has.
func (m *merger) outline(unscanned keys.Set) keys.Set {
	if m.awaitsTables() {
		return m.ranges.Outline(unscanned).Union(unscanned)
	}
	return m.ranges.Outline(unscanned)
}

func (m *merger) restart(ctx context.Context, course Course) {
	for _, p := range slices.Clone(m.pieces) {
		if p.stop(); p.members != nil {
			m.separate(p)
		}
	}
	defer m.retire(m.pieces)
	if m.exact = course.Exact; len(m.exact) > 0 {
		m.snapshotTS = m.at.TS // The later pages are void.
	}
	if len(course.Scan) > 0 {
		// Rows from before the floor would bring no watermark sooner. And a consumer may skip the changes below it, if a former part has stored them.
		m.Plan, m.inSnapshot = proto.CloneOf(m.Plan), true
		m.Plan.Rolling, m.Plan.MinPageTs = true, max(m.Plan.MinPageTs, m.at.TS+1, m.Plan.WatermarkFloor)
	}
	if len(course.Kept) == 0 || len(m.pieces) == 0 {
		m.scanned = nil
		m.begin(ctx)
		return
	}
	again := m.ranges.Subtract(course.Kept)
	for i, pages := range m.scanned {
		m.scanned[i].ranges = keys.NewSet(pages.ranges...).Subtract(again)
	}
	whole := m.succeed(m.ranges, m.pieces, keys.Timeline{{Range: keys.Everything, TS: m.at.TS}}.Only(again))
	whole.delivered.forget(func(key []byte, _ uint64) bool { return again.Contains(string(key)) })
	from := &whole.progress
	from.unscanned, from.highTS = from.unscanned.Union(again.Intersect(m.at.Unscanned)), max(from.highTS, m.Plan.MinPageTs)
	whole.merged.scanning, m.pieces = len(from.unscanned) > 0, []*piece{whole}
	m.recut(ctx, m.layouts.current.Load(), nil)
}
