package kafka

import (
	"bytes"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
)

var errRivals = destination.Permanentf("it has rows of the subscription's keys that come from another store, or that a deleted subscription " +
	"wrote with another protocol, key-format or schemas. This sink could not replace those; choose an empty topic")

// rivals knows the records of raw keys that a sink follows, and may neither inherit nor leave beside its own.
// The catalog refuses what it can see, but it knows no other store, and no subscription that was deleted.
type rivals struct {
	*writer
	// followed is the subscription's keys, and others those of the store's other sinks at the topic.
	followed, others keys.Set
	reader           *encoding.KeyReader
}

func (w *writer) newRivals() rivals {
	return rivals{w, w.part.Scope().Followed, w.part.Scope().Others, encoding.NewKeyReader()}
}

func (r rivals) include(recordKey []byte, h headers) bool {
	if bytes.Equal(h.source, r.records.source) {
		return false
	}
	in := func(set keys.Set) func([]byte) bool {
		return func(key []byte) bool { return set.Contains(string(key)) }
	}
	if key, readable := r.rowKey(recordKey, h.keyBytes); readable && r.followed.Contains(string(key)) {
		return r.isOfOtherStore(h)
	}
	if h.version.Epoch >= r.part.ID && !r.isOfOtherStore(h) {
		return false
	}
	readings := r.reader.Readings(recordKey)
	return slices.ContainsFunc(readings, in(r.followed)) && !slices.ContainsFunc(readings, in(r.others))
}

func (r rivals) note(record *kgo.Record) {
	if h := readHeaders(record); h.isChange() {
		r.progress.Rivals.Pass.note(record, h.op != deleteOp && r.include(record.Key, h))
	}
}

func (rivals) judge(histories map[string]history) error {
	for _, h := range histories {
		if h.last.has(isRow) {
			return errRivals
		}
	}
	return nil
}
