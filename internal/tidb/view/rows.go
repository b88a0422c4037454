package view

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/condition"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

var errUnreadable = errors.New("its value cannot be read, so --where cannot be tested")

// rows narrows those of one version of a table.
type rows struct {
	table *fairfeedv1.Table
	// kept is the ids of the columns that are, ascending.
	kept []int64
	// decoder reads just the columns that tests take.
	decoder *row.Decoder
	tests   []func([]row.Value) bool
	// keySuffices says that a snapshot may have left the values unread.
	keySuffices bool
	// whole says that no rule concerns them.
	whole bool
}

func (v view) bind(binder *condition.Binder) (tests []func([]row.Value) bool, _ error) {
	tested := v.tested()
	for _, r := range v.rules {
		if r.where == nil {
			continue
		}
		named := slices.Repeat([]*fairfeedv1.Column{{}}, len(tested))
		for _, name := range r.where.Columns() {
			if i := slices.Index(tested, r.column(name, v.table)); i >= 0 {
				named[i] = proto.CloneOf(tested[i])
				named[i].Name = name
			}
		}
		test, err := binder.Bind(r.where, named)
		if err != nil {
			return nil, v.errorf("%w, so it does not suit --where %.100q", err, r.text)
		}
		tests = append(tests, test)
	}
	return tests, nil
}

func (v view) keptColumns() (ids []int64) {
	leftOut := v.leftOut()
	for _, column := range v.table.Columns {
		if leftOut[strings.ToLower(column.Name)] == "" {
			ids = append(ids, column.Id)
		}
	}
	slices.Sort(ids)
	return ids
}

func (v view) rows(binder *condition.Binder) (r *rows, err error) {
	r = &rows{table: v.table, whole: v.isWhole(), keySuffices: v.keysOnly && len(v.rules) == 0 && row.KeyHoldsPrimary(v.table)}
	r.kept = v.keptColumns()
	if r.tests, err = v.bind(binder); err != nil {
		return nil, fmt.Errorf("%w; acknowledge the last checkpoint, and with `subscription change` give it a --where that suits it or --remove-table it; "+
			"if the condition suits only its later rows, seek to now with a snapshot", err)
	}
	if len(r.tests) > 0 {
		t, tested := v.table, v.tested()
		for i, column := range tested {
			if column.Id == 0 { // No row has this id, so each gets the column's default.
				tested[i] = proto.CloneOf(column)
				tested[i].Id, tested[i].Name = math.MaxInt32-int64(i), ""
			}
		}
		r.decoder, err = row.NewDecoder(&fairfeedv1.Table{Database: t.Database, Name: t.Name, Handle: t.Handle, Indexes: t.Indexes, Columns: tested})
	}
	return r, err
}

// matches is false of no row at all.
func (r *rows) matches(buffer *row.Buffer, key, value []byte) (bool, error) {
	if len(value) == 0 {
		return false, nil
	}
	buffer.Reset()
	values, err := r.decoder.Decode(buffer, key, value)
	if failure, ok := errors.AsType[*row.Error](err); ok {
		failure.Key, failure.Err = nil, errUnreadable // The row may be withheld, and the decoder's own words may have its value.
	}
	return err == nil && !slices.ContainsFunc(r.tests, func(test func([]row.Value) bool) bool { return !test(values) }), err
}

// narrow may overwrite space.
func (r *rows) narrow(space, key, value []byte) ([]byte, error) {
	if len(value) == 0 {
		return space[:0], nil
	}
	narrowed, err := row.AppendNarrowed(space[:0], value, r.kept)
	if err != nil {
		return nil, &row.Error{Database: r.table.Database, Table: r.table.Name, Key: key, Err: err}
	}
	return narrowed, nil
}
