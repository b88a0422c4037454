package sqlfront

import (
	"errors"
	"slices"

	"github.com/fairfeed/fairfeed/lab/sqlfront/binlog"
	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

func indexOfPartition(partitions []tidbenc.Partition, name string) int {
	return slices.IndexFunc(partitions, func(p tidbenc.Partition) bool { return p.Name.L == name })
}

// repartition gives a table other partitions, or none if want is nil. The images are its rows as they are to lie.
func (d *ddl) repartition(t *table, c clauses, want *tidbenc.Partitioning, images []binlog.Image) {
	kind := map[string]int{"ADD": addPartition, "DROP": dropPartition, "TRUNCATE": truncatePartition, "BY": partitionBy}[c.partitionVerb]
	rehashed := c.partitionVerb == "COALESCE" || c.partitionVerb == "ADD" && want.Num > 0
	if rehashed || c.partitionVerb == "REORGANIZE" {
		kind = reorganizePartition
	}
	// Meanwhile TiDB describes a table without partitions as having one, with the table's id.
	if t.Partition == nil {
		t.Partition = &tidbenc.Partitioning{Enable: true, Definitions: []tidbenc.Partition{{ID: t.ID, Name: tidbenc.NewName("pFullTable")}}}
	}
	if want == nil {
		kind, want = removePartitioning, &tidbenc.Partitioning{Enable: true, Definitions: []tidbenc.Partition{{Name: tidbenc.NewName("CollapsedPartitions")}}}
	}

	old, places := t.Partition.Definitions, map[int]int{}
	for i := range want.Definitions {
		p := &want.Definitions[i]
		replaced := rehashed || c.partitionVerb == "BY" || kind != addPartition && c.names(p.Name.L)
		if at := indexOfPartition(old, p.Name.L); at >= 0 && !replaced {
			p.ID, places[at] = old[at].ID, i
		} else {
			p.ID = d.newPhysicalID()
			want.Adding = append(want.Adding, *p)
		}
	}
	for i, p := range old {
		if _, stays := places[i]; !stays {
			want.Dropping = append(want.Dropping, p)
		}
	}
	var staying []record
	leaving := newBag(t.logged, false)
	for _, r := range t.rows.all() {
		if place, stays := places[r.Partition]; stays {
			r.Partition = place
			staying = append(staying, r)
		} else {
			leaving.add(r)
		}
	}
	d.switchPartitions(t, kind, want, func() { staying = append(staying, d.copyRows(t, want, leaving, images)...) })
	t.refill(staying)
}

// switchPartitions runs the job. A reorganization calls copyRows while the new partitions are not yet public.
func (d *ddl) switchPartitions(t *table, kind int, want *tidbenc.Partitioning, copyRows func()) {
	id := t.ID
	if kind == partitionBy {
		id = d.newID()
	}
	j := d.begin(kind, d.query, t.database, t)
	t.Partition.Adding, t.Partition.Dropping = want.Adding, want.Dropping
	switch kind {
	case addPartition:
		j.step()
	case dropPartition, truncatePartition:
		t.Partition, want.Adding = want, nil
		for _, want.DDLState = range []tidbenc.State{tidbenc.StateDeleteOnly, tidbenc.StateDeleteReorganization} {
			j.step()
		}
	default:
		for _, t.Partition.DDLState = range []tidbenc.State{tidbenc.StateDeleteOnly, tidbenc.StateWriteOnly, tidbenc.StateWriteReorganization} {
			j.step()
		}
		copyRows()
		t.Partition, want.DDLState = want, tidbenc.StateDeleteReorganization
		j.step()
	}
	t.ID, t.Partition, want.Adding, want.Dropping, want.DDLState = id, want, nil, nil, tidbenc.StateNone
	if kind == removePartitioning {
		t.ID, t.Partition = want.Definitions[0].ID, nil
	}
	j.finish()
}

// copyRows writes the leaving rows again under the ids that are being added. A row keeps its hidden id, unless another there has it.
func (d *ddl) copyRows(t *table, want *tidbenc.Partitioning, leaving *bag, images []binlog.Image) (copies []record) {
	isNew, taken := map[int64]bool{}, map[string]bool{}
	for _, p := range want.Adding {
		isNew[p.ID] = true
	}
	for _, image := range images {
		if !isNew[want.Definitions[image.Partition].ID] {
			continue
		}
		if r, found := leaving.take(image); found {
			copies = append(copies, record{image, r.handle})
		}
	}
	d.backfill(copies, 0, func(w writes, r *record) {
		id := want.Definitions[r.Partition].ID
		if taken[recordKey(id, *r)] && !isClustered(&t.Table) {
			r.handle = t.newRowID(w)
		}
		taken[recordKey(id, *r)] = true
		w[recordKey(id, *r)] = t.encoder.AppendValue(nil, d.nextFormat(), r.Row, r.handle)
		w.putEntries(t.encoder.IndexEntries(id, r.Row, r.handle))
	})
	return copies
}

// exchange swaps the ids of a partition and a table, and writes no row.
func (d *ddl) exchange(t *table, partition string, other *table) error {
	if other == nil {
		return errors.New("the table is in one of MySQL's own databases")
	}
	if !storedAlike(&t.Table, &other.Table) {
		// TiDB would refuse, so its users would move the rows.
		w := writes{}
		for _, t := range []*table{t, other} {
			d.reconcile(w, t, d.replica.rows(t.name(), t.logged, partitionsOf(&t.Table)))
		}
		d.store.commit(0, func(uint64) writes { return w })
		return nil
	}
	at := indexOfPartition(t.Partition.Definitions, partition)
	var inside, outside []record
	for _, r := range other.rows.all() {
		r.Partition = at
		inside = append(inside, r)
	}
	for _, r := range t.rows.all() {
		if r.Partition == at {
			r.Partition = 0
			outside = append(outside, r)
		} else {
			inside = append(inside, r)
		}
	}
	t.refill(inside)
	other.refill(outside)
	t.lastRowID = max(t.lastRowID, other.lastRowID)
	other.lastRowID = t.lastRowID

	j := d.begin(exchangePartition, d.query, other.database, other, t)
	j.step()
	other.ID, t.Partition.Definitions[at].ID = t.Partition.Definitions[at].ID, other.ID
	j.finish()
	return nil
}

// storedAlike reports whether each definition reads the other's rows and index entries as that does.
func storedAlike(a, b *tidbenc.Table) bool {
	return isClustered(a) == isClustered(b) &&
		slices.EqualFunc(a.Columns, b.Columns, func(a, b tidbenc.Column) bool { return a.ID == b.ID && a.OriginDefault == b.OriginDefault }) &&
		slices.EqualFunc(a.Indexes, b.Indexes, func(a, b tidbenc.Index) bool { return a.ID == b.ID })
}
