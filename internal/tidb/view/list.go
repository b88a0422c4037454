package view

import (
	"bytes"
	"cmp"
	"compress/flate"
	"fmt"
	"hash/fnv"
	"io"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

const (
	// maxListBytes leaves room for the rules beside the list, in one record of etcd.
	maxListBytes    = 768 << 10
	maxDecodedBytes = 64 << 20
)

// The first byte of a list that the last release must not read. No DEFLATE stream begins with either.
const (
	strictMark  = 0xff
	lenientMark = 0xfe
)

// IsMarked reports whether a stored list may withhold something, whatever its rules are, and the last release cannot read it.
func IsMarked(list []byte) bool { return len(list) > 0 && list[0] >= lenientMark }

// HasConditions reports whether a stored list may hold some of the past to a condition.
func HasConditions(list []byte) bool {
	stored := new(catalogv1.AllowList)
	return IsMarked(list) && (decompress(list, stored) != nil || len(stored.Conditions) > 0 ||
		slices.ContainsFunc(stored.Former, func(f *catalogv1.FormerList) bool { return len(f.Where)+len(f.List.GetConditions()) > 0 }))
}

// list is a decoded AllowList, whose fields say more.
type list struct {
	since, ts, commandTS, trustedTS, openTS, scansUntilTS, recordedTS uint64
	isUpgraded                                                        bool
	shedSum                                                           uint64

	byName  map[tableName]*catalogv1.ListedTable
	byID    map[int64]*catalogv1.ListedTable
	gone    map[int64]*catalogv1.ListedTable
	awaited map[string]bool
	// verdicts and past are by id.
	verdicts map[int64][]*verdict
	past     map[int64][]*catalogv1.ListedTable
	former   []*catalogv1.FormerList
	origin   catalogv1.AllowList_Origin
	// lineage is set until rules that narrow have a list of their own. It then answers in the list's place.
	lineage *catalogv1.Lineage
}

func newList() *list {
	return &list{
		byName: make(map[tableName]*catalogv1.ListedTable), byID: make(map[int64]*catalogv1.ListedTable), awaited: make(map[string]bool),
		verdicts: make(map[int64][]*verdict), past: make(map[int64][]*catalogv1.ListedTable), gone: make(map[int64]*catalogv1.ListedTable),
	}
}

func (r *Rules) decodeList() (*list, error) {
	if r.hasRules() && (len(r.spec.Lineage) > 0 || len(r.spec.List) == 0) {
		l := newList()
		return l, l.decodeLineage(r.spec.Lineage)
	}
	stored := new(catalogv1.AllowList)
	if err := decompress(r.spec.List, stored); err != nil {
		return nil, err
	}
	if !IsMarked(r.spec.List) {
		stored.CommandTs, stored.Origin = stored.SinceTs, catalogv1.AllowList_ORIGIN_UNRECORDED
	}
	return listOf(stored)
}

func listOf(stored *catalogv1.AllowList) (*list, error) {
	l := newList()
	l.since, l.ts, l.commandTS, l.trustedTS = stored.SinceTs, stored.Ts, stored.CommandTs, stored.TrustedTs
	l.openTS, l.scansUntilTS, l.former, l.origin = stored.OpenTs, stored.ScansUntilTs, stored.Former, stored.Origin
	l.isUpgraded, l.recordedTS, l.shedSum = stored.IsUpgraded, stored.RecordedTs, stored.ShedSum
	for _, entry := range stored.Tables {
		l.add(entry)
	}
	for _, entry := range stored.Past {
		l.past[entry.Id] = append(l.past[entry.Id], entry)
	}
	for _, entry := range stored.Gone {
		l.gone[entry.Id] = entry
	}
	for _, key := range stored.Awaited {
		l.awaited[key] = true
	}
	return l, l.decodeVerdicts(stored)
}

func (l *list) add(entry *catalogv1.ListedTable) {
	if l.byName[entry.Name] = entry; entry.Id != 0 {
		l.byID[entry.Id] = entry
	}
}

func (l *list) proto() *catalogv1.AllowList {
	stored := &catalogv1.AllowList{
		SinceTs: l.since, Ts: l.ts, CommandTs: l.commandTS, TrustedTs: l.trustedTS, OpenTs: l.openTS, ScansUntilTs: l.scansUntilTS,
		IsUpgraded: l.isUpgraded, RecordedTs: l.recordedTS, ShedSum: l.shedSum, Former: l.former, Origin: l.origin, Awaited: slices.Sorted(maps.Keys(l.awaited)),
		Tables: slices.SortedFunc(maps.Values(l.byName), func(a, b *catalogv1.ListedTable) int { return strings.Compare(a.Name, b.Name) }),
	}
	for _, id := range slices.Sorted(maps.Keys(l.past)) {
		stored.Past = append(stored.Past, l.past[id]...)
	}
	for _, id := range slices.Sorted(maps.Keys(l.gone)) {
		stored.Gone = append(stored.Gone, l.gone[id])
	}
	l.encodeVerdicts(stored)
	return stored
}

// Encode returns the list as it is stored. If that would be too large, it loses what serves only after lost history, and then its oldest former lists.
func (r *Rules) Encode() ([]byte, error) {
	if !r.Narrows() {
		return r.Forget()
	}
	mark, stored := []byte{strictMark}, r.list.proto()
	if r.isLenient {
		mark[0] = lenientMark
	}
	encoded, err := compress(mark, stored)
	if err != nil {
		stored.Gone, stored.Tables = nil, slices.DeleteFunc(stored.Tables, func(entry *catalogv1.ListedTable) bool {
			isShed := (r.permits(entry.Name) || r.excludes(entry.Name)) && !narrowsMore(entry)
			if isShed && entry.Id != 0 && r.needsNoEntry(entry.Name) {
				stored.ShedSum += hashOf(entry)
			}
			return isShed
		})
		encoded, err = compress(mark, stored)
	}
	for err != nil && len(stored.Former) > 0 {
		stored.Former = stored.Former[:len(stored.Former)/2]
		encoded, err = compress(mark, stored)
	}
	return encoded, err
}

// needsNoEntry reports whether the rules alone send or exclude a table of that name, which a list then only records.
func (r *Rules) needsNoEntry(name tableName) bool {
	return r.excludes(name) || r.withholds && r.permits(name) && r.tables().Matches(splitName(name))
}

func hashOf(entry *catalogv1.ListedTable) uint64 {
	hash := fnv.New64a()
	fmt.Fprint(hash, entry.Name, entry.Id, entry.PartitionSteps)
	for _, column := range slices.Concat(entry.Columns, entry.Tested) {
		fmt.Fprint(hash, " ", column.Id, column.Name)
	}
	return hash.Sum64()
}

func decompress(encoded []byte, into proto.Message) error {
	if IsMarked(encoded) {
		encoded = encoded[1:]
	}
	if len(encoded) == 0 {
		return nil
	}
	data, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(encoded)), maxDecodedBytes))
	if err := cmp.Or(err, proto.Unmarshal(data, into)); err != nil {
		return fmt.Errorf("its list of tables is damaged: %w", err)
	}
	return nil
}

