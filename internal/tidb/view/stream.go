package view

import (
	"bytes"
	"cmp"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/tidb/condition"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// keptBytes bounds the buffers that a stream keeps after a large row.
const keptBytes = 1 << 20

// Stream narrows the definitions and the changes of one stream. Those stay in TiDB's format, so that what follows need not know.
type Stream struct {
	rules  *Rules
	binder condition.Binder
	// tables is by physical id.
	tables map[int64]*followed

	buffer                    row.Buffer
	value, previous, narrowed []byte
}

// followed gets its rows at the first, since most tables of a large subscription are quiet.
type followed struct {
	view
	rows *rows
}

// NewStream returns one that knows no table. See condition.Binder for comparesBytes.
func NewStream(rules *Rules, comparesBytes bool) *Stream {
	return &Stream{rules: rules, binder: condition.Binder{ComparesBytes: comparesBytes}, tables: make(map[int64]*followed)}
}

// Alter takes one commit's changes of whole tables, which a Tracer and Rules.Amend have seen. It returns those that can still be told, narrowed.
func (s *Stream) Alter(ts uint64, changes []*fairfeedv1.TableChange) (visible []*fairfeedv1.TableChange, _ error) {
	for _, c := range changes {
		for _, id := range schema.PhysicalIDs(c.Before) {
			delete(s.tables, id)
		}
	}
	holders := formerHolders(changes)
	for _, c := range changes {
		narrowed, err := s.alter(ts, c, holders)
		if err != nil {
			return nil, err
		}
		if narrowed.Snapshot || !proto.Equal(narrowed.Before, narrowed.After) {
			visible = append(visible, narrowed)
		}
	}
	return visible, nil
}

// alter tells of a table that is held back as of one that the rules for tables leave out.
func (s *Stream) alter(ts uint64, c *fairfeedv1.TableChange, holders map[[2]string]*fairfeedv1.Table) (narrowed *fairfeedv1.TableChange, err error) {
	narrowed = &fairfeedv1.TableChange{Snapshot: c.Snapshot}
	before, wasSent := s.sentAt(ts-1, c.Before)
	if wasSent {
		narrowed.Emptied, narrowed.EmptiedPartitions, narrowed.Replaced, narrowed.Overwritten = c.Emptied, c.EmptiedPartitions, c.Replaced, c.Overwritten
		narrowed.Before, err = before.narrowed()
	}
	after, isSent := s.sentAt(ts, c.After)
	if err = cmp.Or(err, s.rules.checkSure(after)); !isSent || err != nil {
		return &fairfeedv1.TableChange{Before: narrowed.Before, Emptied: wasSent}, err
	}
	table := &followed{view: after}
	for _, id := range schema.PhysicalIDs(c.After) {
		s.tables[id] = table
	}
	if holder := holders[namesOf(c.After)]; !wasSent && c.Before != nil && holder != nil { // Its columns may have been renamed while it was held back.
		_, wasSent = s.sentAt(ts-1, holder)
		before = s.rules.At(ts-1).asOf(holder, ts-1) // The holder's later names are not passed on.
	}
	if narrowed.After, err = after.narrowed(); wasSent {
		err = cmp.Or(checkCrossings(before, after), err)
	}
	return narrowed, err
}

func (s *Stream) sentAt(ts uint64, table *fairfeedv1.Table) (v view, sent bool) {
	if table != nil {
		v = s.rules.At(ts).of(table)
	}
	return v, table != nil && !v.isHeld()
}

// Shows reports whether the consumer knows of a physical id.
func (s *Stream) Shows(id int64) bool { return s.tables[id] != nil }

// Narrow takes encoded changes of the stream's tables.
func (s *Stream) Narrow(encoded []byte) (_ []byte, err error) {
	s.narrowed = s.narrowed[:0]
	for c := range change.All(encoded) {
		id, _, _ := row.SplitKey(c.Key)
		table := s.tables[id]
		if table == nil { // It is held back.
			continue
		}
		if table.rows == nil {
			if err := s.rules.checkAwaited(table.view); err != nil {
				return nil, err
			}
			if table.rows, err = table.view.rows(&s.binder); err != nil {
				return nil, err
			}
		}
		switch sent, err := s.narrow(&c, table.rows); {
		case err != nil:
			return nil, err
		case sent:
			s.narrowed = change.Append(s.narrowed, &c)
		}
	}
	narrowed := bytes.Clone(s.narrowed)
	if len(narrowed) > keptBytes {
		s.value, s.previous, s.narrowed = nil, nil, nil
	}
	return narrowed, nil
}

func (s *Stream) narrow(c *change.Change, r *rows) (sent bool, err error) {
	if r.whole {
		return true, nil
	}
	if c.Op == fairfeedv1.Change_SNAPSHOT && r.keySuffices {
		c.Value = row.NoColumns
		return true, nil
	}
	if len(r.tests) > 0 {
		was, wasErr := r.matches(&s.buffer, c.Key, c.PreviousValue)
		switch is, err := r.matches(&s.buffer, c.Key, c.Value); {
		case err != nil || wasErr != nil || !was && !is:
			return false, cmp.Or(wasErr, err)
		case !was:
			c.PreviousValue = nil
		case !is:
			c.Op, c.Value = fairfeedv1.Change_DELETE, nil
		}
	}
	if s.value, err = r.narrow(s.value, c.Key, c.Value); err == nil {
		s.previous, err = r.narrow(s.previous, c.Key, c.PreviousValue)
	}
	c.Value, c.PreviousValue = s.value, s.previous
	return true, err
}
