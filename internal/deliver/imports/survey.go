package imports

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// maxUnreadIDs keeps a record within maxBytes. A survey that cannot read more ids than this waits for their shard.
const maxUnreadIDs = 100_000

var errUnsurveyed = errors.New("cannot find the tables")

// begun returns the first version to store of an unsaved record, or nil while that is being worked out.
func (s *session) begun(life context.Context, r *Record) *Record {
	if !r.needsSurvey() || r.Surveyed {
		return r
	}
	next := *r
	if next.Surveyed = true; !r.isRestore() || r.Found {
		return &next
	}
	return s.survey(life, r, func(ctx context.Context) (_ Record, err error) {
		next.LastID, err = s.config.lastID(ctx, r.From)
		return next, err
	})
}

// surveyed returns the next version of a task's record, or nil if none is due yet. Each puller adds the tables
// that it can prove occupied. Once the key has gone, all others that have rows count as filled.
func (s *session) surveyed(life, call context.Context, r *Record, gone bool) (*Record, error) {
	p := s.proofs[r.Name()]
	if p == nil {
		p = new(proof)
		p.job = startJob(life, s, func(ctx context.Context) (map[int64]uint32, error) { return s.occupied(ctx, r, &p.goneTS) })
		s.proofs[r.Name()] = p
		if p.release = func() {}; r.MayDefine() && !r.Found {
			p.release = s.holdHistory(life, r.From)
		}
	}
	if gone && p.goneTS.Load() == 0 {
		now, err := s.config.Placement.Now(call)
		if err != nil {
			return nil, err
		}
		p.goneTS.Store(now)
	}
	proved := p.result.Load()
	if proved == nil {
		return nil, nil
	}
	if next := *r; next.addOccupied(*proved) {
		return &next, nil
	}
	if !gone {
		return nil, nil
	}
	return s.ended(life, r, p.goneTS.Load()), nil
}

// ended returns the version of r that says so, or nil while that is being worked out.
func (s *session) ended(life context.Context, r *Record, goneTS uint64) *Record {
	others := slices.Collect(maps.Values(s.records))
	// An earlier try that has gone must first say which tables it left. One that is still there has them scanned later.
	if slices.ContainsFunc(others, func(other *Record) bool {
		return other.Revision < r.Revision && r.mayResume(other) && !other.Ended && s.isGone(other)
	}) {
		return nil
	}
	found := s.survey(life, r, func(ctx context.Context) (Record, error) { return s.config.findFilled(ctx, *r, others) })
	if found == nil {
		return nil
	}
	next := *found
	for _, label := range others {
		if label.Until == 0 || label.Until > goneTS {
			next.Labelled = append(next.Labelled, label.Ranges...)
		}
	}
	return &next
}

// succeeded returns the version of r that names a tool's next run, or nil if none has ended.
func (s *session) succeeded(r *Record) *Record {
	runs := make(map[string]uint64)
	for _, other := range s.records {
		for _, tool := range other.tools() {
			if slices.Contains(r.tools(), tool) && other.Until != 0 && other.From > tso.Add(r.Until, resumedWithin) {
				runs[tool] = max(runs[tool], other.Until)
			}
		}
	}
	if maps.Copy(runs, r.NextRuns); len(runs) == len(r.NextRuns) {
		return nil
	}
	next := *r
	next.NextRuns = runs
	return &next
}

// survey returns what work has made of r, or nil while that runs.
func (s *session) survey(life context.Context, r *Record, work func(context.Context) (Record, error)) *Record {
	if s.surveys[r] == nil {
		s.surveys[r] = startJob(life, s, work)
	}
	return s.surveys[r].result.Load()
}

// dropJobs ends those of records that have changed. It returns the failure of one that goes on.
func (s *session) dropJobs() (failure error) {
	for r, survey := range s.surveys {
		if s.records[r.Name()] != r && s.unsaved[r.Name()] != r {
			survey.stop()
			delete(s.surveys, r)
		} else if err := survey.err(); err != nil {
			failure = fmt.Errorf("%w of %s: %w", errUnsurveyed, r.Source, err)
		}
	}
	for name, p := range s.proofs {
		if r := s.records[name]; r == nil || r.Ended {
			p.stop()
			p.release()
			delete(s.proofs, name)
		}
	}
	return failure
}

// findFilled ends r. A table that it cannot read counts as filled, so that no subscription waits for another's shard.
func (c *Config) findFilled(ctx context.Context, r Record, others []*Record) (Record, error) {
	now, err := c.now(ctx)
	if err != nil {
		return r, err
	}
	// A tool that failed goes on from its checkpoint under a new key, and nothing tells a failure from a success.
	resumable := make(map[int64]bool)
	for _, other := range others {
		if r.mayResume(other) {
			for _, id := range other.resumable() {
				resumable[id] = true
			}
		}
	}
	occupied := r.Occupied.ids()
	rows, unreadID, unread := c.firstRows(ctx, now, slices.DeleteFunc(slices.Clone(occupied), func(id int64) bool { return resumable[id] }))
	filled := slices.Sorted(maps.Keys(rows))
	if unread != nil {
		lastID, err := c.lastID(ctx, now)
		if err != nil || lastID == leastID || lastID-unreadID > maxUnreadIDs {
			return r, unread
		}
		for id := unreadID; id <= lastID; id++ {
			if !has(occupied, id) || resumable[id] {
				filled = append(filled, id)
			}
		}
	}
	moved, err := c.moved(ctx, &r, now)
	if err != nil {
		return r, err
	}
	r.Surveyed, r.Ended, r.Filled = true, true, newIDSet(slices.Compact(slices.Sorted(slices.Values(append(filled, moved...)))))
	return r, nil
}

// firstRows returns the first key as of ts of each id that has rows, but for the skipped ones. It has read all ids below unreadID.
func (c *Config) firstRows(ctx context.Context, ts uint64, skipped []int64) (first map[int64]string, unreadID int64, _ error) {
	first = make(map[int64]string)
	unreadID, err := c.addFirstRows(ctx, first, ts, leastID, schema.MaxGivenID, skipped)
	return first, unreadID, err
}

// addFirstRows is firstRows for the ids from one to another.
func (c *Config) addFirstRows(ctx context.Context, first map[int64]string, ts uint64, from, to int64, skipped []int64) (unreadID int64, _ error) {
	for id := from; id <= to; {
		for has(skipped, id) {
			id++
		}
		span := schema.IDKeys(id, to)
		span.Start = row.Range(id).Start
		key, _, err := c.FirstRow(ctx, span, ts, true)
		if err != nil {
			return id, err
		}
		if key == nil {
			break
		}
		_, id = schema.PrefixOf(append(key, make([]byte, len(span.Start))...)) // A short key has an id too.
		if rows := row.Range(id); string(key) >= rows.Start {
			if rows.Contains(string(key)) && !has(skipped, id) {
				first[id] = string(key)
			}
			id++
		}
	}
	return math.MaxInt64, nil
}

// lastID returns the last id that TiDB had given out at ts. If the store no longer says, every table is newer than the result.
func (c *Config) lastID(ctx context.Context, ts uint64) (int64, error) {
	_, value, err := c.FirstRow(ctx, schema.LastIDKey, ts, false)
	id, _ := strconv.ParseInt(string(value), 10, 64)
	return min(max(id, leastID), schema.MaxGivenID), err
}
