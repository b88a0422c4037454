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
	Survey  survey
	Keys    keys.Set
	encoder *encoding.Encoder
	// Name is empty until a row has been found that is not deleted, unless it was given.
	Name string
	// LatestName is that of the put with the highest version, deleted or not.
	LatestName string
	Latest     destination.Version
}

// findOneName returns the name for a set of keys, which must be given unless that is empty. The result is empty if they never had a row.
func (w *writer) findOneName(set keys.Set, given string) (string, error) {
	r, err := w.openReader(&w.description)
	if err != nil {
		return "", err
	}
	defer r.close()
	s := &w.progress.Names
	if len(set.Subtract(s.Keys)) > 0 || given != "" && cmp.Or(s.Name, given) != given {
		s.Survey.endPass()
		*s = nameSearch{}
	}
	s.Keys, s.Name, s.encoder = set, cmp.Or(s.Name, given), encoding.New(w.encoding, w.part.Source)
	err = s.Survey.finish(r, s)
	return cmp.Or(s.Name, s.LatestName), err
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
	return readable && s.Keys.Contains(string(key))
}

func (s *nameSearch) note(record *kgo.Record) {
	h := readHeaders(record)
	if !h.isChange() || !s.wants(record.Key) {
		return
	}
	name := encoding.SchemaName(record.Key)
	if name == s.Name {
		return
	}
	var n nature
	if h.op != deleteOp {
		n = isRow
		if !h.version.Below(s.Latest) {
			s.LatestName, s.Latest = name, h.version
		}
	}
	s.Survey.Pass.tally.Add(string(record.Key), history{last: n})
}

func (s *nameSearch) judge(histories map[string]history) error {
	for recordKey, h := range histories {
		// An earlier try may have had more keys.
		if !h.last.has(isRow) || !s.wants([]byte(recordKey)) {
			continue
		}
		name := encoding.SchemaName([]byte(recordKey))
		if s.Name = cmp.Or(s.Name, name); name != s.Name {
			return errSeveralNames
		}
	}
	return nil
}
