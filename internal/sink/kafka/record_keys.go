package kafka

import (
	"bytes"
	"cmp"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
)

// A row that came under another record key would be in another partition, where neither order nor compaction reaches
// its earlier ones. So a sink that is new to a topic writes its keys as the latest of their rows there has them.
//
// With schemas, a record's key has a name in it. A sink writes one name, and only a clear deletes the rows of others.
// So the keys that it takes up with no scan must have no rows under any other.

var errSeveralNames = destination.Permanentf("it has rows of the subscription's keys under several schemas' names, " +
	"and changes could replace only those of one; seek with a snapshot, or choose another topic")

// keySearch finds how a topic has the records' keys for some of the store's.
type keySearch struct {
	Survey  survey
	Keys    keys.Set
	encoder *encoding.Encoder
	// OneName says that all their rows must be under Name. That is empty until a row has been found that is not deleted.
	OneName bool
	Name    string
	// Latest is that of the put with the highest Version, deleted or not. Found says that they have had one.
	Found   bool
	Latest  destination.RecordKeys
	Version destination.Version
}

func (w *writer) findRecordKeys(scope destination.Scope) (destination.RecordKeys, error) {
	fresh := destination.RecordKeys{Spaced: w.encoding.Debezium && w.encoding.Keys == encoding.JSON}
	if !w.encoding.Schemas && !fresh.Spaced {
		return fresh, nil
	}
	err := w.searchKeys(keySearch{Keys: scope.Followed, OneName: w.encoding.Schemas && scope.Skipped})
	if s := &w.progress.Keys; s.Found {
		return destination.RecordKeys{SchemaName: cmp.Or(s.Name, s.Latest.SchemaName), Spaced: s.Latest.Spaced}, err
	}
	return fresh, err
}

// checkNames comes before anything of an epoch is written or acknowledged.
func (w *writer) checkNames() error {
	taken, err := w.part.TakenUnscanned(w.ctx)
	if err != nil || len(taken) == 0 {
		return err
	}
	return w.searchKeys(keySearch{Keys: taken, OneName: true, Name: cmp.Or(w.identity.SchemaName, w.part.Name)})
}

// searchKeys goes on with the last search, if that has asked as much.
func (w *writer) searchKeys(wanted keySearch) error {
	r, err := w.openReader(&w.description)
	if err != nil {
		return err
	}
	defer r.close()
	s := &w.progress.Keys
	if len(wanted.Keys.Subtract(s.Keys)) > 0 || wanted.OneName != s.OneName || wanted.Name != "" && cmp.Or(s.Name, wanted.Name) != wanted.Name {
		s.Survey.endPass()
		*s = wanted
	}
	s.Keys, s.Name, s.encoder = wanted.Keys, cmp.Or(s.Name, wanted.Name), encoding.New(w.encoding, w.part.Source)
	return s.Survey.finish(r, s)
}

// read returns the store's key for a record's, and whether that is one of the search's. There is no telling for a key
// in JSON that may have lost spaces. A string, as a neighbour in another format writes, has kept its own.
func (s *keySearch) read(recordKey []byte) (key []byte, wanted bool) {
	key, readable := s.encoder.RecordKey(s.encoder.UnderOwnName(recordKey))
	isExact := s.encoder.Schemas || bytes.HasPrefix(key, []byte(`"`))
	return key, readable && (!isExact || s.Keys.Contains(string(key)))
}

func (s *keySearch) note(record *kgo.Record) {
	h := readHeaders(record)
	key, wanted := s.read(record.Key)
	if !h.isChange() || !wanted {
		return
	}
	written := destination.RecordKeys{Spaced: h.keyBytes != nil && bytes.Equal(key, h.keyBytes)}
	if s.encoder.Schemas {
		written.SchemaName = encoding.SchemaName(record.Key)
	}
	if h.op != deleteOp && !h.version.Below(s.Version) {
		s.Found, s.Latest, s.Version = true, written, h.version
	}
	if s.OneName && written.SchemaName != s.Name {
		s.Survey.Pass.note(record, h.op != deleteOp)
	}
}

func (s *keySearch) judge(histories map[string]history) error {
	for recordKey, h := range histories {
		// An earlier try may have had more keys.
		if _, wanted := s.read([]byte(recordKey)); !wanted || !h.last.has(isRow) {
			continue
		}
		name := encoding.SchemaName([]byte(recordKey))
		if s.Name = cmp.Or(s.Name, name); name != s.Name {
			return errSeveralNames
		}
	}
	return nil
}
