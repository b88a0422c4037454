package view

import (
	"bytes"
	"cmp"
	"slices"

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
	// matched has the names in the rules that some table of this stream has answered to, if the list awaits any.
	matched map[string]bool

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
	return &Stream{
		rules: rules, binder: condition.Binder{ComparesBytes: comparesBytes},
		tables: make(map[int64]*followed), matched: make(map[string]bool),
	}
}

// Alter takes one commit's changes of whole tables, which Check and Amend have seen. It returns those that can still be told, narrowed.
func (s *Stream) Alter(ts uint64, changes []*fairfeedv1.TableChange) (visible []*fairfeedv1.TableChange, _ error) {
	for _, c := range changes {
		for _, id := range schema.PhysicalIDs(c.Before) {
			delete(s.tables, id)
		}
	}
	for _, c := range changes {
		narrowed, err := s.alter(ts, c)
		if err != nil {
			return nil, err
		}
		if narrowed.Snapshot || narrowed.OldRows || !proto.Equal(narrowed.Before, narrowed.After) {
			visible = append(visible, narrowed)
		}
	}
	return visible, nil
}

// alter tells of a table that waits as of one that the rules for tables leave out.
func (s *Stream) alter(ts uint64, c *fairfeedv1.TableChange) (narrowed *fairfeedv1.TableChange, err error) {
	narrowed = &fairfeedv1.TableChange{Snapshot: c.Snapshot, OldRows: c.OldRows, Converted: c.Converted, OnlineChange: c.OnlineChange}
	before, after := s.viewAt(ts-1, c.Before), s.viewAt(ts, c.After)
	if before.sent {
		narrowed.Emptied, narrowed.EmptiedPartitions, narrowed.Replaced, narrowed.Overwritten = c.Emptied, c.EmptiedPartitions, c.Replaced, c.Overwritten
		narrowed.Before, err = before.narrowed()
		if after.sent || c.After == nil {
			narrowed.Removal = c.Removal
		}
		for _, column := range narrowed.Before.GetColumns() {
			if slices.Contains(c.DroppedColumns, column.Id) {
				narrowed.DroppedColumns = append(narrowed.DroppedColumns, column.Id)
			}
		}
	}
	if !after.sent || err != nil {
		return &fairfeedv1.TableChange{Before: narrowed.Before, Emptied: before.sent, Removal: narrowed.Removal, OnlineChange: c.OnlineChange}, err
	}
	table := &followed{view: after}
	for _, id := range schema.PhysicalIDs(c.After) {
		s.tables[id] = table
	}
	if len(s.rules.list.awaited) > 0 {
		after.match(s.matched)
	}
	narrowed.After, err = after.narrowed()
	return narrowed, err
}

func (s *Stream) viewAt(ts uint64, table *fairfeedv1.Table) view {
	if table == nil {
		return view{}
	}
	return s.rules.At(ts).of(table)
}

// Shows reports whether the consumer knows of a physical id.
func (s *Stream) Shows(id int64) bool { return s.tables[id] != nil }

// Narrow takes encoded changes of the stream's tables.
func (s *Stream) Narrow(encoded []byte) (_ []byte, err error) {
	s.narrowed = s.narrowed[:0]
	for c := range change.All(encoded) {
		id, _, _ := row.SplitKey(c.Key)
		table := s.tables[id]
		if table == nil || slices.Contains(table.hiddenIDs(), id) { // It waits.
			continue
		}
		if table.rows == nil {
			if err := s.checkAwaited(table.view); err != nil {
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