// spareCompressor saves a megabyte for each list. A sync.Pool would lose it to a collection, or keep it for another core.
var spareCompressor atomic.Pointer[flate.Writer]

func compress(mark []byte, stored *catalogv1.AllowList) ([]byte, error) {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(stored)
	if err != nil {
		return nil, err
	}
	encoded := bytes.NewBuffer(slices.Clone(mark))
	compressor := spareCompressor.Swap(nil)
	if compressor == nil {
		compressor, _ = flate.NewWriter(nil, flate.DefaultCompression) // The level is valid.
	}
	defer spareCompressor.Store(compressor)
	compressor.Reset(encoded)
	_, err = compressor.Write(data)
	if err = cmp.Or(err, compressor.Close()); encoded.Len() > maxListBytes || len(data) > maxDecodedBytes {
		return nil, fmt.Errorf("the list of its %d tables is over the limit of %d bytes; admit most of them with --new-tables, "+
			"or share them among several subscriptions", len(stored.Tables), maxListBytes)
	}
	return encoded.Bytes(), err
}

// RecordedTS returns when a command recorded the tables, or 0.
func (r *Rules) RecordedTS() uint64 { return r.list.recordedTS }

// SettledTS returns the time up to which a command has settled the DDLs. Check concerns only later ones.
func (r *Rules) SettledTS() uint64 { return r.list.ts }

// Settle returns a list that has settled the DDLs up to ts, which must have passed Check.
func Settle(list []byte, ts uint64) ([]byte, error) {
	return rewrite(list, func(stored *catalogv1.AllowList) { stored.Ts = max(stored.Ts, ts) })
}

func rewrite(list []byte, edit func(*catalogv1.AllowList)) ([]byte, error) {
	stored := new(catalogv1.AllowList)
	if err := decompress(list, stored); err != nil {
		return nil, err
	}
	if edit(stored); IsMarked(list) {
		return compress(list[:1], stored)
	}
	return compress(nil, stored)
}

// Answers reports whether the rules may be used from ts on. If not, Extend must come first.
func (r *Rules) Answers(ts uint64) bool { return r.list.lineage == nil && ts >= r.list.since }

// noEntry stands for a name that the list lacks.
var noEntry = new(catalogv1.ListedTable)

