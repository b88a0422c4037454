package kafka

import (
	"bytes"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
)

// A row that came under another record key would be in another partition, where neither order nor compaction reaches its earlier ones.
// So a sink that is new to a topic writes its keys as the latest of their rows there has them.

// searchOffsets is how much of a partition is read at a time, from its end backward. The pieces grow where compaction has left few records.
const searchOffsets = 4096

// keySearch is how far that search has come. It outlives its writer, as a bookmark does.
type keySearch struct {
	place     string
	partition int32
	// below is the offset from which the partition has been read, or 0 before its first piece.
	below int64
	judge *keyJudge
}

// findRecordKeys reads the whole topic only if that has no row of the subscription's keys, or if no clear will delete those under other names.
func (w *writer) findRecordKeys(r *reader, followed keys.Set, unscanned bool) (_ destination.RecordKeys, err error) {
	fresh := destination.RecordKeys{Spaced: w.encoding.Debezium && w.encoding.Keys == encoding.JSON}
	if !w.encoding.Schemas && !fresh.Spaced {
		return fresh, nil
	}
	if w.encoding.Schemas && unscanned {
		fresh.SchemaName, err = w.findOneName(followed, "")
		return fresh, err
	}
	s := &w.keySearch
	if s.place != w.identity.Place {
		*s = keySearch{place: w.identity.Place, judge: &keyJudge{encoder: encoding.New(w.encoding, w.part.Source), latest: fresh}}
	}
	judge := s.judge
	judge.followed = followed
	for offsets := int64(searchOffsets); int(s.partition) < len(r.ends); {
		p := s.partition
		if s.below > 0 {
			r.ends[p] = s.below
		}
		from := max(r.starts[p], r.ends[p]-offsets)
		judge.shown = 0
		if err := r.read(p, new(from), judge.note); err != nil || judge.found {
			return judge.latest, err
		}
		if s.below = from; from == r.starts[p] {
			s.partition, s.below, offsets = p+1, 0, searchOffsets
		} else if judge.shown < searchOffsets {
			offsets *= 2
		}
	}
	return judge.latest, nil
}

// keyJudge is shown records in order, and keeps how the last row that matters has its key written.
type keyJudge struct {
	encoder  *encoding.Encoder
	followed keys.Set
	shown    int
	found    bool
	latest   destination.RecordKeys
}

func (j *keyJudge) note(record *kgo.Record) {
	j.shown++
	h := readHeaders(record)
	if !h.isChange() || h.op == deleteOp {
		return
	}
	var written destination.RecordKeys
	if j.encoder.Schemas {
		written.SchemaName = encoding.SchemaName(record.Key)
		j.encoder.SetRecordKeys(written)
	}
	key, readable := j.encoder.RecordKey(record.Key)
	// There is no telling whether a key is followed if it may have lost spaces. A string, as a neighbour in another format writes, has kept its own.
	isExact := j.encoder.Schemas || bytes.HasPrefix(key, []byte(`"`))
	if !readable || isExact && !j.followed.Contains(string(key)) {
		return
	}
	written.Spaced = h.keyBytes != nil && bytes.Equal(key, h.keyBytes)
	j.found, j.latest = true, written
}
