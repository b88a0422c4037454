package imports

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// survey finds out which tables have rows, once when a task begins and again when it ends. An import fills only empty ones.
type survey struct {
	of   *Record
	stop context.CancelFunc
	next atomic.Pointer[Record]
}

// surveyed returns r's next version, or nil while that is being worked out.
func (s *session) surveyed(ctx context.Context, r *Record) *Record {
	if begun := s.surveys[r.Name()]; begun != nil {
		if begun.of != r {
			return nil
		}
		return begun.next.Load()
	}
	ctx, stop := context.WithCancel(ctx)
	begun := &survey{of: r, stop: stop}
	s.surveys[r.Name()] = begun
	s.surveying.Go(func() {
		for more := true; more; more = wait.Sleep(ctx, roundInterval) {
			if next, err := s.config.survey(ctx, *r); err == nil {
				begun.next.Store(next)
				return
			}
		}
	})
	return nil
}

// dropSurveys ends those of records that have changed.
func (s *session) dropSurveys() {
	for name, begun := range s.surveys {
		if s.records[name] != begun.of {
			begun.stop()
			delete(s.surveys, name)
		}
	}
}

func (c *Config) survey(ctx context.Context, r Record) (*Record, error) {
	if !r.Surveyed {
		occupied, err := c.occupied(ctx, r.From, r.LastID, nil)
		r.Surveyed, r.Occupied = true, newIDSet(occupied)
		return &r, err
	}
	now, err := c.Placement.Now(ctx)
	if err != nil {
		return nil, err
	}
	filled, err := c.occupied(ctx, now, schema.MaxGivenID, r.Occupied.ids())
	r.Ended, r.Occupied, r.Filled = true, nil, newIDSet(filled)
	return &r, err
}

// occupied returns the ids up to lastID, other than those of known, that have rows at ts. It reads one key of each.
func (c *Config) occupied(ctx context.Context, ts uint64, lastID int64, known []int64) (ids []int64, _ error) {
	isKnown := func(id int64) bool {
		_, found := slices.BinarySearch(known, id)
		return found
	}
	for span := schema.IDKeys(1, lastID); !span.Empty(); {
		key, _, err := c.FirstRow(ctx, span, ts, true)
		if key == nil {
			return ids, err
		}
		_, id := schema.PrefixOf(append(key, make([]byte, len(row.Range(0).Start))...)) // A short key has an id too.
		if rows := row.Range(id); string(key) >= rows.Start {
			if rows.Contains(string(key)) && !isKnown(id) {
				ids = append(ids, id)
			}
			id++
		}
		for isKnown(id) {
			id++
		}
		span.Start = row.Range(id).Start
	}
	return ids, nil
}

// lastID returns what r's LastID is to be. A restore's rows look old, so if its start is unknown, any table may be one of its own.
func (s *session) lastID(ctx context.Context, r *Record) (int64, error) {
	if !r.needsSurvey() || r.Found && strings.HasPrefix(r.Source, restorePrefix) {
		return 0, nil
	}
	_, value, err := s.config.FirstRow(ctx, schema.LastIDKey, r.From, false)
	id, _ := strconv.ParseInt(string(value), 10, 64) // With none, every table is new.
	return min(id, schema.MaxGivenID), err
}
