package kafka

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// Tables' topics have no notices. So while one lacks a skipped change, each of its watermarks says so: compaction keeps only the last.
const leftOutHeader = "left_out"

// mostLeftOut keeps that header, and an entry of the register, well within the limit on records.
func (w *tableWriter) mostLeftOut() int { return min(16, w.batchBytes>>10) }

// leftOut has a table's skipped changes, until their rows are next written.
type leftOut struct {
	Changes []encoding.LeftOut `json:"changes,omitempty"`
	// Others says that there were more than are listed. That lasts until all the table's rows come again.
	Others bool `json:"others,omitempty"`
}

// skip goes on without c if the operator allows it.
func (w *tableWriter) skip(c *change.Change, reason error) error {
	if err := w.refuse(c, reason); err != nil || !w.watermarks {
		return err
	}
	id, entry := w.entryOf(c)
	skipped, list := encoding.LeftOut{Key: bytes.Clone(change.NamedKey(c.Key)), CommitTS: c.CommitTS}, &entry.LeftOut
	switch i := slices.IndexFunc(list.Changes, func(l encoding.LeftOut) bool { return bytes.Equal(l.Key, skipped.Key) }); {
	case i >= 0:
		list.Changes[i].CommitTS = max(list.Changes[i].CommitTS, c.CommitTS)
	case len(list.Changes) < w.mostLeftOut():
		list.Changes = append(list.Changes, skipped)
	case list.Others:
		return nil
	default:
		list.Others = true
	}
	return w.putTable(id, entry)
}

// forgetLeftOut follows a change that was written.
func (w *tableWriter) forgetLeftOut(c *change.Change) error {
	id, entry := w.entryOf(c)
	i := slices.IndexFunc(entry.LeftOut.Changes, func(l encoding.LeftOut) bool {
		return l.CommitTS <= c.CommitTS && bytes.Equal(l.Key, change.NamedKey(c.Key))
	})
	if i < 0 || w.part.Count > 1 { // Only the leading part may write the register.
		return nil
	}
	entry.LeftOut.Changes = slices.Delete(entry.LeftOut.Changes, i, i+1)
	return w.putTable(id, entry)
}

// clearLeftOut follows a purge. A row that is still refused will be skipped again.
func (w *tableWriter) clearLeftOut(ids []int64, cleared keys.Share, beforeTS uint64) error {
	if w.part.Count > 1 {
		return nil
	}
	for _, id := range ids {
		entry := w.register.tables[id]
		list, count, others := &entry.LeftOut, len(entry.LeftOut.Changes), entry.LeftOut.Others
		list.Changes = slices.DeleteFunc(list.Changes, func(l encoding.LeftOut) bool {
			return cleared.Contains(l.Key) && (beforeTS == 0 || l.CommitTS < beforeTS)
		})
		list.Others = others && len(keys.Set{row.Range(id)}.Subtract(cleared.Bounds())) > 0
		if len(list.Changes) < count || list.Others != others {
			if err := w.putTable(id, entry); err != nil {
				return err
			}
		}
	}
	return w.commit()
}

// leftOutByTopic returns the values of leftOutHeader. A null stands for changes that are not listed.
func (w *tableWriter) leftOutByTopic() map[string][]byte {
	lists := map[string]leftOut{}
	for _, entry := range w.register.tables {
		if own := entry.LeftOut; len(own.Changes) > 0 || own.Others {
			all := lists[entry.Topic]
			lists[entry.Topic] = leftOut{append(all.Changes, own.Changes...), all.Others || own.Others}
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
