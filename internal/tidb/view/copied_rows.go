package view

import (
	"context"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

const (
	// comparedRows has a margin for those that have changed since a lagging shadow table got them.
	comparedRows = 8
	// A twin that is beyond maxReads counts as one whose rows cannot be compared.
	maxReads, readsAtOnce = 40_000, 32
)

// FirstRow returns the first that the store has in a range, or no key.
type FirstRow func(context.Context, keys.Range) (key, value []byte, _ error)

// doubt is a twin that new rules would send, and a table like it whose rows they begin to withhold.
type doubt struct{ twin, original view }

// origin says where a twin's rows are from.
type origin int

const (
	unknownRows origin = iota
	ownRows
	copiedRows
)

// mayBeShadow reports whether the twin was created after its original, unless a TRUNCATE has given it a later id.
func (d doubt) mayBeShadow() bool { return d.twin.table.Id > d.original.table.Id }

// doubter gathers the doubts of rules that replace former.
type doubter struct {
	rules, former *Rules
	originals     originals
	// members has each family's tables by id: all, and those whose rows the former rules did not withhold.
	members map[*family][2][]view
}

// add takes a table that the rules send. wasSent says that former rules have let it pass.
func (d *doubter) add(v view, wasSent bool) {
	r := d.rules
	for _, first := range d.originals.of(v) {
		if r.speaksFor(namesOf(v.table)) || d.originals.setsApart(v, first) || !first.isHeld() && !slices.ContainsFunc(without(first.rules, v.rules), (*rule).picksRows) {
			continue
		}
		for _, original := range d.familyOf(first, wasSent) {
			next := doubt{v, original}
			if !next.mayBeShadow() && first.isHeld() { // An excluded table that is the younger is mostly the other's scratch copy.
				break
			}
			if r.doubts = append(r.doubts, next); len(r.doubts) > maxReads { // None of the others would be read either.
				break
			}
		}
	}
}

func (d *doubter) familyOf(first view, onlyNew bool) []view {
	f := d.originals.families[d.originals.keys[first.table.Id]]
	if d.members[f][0] == nil {
		all := slices.SortedFunc(maps.Values(f.tables), func(a, b view) int { return byID(a.table, b.table) })
		d.members[f] = [2][]view{all, slices.DeleteFunc(slices.Clone(all), func(v view) bool { return d.former.WithholdsRows(v.table) })}
	}
	if onlyNew {
		return d.members[f][1]
	}
	return d.members[f][0]
}

// CheckCopies must follow Accept. It refuses the rules if they would send withheld rows through a table that is there already.
func (r *Rules) CheckCopies(ctx context.Context, firstRow FirstRow) (refusal, err error) {
	origins, reads := make([]origin, len(r.doubts)), 0
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(readsAtOnce)
	for i, d := range r.doubts {
		if reads += comparedRows * (1 + len(keysOf(d.original.table))); reads <= maxReads {
			reading.Go(func() (err error) {
				origins[i], err = d.compare(ctx, firstRow)
				return err
			})
		}
	}
	if err := reading.Wait(); err != nil {
		return nil, err
	}
	for i, d := range r.doubts {
		if origins[i] == copiedRows || origins[i] == unknownRows && d.mayBeShadow() {
			return d.twin.errorf("it looks like a copy of %q.%q, whose rows are withheld; name it in a rule of its own, "+
				"with --table or --add-table to send it whole, with ! or --remove-table to leave it out, or with --where, which may be TRUE for a pattern",
				d.original.table.Database, d.original.table.Name), nil
		}
	}
	return nil, nil //nolint:nilnil // Both are errors.
}

// compare looks for the twin's first rows in the original.
func (d doubt) compare(ctx context.Context, firstRow FirstRow) (origin, error) {
	ours, theirs := sharedColumns(d.twin.table, d.original.table), sharedColumns(d.original.table, d.twin.table)
	if ours == nil || theirs == nil {
		return unknownRows, nil
	}
	found, buffer := unknownRows, new(row.Buffer)
	for rest, left := keysOf(d.twin.table), comparedRows; len(rest) > 0 && left > 0; {
		key, value, err := firstRow(ctx, rest[0])
		if err != nil {
			return unknownRows, err
		} else if key == nil {
			rest = rest[1:]
			continue
		}
		found, rest, left = ownRows, rest.After(keys.Next(string(key))), left-1
		_, handle, _ := row.SplitKey(key)
		for _, partition := range keysOf(d.original.table) {
			same := partition.Start + string(handle)
			otherKey, otherValue, err := firstRow(ctx, keys.Range{Start: same, End: keys.Next(same)})
			if err != nil {
				return unknownRows, err
			} else if otherKey == nil {
				continue
			}
			a, errA := ours.Decode(buffer, key, value)
			if b, errB := theirs.Decode(buffer, otherKey, otherValue); errA != nil || errB != nil || slices.EqualFunc(a, b, row.Value.Equal) {
				return copiedRows, nil
			}
		}
	}
	return found, nil
}

// sharedColumns returns a decoder of the columns that a copy from other would have unchanged. It is nil unless such a copy would have the same keys.
func sharedColumns(table, other *fairfeedv1.Table) *row.Decoder {
	columns := slices.DeleteFunc(slices.Clone(table.Columns), func(a *fairfeedv1.Column) bool {
		return !slices.ContainsFunc(other.Columns, func(b *fairfeedv1.Column) bool { return a.Name == b.Name && proto.Equal(unnumbered(a), unnumbered(b)) })
	})
	slices.SortFunc(columns, func(a, b *fairfeedv1.Column) int { return strings.Compare(a.Name, b.Name) })
	shared := &fairfeedv1.Table{Handle: table.Handle, Indexes: table.Indexes, Columns: columns}
	isShared := func(a, b *fairfeedv1.Index_Part) bool {
		return proto.Equal(a, b) && shapeOf(shared)[strings.ToLower(a.Column)]
	}
	if table.Handle == fairfeedv1.Table_ROW_ID || table.Handle != other.Handle || len(table.Indexes) == 0 || len(other.Indexes) == 0 ||
		!slices.EqualFunc(table.Indexes[0].Parts, other.Indexes[0].Parts, isShared) {
		return nil
	}
	decoder, _ := row.NewDecoder(shared) // Its streams say what is wrong.
	return decoder
}

func unnumbered(column *fairfeedv1.Column) *fairfeedv1.Column {
	column = proto.CloneOf(column)
	column.Id, column.Position = 0, 0
	return column
}

func keysOf(table *fairfeedv1.Table) keys.Set { return row.Ranges(schema.PhysicalIDs(table)) }