// entryOf returns what the list says of a table, which must not be changed.
func (r *Rules) entryOf(table *fairfeedv1.Table) *catalogv1.ListedTable {
	if r.list.lineage != nil && r.ts <= r.list.ts {
		return r.releasedEntryOf(table)
	}
	for _, entry := range r.list.past[table.Id] {
		if entry.SinceTs <= r.ts && r.ts < entry.UntilTs {
			return entry
		}
	}
	name := nameOf(table)
	own := r.list.byName[name]
	if own != nil && own.Id != table.Id && isToolsTable(name) && !r.singlesOut(name) && (!own.Listed || own.Waits != "" || r.withholdsOriginalOf(name)) {
		own = nil // A tool uses its names again.
	}
	original := r.list.byName[r.originalOf(name)]
	if original == nil || own.GetListed() || own != nil && r.tables().Spells(splitName(name)) {
		return cmp.Or(own, noEntry)
	}
	// A tool's table has its original's terms, whatever an earlier table has left under its name.
	entry := terms(cmp.Or(own, noEntry))
	entry.Waits = cmp.Or(entry.Waits, original.Waits)
	// Only its id tells a leftover from a table that was created under such a name, and may have any rows.
	entry.IsLeftover = entry.IsLeftover && isAsRecorded(table, own) || leftover.MatchString(name) && isAsRecorded(table, original)
	entry.ColumnsOf, entry.WhereOf = union(entry.ColumnsOf, original.ColumnsOf), union(entry.WhereOf, original.WhereOf)
	for _, alias := range original.Aliases {
		addAlias(entry, alias.Column, alias.As)
	}
	return entry
}

// withholdsOriginalOf reports whether a tool would fill a table of that name with what the rules of that name would not withhold.
func (r *Rules) withholdsOriginalOf(name tableName) bool {
	return findOriginal(name, func(original tableName) bool {
		return r.withholdsMoreOf(original, name) || narrowsMore(cmp.Or(r.list.byName[original], noEntry))
	}) != ""
}

// withholdsMoreOf reports whether the rules of one name leave out anything that those of another do not.
func (r *Rules) withholdsMoreOf(name, other tableName) bool {
	isLeftOut := r.withholds && r.tables().Mentions(splitName(name)) && !r.tables().Matches(splitName(name))
	return isLeftOut || !within(only(r.named(name), (*rule).narrows), r.named(other))
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// terms returns a copy of all that an entry says of what is sent.
func terms(entry *catalogv1.ListedTable) *catalogv1.ListedTable {
	return &catalogv1.ListedTable{
		Listed: entry.Listed, Waits: entry.Waits, IsLeftover: entry.IsLeftover,
		ColumnsOf: slices.Clone(entry.ColumnsOf), WhereOf: slices.Clone(entry.WhereOf), Aliases: slices.Clone(entry.Aliases),
	}
}

// record returns v's entry, with enough of its table to tell that again after DDLs that nobody has seen.
func (v view) record() *catalogv1.ListedTable {
	entry, previous := terms(v.entry), v.table.Id
	entry.Name, entry.Id = v.name, v.table.Id
	for _, partition := range v.table.GetPartitioning().GetPartitions() {
		entry.PartitionSteps, previous = append(entry.PartitionSteps, partition.Id-previous), partition.Id
	}
	if entry.Tested = listedColumns(v.tested()); len(v.leftOut()) > 0 && !v.keysOnly {
		entry.Columns = listedColumns(v.table.Columns)
	}
	return entry
}

func listedColumns(columns []*fairfeedv1.Column) (listed []*catalogv1.ListedColumn) {
	for _, column := range columns {
		listed = append(listed, &catalogv1.ListedColumn{Id: column.Id, Name: column.Name})
	}
	return listed
}

// testsAsRecorded reports whether the conditions of v, which an entry has recorded, would test just the same columns of a table.
func (v view) testsAsRecorded(table *fairfeedv1.Table) bool {
	return !slices.ContainsFunc(v.testedIn(table), func(column *fairfeedv1.Column) bool {
		return !slices.ContainsFunc(v.entry.Tested, func(had *catalogv1.ListedColumn) bool {
			return had.Id == column.Id && strings.EqualFold(had.Name, column.Name)
		})
	})
}

// isAsRecorded reports whether a table has an entry's id, no other partition, and has at most either gained or lost columns.
func isAsRecorded(table *fairfeedv1.Table, entry *catalogv1.ListedTable) bool {
	was := recorded(entry)
	lacks := func(a, b *fairfeedv1.Table) bool {
		return slices.ContainsFunc(b.Columns, func(column *fairfeedv1.Column) bool { return !hasColumn(a, column, asRestored) })
	}
	return table.Id == was.Id && within(schema.PhysicalIDs(table), schema.PhysicalIDs(was)) && (!lacks(table, was) || !lacks(was, table))
}

// recorded returns the table that an entry has recorded.
func recorded(entry *catalogv1.ListedTable) *fairfeedv1.Table {
	table, id := &fairfeedv1.Table{Id: entry.Id}, entry.Id
	table.Database, table.Name = splitName(entry.Name)
	for _, column := range entry.Columns {
		table.Columns = append(table.Columns, &fairfeedv1.Column{Id: column.Id, Name: column.Name})
	}
	for _, step := range entry.PartitionSteps {
		table.Partitioning, id = cmp.Or(table.Partitioning, new(fairfeedv1.Partitioning)), id+step
		table.Partitioning.Partitions = append(table.Partitioning.Partitions, &fairfeedv1.Partitioning_Partition{Id: id})
	}
	return table
}
