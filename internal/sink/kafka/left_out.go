package kafka

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/addressed"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// Tables' topics have no notices. So while one lacks a skipped change, each of its watermarks says so: compaction keeps only the last.
const leftOutHeader = "left_out"

// mostLeftOut keeps that header, and an entry of the register, well within the limit on records.
func (w *tableWriter) mostLeftOut() int { return min(16, w.batchBytes>>10) }

// skip goes on without c if the operator allows it.
func (w *tableWriter) skip(c *change.Change, reason error) error {
	if err := w.refuse(c, reason); err != nil || !w.watermarks {
		return err
	}
	if id, entry := w.entryOf(c); entry.LeftOut.Add(c, w.mostLeftOut()) {
		w.putTable(id, entry)
	}
	return nil
}

// noteWritten mends what the register says of c's row. Only the leading part may write that.
func (w *tableWriter) noteWritten(t *table, c *change.Change, values []row.Value) {
	if t.Wanders {
		w.forgetStranded(t, c, values)
	}
	if id, entry := w.entryOf(c); w.part.Count == 1 && entry.LeftOut.Forget(c) {
		w.putTable(id, entry)
	}
}

// clearLeftOut follows a purge.
func (w *tableWriter) clearLeftOut(ids []int64, cleared keys.Share, beforeTS uint64) error {
	for _, id := range ids {
		if entry := w.register.tables[id]; w.part.Count == 1 && entry.LeftOut.Clear(id, cleared, beforeTS) {
			w.putTable(id, entry)
		}
	}
	return w.commit()
}

// leftOutByTopic returns the values of leftOutHeader. A null stands for changes that are not listed.
func (w *tableWriter) leftOutByTopic() map[string][]byte {
	lists := map[string]addressed.LeftOut{}
	for id := range w.register.flawed {
		if entry := w.register.tables[id]; entry.LeftOut.Any() {
			all := lists[entry.Topic]
			lists[entry.Topic] = addressed.LeftOut{Changes: append(all.Changes, entry.LeftOut.Changes...), Others: all.Others || entry.LeftOut.Others}
		}
	}
	headers := make(map[string][]byte, len(lists))
	for topic, all := range lists {
		slices.SortFunc(all.Changes, func(a, b encoding.LeftOut) int { return bytes.Compare(a.Key, b.Key) })
		var listed []*encoding.LeftOut
		for i := range min(len(all.Changes), w.mostLeftOut()) {
			listed = append(listed, &all.Changes[i])
		}
		if all.Others || len(all.Changes) > len(listed) {
			listed = append(listed, nil)
		}
		headers[topic], _ = json.Marshal(listed) // They have only bytes and numbers.
	}
	return headers
}
