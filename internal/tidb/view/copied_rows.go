package view

import (
	"cmp"
	"context"
	"maps"
	"math/big"
	"slices"
	"sort"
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
	// maxProbes bounds the search for a twin's further rows. Together, those searches take another maxReads at most.
	maxProbes = 128
	// A twin that is beyond maxReads counts as one whose rows cannot be compared.
	maxReads, readsAtOnce = 40_000, 32
)

// FirstRow returns the first that the store has in a range, or no key.
type FirstRow func(context.Context, keys.Range) (key, value []byte, _ error)

// doubt is a twin that new rules would send, and a table like it whose rows they begin to withhold.
type doubt struct {
	twin, original view
	// past says that the twin has passed already, so only its earlier rows can tell against it.
	past bool
}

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
			next := doubt{twin: v, original: original}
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

// DoubtPast takes a time on a trail, before the rules were set, at which a stream will begin. A twin may have had other rows then.
func (r *Rules) DoubtPast(trail Trail, ts uint64) {
	tables := present(trail[:sort.Search(len(trail), func(i int) bool { return trail[i]().TS > ts })])
	doubts := &doubter{rules: r, former: r, originals: newOriginals(), members: make(map[*family][2][]view)}
	for _, table := range tables {
		doubts.originals.put(r.of(table))
	}
	r.doubts = nil
	for _, table := range tables {
		if v := r.of(table); !v.isHeld() && !r.excludes(namesOf(table)) {
			doubts.add(v, false)
		}
	}
	for i := range r.doubts {
		r.doubts[i].past = true
	}
}

// CheckCopies must follow Accept or DoubtPast. It refuses the rules if they would send withheld rows through a table that is there already.
func (r *Rules) CheckCopies(ctx context.Context, firstRow FirstRow) (refusal, err error) {
	origins, reads, readsPerRow := make([]origin, len(r.doubts)), 0, 0
	for _, d := range r.doubts {
		readsPerRow += d.readsPerRow()
	}
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(readsAtOnce)
	for i, d := range r.doubts {
		if reads += comparedRows * d.readsPerRow(); reads <= maxReads {
			reading.Go(func() (err error) {
				origins[i], err = d.compare(ctx, firstRow, min(maxProbes, maxReads/readsPerRow))
				return err
			})
		}
	}
	if err := reading.Wait(); err != nil {
		return nil, err
	}
	for i, d := range r.doubts {
		if origins[i] == copiedRows || origins[i] == unknownRows && d.mayBeShadow() && !d.past {
			return d.twin.errorf("it looks like a copy of %q.%q, whose rows are withheld; name it in a rule of its own, "+
				"with --table or --add-table to send it whole, with ! or --remove-table to leave it out, or with --where, which may be TRUE for a pattern",
				d.original.table.Database, d.original.table.Name), nil
		}
	}
	return nil, nil //nolint:nilnil // Both are errors.
}

func (d doubt) readsPerRow() int { return 1 + len(keysOf(d.original.table)) }

// compare looks for the twin's rows in the original. It is a copy if one of its first rows is there, or else a quarter of
// those of a wider sample whose keys are: among so many, two shards may have a row in common by chance.
func (d doubt) compare(ctx context.Context, firstRow FirstRow, probes int) (origin, error) {
	ours, theirs := sharedColumns(d.twin.table, d.original.table), sharedColumns(d.original.table, d.twin.table)
	if ours == nil || theirs == nil {
		return unknownRows, nil
	}
	sameKeys, sameRows, buffer := 0, 0, new(row.Buffer)
	lookUp := func(span keys.Range) ([]byte, error) {
		key, value, err := firstRow(ctx, span)
		if err != nil || key == nil {
			return nil, err
		}
		_, handle, _ := row.SplitKey(key)
		for _, partition := range keysOf(d.original.table) {
			same := partition.Start + string(handle)
			otherKey, otherValue, err := firstRow(ctx, keys.Range{Start: same, End: keys.Next(same)})
			if err != nil {
				return nil, err
			} else if otherKey == nil {
				continue
			}
			sameKeys++
			a, errA := ours.Decode(buffer, key, value)
			if b, errB := theirs.Decode(buffer, otherKey, otherValue); errA != nil || errB != nil || slices.EqualFunc(a, b, row.Value.Equal) {
				sameRows++
			}
		}
		return key, nil
	}
	found, rest := unknownRows, keysOf(d.twin.table)
	for left := comparedRows; len(rest) > 0 && left > 0; {
		switch key, err := lookUp(rest[0]); {
		case err != nil:
			return unknownRows, err
		case sameRows > 0:
			return copiedRows, nil
		case key == nil:
			rest = rest[1:]
		default:
			found, rest, left = ownRows, rest.After(keys.Next(string(key))), left-1
		}
	}
	sameKeys = 0
	err := sample(rest, probes, lookUp)
	if sameRows > 0 && 4*sameRows >= sameKeys {
		found = copiedRows
	}
	return found, err
}

// sample gallops through each range and then bisects its way to the last key, since the store can only be asked for a range's first.
// It begins with the last range, since a purge takes the first.
func sample(set keys.Set, probes int, first func(keys.Range) (key []byte, _ error)) error {
	for _, span := range slices.Backward(set) {
		// Keys count as numbers that are as wide as the first one.
		var last, stride *big.Int
		for width, passedEnd := 0, false; probes > 0; {
			probes--
			key, err := first(span)
			if err != nil {
				return err
			}
			if width = cmp.Or(width, len(key)); key == nil && last == nil {
				break
			}
			at := new(big.Int).SetBytes(slices.Concat(key, make([]byte, width))[:width])
			switch {
			case last == nil:
				last, stride = at, big.NewInt(1)
			case key == nil:
				passedEnd, stride = true, stride.Rsh(stride, 1)
			case passedEnd:
				last, stride = at, stride.Rsh(stride, 1)
			default:
				last, stride = at, stride.Lsh(stride.Sub(at, last), 1)
			}
			for ; stride.Sign() > 0; stride.Rsh(stride, 1) {
				if span.Start = string(new(big.Int).Add(last, stride).Bytes()); span.Start < span.End {
					break
				}
			}
			if stride.Sign() <= 0 {
				break
			}
		}
	}
	return nil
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
