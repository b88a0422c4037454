package kafka

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// Every inherited row is in the store as the sink last delivered it, or else is listed in the register. A stream that begins later,
// or under narrower rules, would break that. So the rows that it will not see go are listed first, and are deleted with the rest.

// unseenBytes bounds the rows in one record, unless it has only one.
const unseenBytes = 32 << 10

// unseen is what an id's entry says of those rows.
type unseen struct {
	Listed bool `json:"listed,omitempty"`
	// Withheld says that the table has no key, and that its rules have changed since some were listed.
	Withheld bool `json:"withheld,omitempty"`
	// Unknown says that some could not be read.
	Unknown bool `json:"unknown,omitempty"`
}

// unseenRows has changes of one id, with just the values that find their rows.
type unseenRows struct {
	Format int    `json:"format"`
	Rows   []byte `json:"rows"`
}

func digestOf(rows []byte) string { return fmt.Sprintf("%.12x", sha256.Sum256(rows)) }

// isUnreadable reports whether reading from the store would fail again. Such history is often just what a seek is meant to pass.
func isUnreadable(err error) bool {
	return slices.Contains([]codes.Code{codes.OutOfRange, codes.FailedPrecondition, codes.DataLoss}, status.Code(err)) || change.IsTooLarge(err)
}

// keepUnseen takes the ids with which a stream begins. It must finish before the first acknowledgement, which ends what the catalog knows.
func (w *tableWriter) keepUnseen(ids []int64) error {
	requests, err := w.findInherited(ids)
	if err != nil {
		return err
	}
	for _, request := range requests {
		request.StreamTs = w.definedTS
		err := w.readDelivered(request, w.listUnseen)
		if isUnreadable(err) {
			err = nil
			for id := range request.Since {
				err = cmp.Or(err, w.noteUnseen(id, func(u *unseen) { u.Unknown = true }))
			}
		}
		if err != nil {
			return err
		}
	}
	return w.commit()
}

func (w *tableWriter) noteUnseen(id int64, note func(*unseen)) error {
	entry := w.register.tables[id]
	if note(&entry.Unseen); entry.Unseen == w.register.tables[id].Unseen {
		return nil
	}
	return w.putTable(id, entry)
}

func (w *tableWriter) listUnseen(message *peerv1.ReadDeliveredResponse) (err error) {
	w.setTime()
	for _, id := range schema.PhysicalIDs(message.Table) {
		err = cmp.Or(err, w.noteUnseen(id, func(u *unseen) { u.Withheld = u.Withheld || u.Listed && message.Narrowed }))
	}
	byID := map[int64][]byte{}
	for c := range change.All(message.Rows) {
		id, _, _ := row.SplitKey(c.Key)
		if rows := byID[id]; len(rows) > 0 && len(rows)+len(c.Key)+len(c.Value) > min(unseenBytes, w.batchBytes/4) {
			err, byID[id] = cmp.Or(err, w.putUnseen(id, rows)), nil
		}
		byID[id] = change.Append(byID[id], &c)
	}
	for id, rows := range byID {
		err = cmp.Or(err, w.putUnseen(id, rows))
	}
	return err
}

func (w *tableWriter) putUnseen(id int64, rows []byte) error {
	if err := w.noteUnseen(id, func(u *unseen) { u.Listed = true }); err != nil {
		return err
	}
	put := func(rows []byte) error {
		key := w.register.keyOf(rowsKind, id) + "/" + digestOf(rows)
		if w.register.lists[key] { // An earlier try got this far.
			return nil
		}
		record, err := w.newEntry(key, unseenRows{registerFormat, rows})
		if err != nil {
			return err
		}
		return w.addWhole(record)
	}
	if err := put(rows); !isTooLarge(err) {
		return err
	}
	var bare []byte // Only a table with no key has such large ones, and the store's key is then the record's.
	for c := range change.All(rows) {
		bare = change.Append(bare, &change.Change{Key: c.Key, Op: c.Op})
	}
	return put(bare)
}

// deleteUnseen deletes the listed rows. It follows the reading of the store, which has given it their tables.
func (d *deletion) deleteUnseen() (failure error) {
	tables := map[int64]*formerTable{}
	for id := range d.request.Since {
		if d.register.tables[id].Unseen.Listed {
			tables[id] = d.tables[id].forUnseen()
		}
	}
	if len(tables) == 0 {
		return nil
	}
	r, err := d.openReader(&d.description)
	if err != nil {
		return err
	}
	defer r.close()
	err = r.read(0, new(int64), func(record *kgo.Record) {
		id, ours := d.register.listedBy(record)
		if t, goes := tables[id]; ours && goes && failure == nil {
			d.lists, failure = append(d.lists, string(record.Key)), d.deleteListed(t, d.register.tables[id].Unseen.Withheld, record)
		}
	})
	return cmp.Or(failure, err)
}

// listedBy returns the id whose unseen rows a record has, if it is such a one and this store's.
func (r *register) listedBy(record *kgo.Record) (id int64, ours bool) {
	rest, ours := strings.CutPrefix(string(record.Key), rowsKind+"/"+r.store+"/")
	number, _, _ := strings.Cut(rest, "/")
	id, _ = strconv.ParseInt(number, 10, 64)
	return id, ours && record.Value != nil
}

func parseUnseen(record *kgo.Record) (rows []byte, intact bool) {
	var list unseenRows
	err := json.Unmarshal(record.Value, &list)
	return list.Rows, err == nil && strings.HasSuffix(string(record.Key), digestOf(list.Rows))
}

// forUnseen returns t for rows that have only the values which find them, or nil if t is.
func (t *formerTable) forUnseen() *formerTable {
	if t == nil {
		return nil
	}
	bare := &formerTable{table: describeTable(t.withOptionalColumns()), withheld: slices.Clone(t.withheld), staying: t.staying, narrowed: t.narrowed}
	bare.topic = t.topic
	for place, column := range t.Columns {
		if t.keyColumns != nil && !slices.Contains(t.keyColumns, place) {
			bare.withheld = append(bare.withheld, column.Id)
		}
	}
	return bare
}

func (d *deletion) deleteListed(t *formerTable, withheld bool, record *kgo.Record) error {
	rows, intact := parseUnseen(record)
	if !intact {
		return destination.Permanentf("its register, topic %s, has a damaged record at offset %d", d.topic, record.Offset)
	}
	if t == nil { // The store could not be read.
		return nil
	}
	d.setTime()
	for c := range change.All(rows) {
		if withheld || t.narrowed {
			c.Value = nil
		}
		if err := d.deleteUnlessMoved(t, c); err != nil {
			return err
		}
	}
	return nil
}

// deleteUnlessMoved puts off a listed row whose key may since have come to a partition that stays, as a global index allows.
func (d *deletion) deleteUnlessMoved(t *formerTable, listed change.Change) error {
	if !t.wanders || len(t.staying) == 0 {
		return d.deleteRow(t, listed, len(t.staying) > 0)
	}
	c, values, err := d.decodeRow(t, listed)
	if err != nil {
		return err
	}
	if t.encoder.CheckKey(values) != nil {
		return d.deleteRow(t, listed, true)
	}
	key := t.strict.AppendKey(nil, c.Key, values)
	if _, known := d.doubtful[string(key)]; !known {
		d.doubtful[string(key)] = doubtfulRow{table: t, stored: change.Change{Key: bytes.Clone(listed.Key), Value: bytes.Clone(listed.Value)}}
	}
	if d.movableBytes += len(key) + len(listed.Key) + len(listed.Value); d.movableBytes < doubtfulBytes {
		return nil
	}
	return d.deleteDoubtful()
}
