package check

import (
	"cmp"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/fairfeed/fairfeed/lab/workload"
)

// Write is a change to a key that a store client or a transaction event owns.
type Write struct {
	Key      string
	CommitTS uint64
	Delete   bool
	// Sum is a 64-bit hash of the value.
	Sum uint64
}

// NewWrite keeps no reference to key or value.
func NewWrite(key, value []byte, isDelete bool, commitTS uint64) Write {
	return Write{Key: string(key), CommitTS: commitTS, Delete: isDelete, Sum: xxhash.Sum64(value)}
}

// Record is the truth about every key that is not a background row.
type Record struct{ keys writtenKeys }

// NewRecord joins the workload's transactions to the clients' writes, which may repeat.
func NewRecord(w *workload.Workload, clients []Write) *Record {
	writes := slices.Clone(clients)
	for key, value := range w.Stored() {
		writes = append(writes, NewWrite([]byte(key), value, false, w.BaseTS()))
	}
	var key, value []byte
	for _, run := range w.Runs() {
		for i := int64(0); run.Commits() && i < run.Keys; i++ {
			history := run.History(i)
			version := history.Version(run.Writes())
			key, value = history.AppendKey(key[:0]), version.AppendValue(value[:0])
			writes = append(writes, NewWrite(key, value, version.Delete, version.CommitTS))
		}
	}
	slices.SortFunc(writes, func(a, b Write) int { return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.CommitTS, b.CommitTS)) })
	writes = slices.Compact(writes)
	record := &Record{}
	for len(writes) > 0 {
		n := 1
		for n < len(writes) && writes[n].Key == writes[0].Key {
			n++
		}
		record.keys, writes = append(record.keys, writes[:n]), writes[n:]
	}
	return record
}

func (r *Record) within(part Keys) (keys writtenKeys) {
	for _, slots := range slotsIn(r.keys, part.Cover()) {
		keys = append(keys, r.keys[slots[0]:slots[1]]...)
	}
	return slices.DeleteFunc(keys, func(writes []Write) bool { return !part.Contains([]byte(writes[0].Key)) })
}

// writtenKeys is a keySet that lists each key's writes in commit order.
type writtenKeys [][]Write

func (k writtenKeys) len() uint32 { return uint32(len(k)) }

func (k writtenKeys) key(slot uint32) []byte { return []byte(k[slot][0].Key) }

func (k writtenKeys) ceil(key []byte) uint32 {
	return uint32(sort.Search(len(k), func(i int) bool { return k[i][0].Key >= string(key) }))
}

// count returns how many of a key's writes commit at or before ts.
func (k writtenKeys) count(slot uint32, ts uint64) uint32 {
	return uint32(sort.Search(len(k[slot]), func(i int) bool { return k[slot][i].CommitTS > ts }))
}

func (k writtenKeys) between(slot uint32, from, to uint64) (bool, uint32) {
	base := k.count(slot, from)
	return base > 0 && !k[slot][base-1].Delete, k.count(slot, to) - base
}

func (k writtenKeys) commitTS(slot uint32, from uint64, number uint32) uint64 {
	return k[slot][k.count(slot, from)+number-1].CommitTS
}

// writtenRow is a change or a snapshot row, as received.
type writtenRow struct {
	Write
	snapshot, keyOnly bool
}

// verify is the counterpart of Checker.verify.
func (k writtenKeys) verify(got writtenRow, start uint64) (d delivery, fault string) {
	slot := k.ceil([]byte(got.Key))
	if slot == k.len() || k[slot][0].Key != got.Key || k.count(slot, got.CommitTS) == 0 {
		return d, neverCommitted
	}
	n := k.count(slot, got.CommitTS)
	switch want := k[slot][n-1]; {
	case !got.snapshot && got.CommitTS != want.CommitTS:
		return d, neverCommitted
	case got.Delete != want.Delete || !got.keyOnly && got.Sum != want.Sum:
		return d, wrongValue
	}
	return newDelivery(slot, n-k.count(slot, start), got.CommitTS, got.snapshot), ""
}

// diary is a stream as far as written keys are concerned.
type diary []diaryEntry

// diaryEntry holds rows or another event.
type diaryEntry struct {
	rows       []writtenRow
	receivedTS uint64
	event      func(*ledger)
	checkpoint bool
}

func (d *diary) addRows(rows []writtenRow, receivedTS uint64) {
	if len(rows) > 0 {
		*d = append(*d, diaryEntry{rows: rows, receivedTS: receivedTS})
	}
}

// addEvent keeps only the last of a run of checkpoints, which implies the others.
func (d *diary) addEvent(event func(*ledger), checkpoint bool) {
	if last := len(*d) - 1; checkpoint && last >= 0 && (*d)[last].checkpoint {
		*d = (*d)[:last]
	}
	*d = append(*d, diaryEntry{event: event, checkpoint: checkpoint})
}

func (d *diary) replay(keys writtenKeys, l *ledger) {
	for _, entry := range *d {
		if entry.event != nil {
			entry.event(l)
		}
		deliveries := make([]delivery, 0, len(entry.rows))
		for _, got := range entry.rows {
			if verified, fault := keys.verify(got, l.config.StartTS); fault != "" {
				l.tally.Violate("key %q at %d: %s", got.Key, got.CommitTS, fault)
			} else {
				deliveries = append(deliveries, verified)
			}
		}
		l.receive(deliveries, entry.receivedTS)
	}
	l.sweep()
}
