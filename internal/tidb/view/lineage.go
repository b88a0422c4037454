package view

import (
	"bytes"
	"cmp"
	"compress/flate"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
)

const (
	// MaxLineageBytes leaves room for the rules beside it, in one record of etcd.
	MaxLineageBytes = 768 << 10
	maxDecodedBytes = 64 << 20
	// keptGone is how many tables are remembered once they are gone, for a replay, a RECOVER or a rename back into the rules.
	keptGone = 1000
)

// lineage only gains aliases, each with its timestamp. So streams that are at different positions can share it.
type lineage struct {
	mu sync.RWMutex
	*catalogv1.Lineage
}

func decodeLineage(encoded []byte) (*lineage, error) {
	l := &lineage{Lineage: &catalogv1.Lineage{Tables: make(map[int64]*catalogv1.TableLineage), Twins: make(map[string]uint64), TwinsSince: make(map[string]uint64)}}
	if len(encoded) == 0 {
		return l, nil
	}
	data, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(encoded)), maxDecodedBytes))
	if err := cmp.Or(err, proto.UnmarshalOptions{Merge: true}.Unmarshal(data, l.Lineage)); err != nil {
		return nil, fmt.Errorf("its lineage is damaged: %w", err)
	}
	return l, nil
}

func (l *lineage) encode() ([]byte, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	kept := &catalogv1.Lineage{RulesTs: l.RulesTs, BegunTs: l.BegunTs, TracedTs: l.TracedTs, HighestId: l.HighestId, Tables: maps.Clone(l.Tables), Awaited: l.Awaited, Twins: l.Twins, TwinsSince: l.TwinsSince, RetracedTs: l.RetracedTs}
	gone := l.gone()
	for _, id := range gone[:max(len(gone)-keptGone, 0)] {
		delete(kept.Tables, id)
	}
	l.limitShapes(kept.Tables)
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(kept)
	if err != nil {
		return nil, err
	}
	var encoded bytes.Buffer
	compressor, _ := flate.NewWriter(&encoded, flate.DefaultCompression) // The level is valid.
	_, err = compressor.Write(data)
	if err = cmp.Or(err, compressor.Close()); encoded.Len() > MaxLineageBytes {
		return nil, fmt.Errorf("the names of its %d narrowed tables take over the limit of %d bytes; share them among several subscriptions", len(kept.Tables), MaxLineageBytes)
	}
	return encoded.Bytes(), err
}

func (l *lineage) table(id int64) *catalogv1.TableLineage {
	if l.Tables[id] == nil {
		l.Tables[id] = new(catalogv1.TableLineage)
	}
	return l.Tables[id]
}

// add reports whether the alias is new to that table, or older than was known. A name that is taken again has its rules again.
func (l *lineage) add(id int64, alias *catalogv1.Alias) bool {
	table := l.table(id)
	for _, known := range table.Aliases {
		same := known.ColumnId == alias.ColumnId && known.Database == alias.Database && known.Name == alias.Name && slices.Equal(known.CopyOf, alias.CopyOf)
		same = same && (known.CarriedTs == alias.CarriedTs && known.ChangeTs == alias.ChangeTs || known.SinceTs <= alias.SinceTs && hasBy(known, max(alias.SinceTs, alias.CarriedTs)))
		if same && known.Exchanged == alias.Exchanged && known.Reused == alias.Reused && known.Unsure == alias.Unsure && (len(known.ReplacedBy) == 0 || alias.Unsure || alias.SinceTs <= l.RulesTs || slices.Equal(known.ReplacedBy, alias.ReplacedBy)) {
			older := alias.SinceTs < known.SinceTs
			known.SinceTs = min(known.SinceTs, alias.SinceTs)
			return older
		}
	}
	table.Aliases = append(table.Aliases, proto.CloneOf(alias))
	return true
}

// Lineage returns what Parse needs in order to follow the renames that these rules have seen.
func (r *Rules) Lineage() ([]byte, error) {
	if !r.Traced() && len(r.lineage.Tables) == 0 { // Former rules need it too, until every stream has heard that they are gone.
		return nil, nil
	}
	return r.lineage.encode()
}

// LacksLineage reports whether the rules were stored with none. Begin must then precede any other use of them.
func (r *Rules) LacksLineage() bool { return r.Traced() && r.lineage.settledTS() == 0 }

