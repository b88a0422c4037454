package kafka

import (
	"cmp"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
)

// With schemas, a record's key has a name in it. A sink writes one name, and only a clear deletes the rows of others.
// So the keys that it takes up with no scan must have no rows under any other.

var errSeveralNames = destination.Permanentf("it has rows of the subscription's keys under several schemas' names, " +
	"and changes could replace only those of one; seek with a snapshot, or choose another topic")

// nameSearch makes sure that some keys have all their rows under one name.
type nameSearch struct {
	survey
	place   string
	keys    keys.Set
	encoder *encoding.Encoder
	// name is empty until a row has been found that is not deleted, unless it was given.
	name string
	// latestName is that of the put with the highest version, deleted or not.
	latestName string
	latest     version
}

// findOneName returns the name for a set of keys, which must be given unless that is empty. The result is empty if they never had a row.
func (w *writer) findOneName(set keys.Set, given string) (string, error) {
	r, err := w.openReader(&w.description)
	if err != nil {
		return "", err
	}
	defer r.close()
	s := &w.nameSearch
	if s.place != w.identity.Place || len(set.Subtract(s.keys)) > 0 || given != "" && cmp.Or(s.name, given) != given {
		s.endPass()
		*s = nameSearch{place: w.identity.Place, encoder: encoding.New(w.encoding, w.part.Source)}
	}
	s.keys, s.name = set, cmp.Or(s.name, given)
	err = s.finish(r, s)
	return cmp.Or(s.name, s.latestName), err
}

// checkNames comes before anything of an epoch is written or acknowledged.
func (w *writer) checkNames() error {
	taken, err := w.part.TakenUnscanned(w.ctx)
	if err == nil && len(taken) > 0 {
		_, err = w.findOneName(taken, cmp.Or(w.identity.SchemaName, w.part.Name))
	}
	return err
}

func (s *nameSearch) wants(recordKey []byte) bool {
	key, readable := s.encoder.RecordKey(s.encoder.UnderOwnName(recordKey))
	return readable && s.keys.Contains(string(key))
}

func (s *nameSearch) note(record *kgo.Record) {
	h := readHeaders(record)
	if !h.isChange() || !s.wants(record.Key) {
		return
	}
	name := encoding.SchemaName(record.Key)
	if name == s.name {
		return
	}
	var n nature
	if h.op != deleteOp {
		n = isRow
		if !h.version.below(s.latest) {
			s.latestName, s.latest = name, h.version
		}
	}
	s.pass.tally.Add(string(record.Key), history{last: n})
}

func (s *nameSearch) judge(histories map[string]history) error {
	for recordKey, h := range histories {
		// An earlier try may have had more keys.
		if !h.last.has(isRow) || !s.wants([]byte(recordKey)) {
			continue
		}
		name := encoding.SchemaName([]byte(recordKey))
		if s.name = cmp.Or(s.name, name); name != s.name {
			return errSeveralNames
		}
	}
	return nil
}