// Begin starts their lineage with the tables that a trail begins with, which a copy may have whole.
func (r *Rules) Begin(trail Trail) {
	tables, ts := present(trail[:1]), trail[0]().TS
	r.lineage.BegunTs = ts
	r.holdExcluded(tables, ts)
	r.settle(tables, ts)
}

// settledTS is when new tables began to be taken for copies.
func (l *lineage) settledTS() uint64 { return max(l.RulesTs, l.BegunTs) }

// Date says by when the rules were set, if they were stored with no lineage.
func (r *Rules) Date(ts uint64) {
	r.lineage.RulesTs = cmp.Or(r.lineage.RulesTs, min(ts, r.lineage.BegunTs))
}

// MergeLineages returns all that two lineages of the same rules know.
func MergeLineages(stored, traced []byte) ([]byte, error) {
	l, storedErr := decodeLineage(stored)
	other, err := decodeLineage(traced)
	if err := cmp.Or(storedErr, err); err != nil {
		return nil, err
	}
	l.merge(other)
	return l.encode()
}

func (l *lineage) merge(other *lineage) {
	l.RulesTs, l.TracedTs, l.HighestId = cmp.Or(l.RulesTs, other.RulesTs), max(l.TracedTs, other.TracedTs), max(l.HighestId, other.HighestId)
	l.BegunTs, l.RetracedTs = cmp.Or(l.BegunTs, other.BegunTs), min(cmp.Or(l.RetracedTs, other.RetracedTs), cmp.Or(other.RetracedTs, l.RetracedTs))
	for name := range l.Awaited {
		l.Awaited[name] = l.Awaited[name] || other.Awaited[name]
	}
	for name, until := range other.Twins {
		if since := other.TwinsSince[name]; since != l.TwinsSince[name] && (l.Twins[name] == 0 || since < l.TwinsSince[name]) {
			l.TwinsSince[name] = since
		}
		l.Twins[name] = min(cmp.Or(l.Twins[name], until), until)
	}
	for id, theirs := range other.Tables {
		for _, alias := range theirs.Aliases {
			l.add(id, alias)
		}
		for _, rename := range theirs.Renames {
			l.addRename(id, rename)
		}
		if ours := l.table(id); theirs.SeenTs > ours.SeenTs {
			theirs.Aliases, theirs.Renames, l.Tables[id] = ours.Aliases, ours.Renames, theirs
		} else {
			ours.Shape = cmp.Or(ours.Shape, theirs.Shape)
		}
	}
}

// Inherited names the tables and columns that are narrowed only because of another name than their own, and the tables that are held back.
func (r *Rules) Inherited() (names, held []string) {
	r.lineage.mu.RLock()
	defer r.lineage.mu.RUnlock()
	for _, table := range r.lineage.Tables {
		if table.Gone || table.Outline == nil || r.excludes(namesOf(table.Outline)) {
			continue
		}
		v := r.ofLocked(table.Outline, r.ts)
		if v.isHeld() {
			held = append(held, fmt.Sprintf("%s.%s (from %s)", v.table.Database, v.table.Name, strings.Join(v.holds[0].CopyOf, ".")))
			continue
		}
		if len(v.aliases) > 0 {
			names = append(names, fmt.Sprintf("%s.%s as %s.%s", v.table.Database, v.table.Name, v.aliases[0].Database, v.aliases[0].Name))
		}
		for _, column := range v.table.Columns {
			if as := v.leftOutAs(column); as != "" && v.keeps(column.Name) {
				names = append(names, fmt.Sprintf("%s.%s.%s as %s", v.table.Database, v.table.Name, column.Name, as))
			}
		}
	}
	slices.Sort(names)
	slices.Sort(held)
	return names, held
}

// LastSeen returns when the tables that may be back on a trail were last followed. A trail from then on says what has become of them.
func (r *Rules) LastSeen(trail Trail) (times []uint64) {
	for _, table := range present(trail) {
		if last := r.lineage.Tables[table.Id]; last.GetGone() && last.HighestColumnId != 0 {
			times = append(times, last.SeenTs)
		}
	}
	slices.Sort(times)
	return slices.Compact(times)
}
