package kafka

import (
	"cmp"

	"github.com/twmb/franz-go/pkg/kgo"
)

// carryUnseen copies the unseen rows of the register that the sink has moved from, since its readers may have followed it.
// A move is often the way out of topics that are gone or forbidden, so it does without one that its brokers do not offer.
func (w *tableWriter) carryUnseen() error {
	scope, err := w.part.Scope()
	former := &description{name: topicAt(scope.FormerPlace)}
	if err != nil || former.name == "" || former.name == w.topic || w.eventsOnly {
		return err
	}
	var carried []int64
	if err = w.lookFor([]*description{former}); err == nil && former.exists() && former.place() == scope.FormerPlace {
		carried, err = w.copyUnseen(former)
	}
	if err != nil && !isForbidden(err) {
		return err
	}
	return w.keepUnseen(carried) // New rules may have come with the move.
}

func (w *tableWriter) copyUnseen(from *description) (ids []int64, failure error) {
	r, err := w.openReader(from)
	if err != nil {
		return nil, err
	}
	defer r.close()
	former, taken := newRegister(w.register.store), map[int64]bool{}
	if err := r.read(0, new(r.starts[0]), func(record *kgo.Record) { former.apply(string(record.Key), record.Value) }); err != nil {
		return nil, err
	}
	for id, was := range former.tables {
		is := w.register.tables[id]
		if !was.Unseen.Listed || is.Address != was.Address || is.SubscriptionID != w.part.ID || is.Inherited == nil || !*is.Inherited {
			continue
		}
		ids, taken[id] = append(ids, id), true
		if err := w.noteUnseen(id, func(u *unseen) { u.Withheld = u.Withheld || was.Unseen.Withheld }); err != nil {
			return nil, err
		}
	}
	if len(ids) == 0 {
		return nil, nil
	}
	err = r.read(0, new(r.starts[0]), func(record *kgo.Record) {
		if id, ours := former.listedBy(record); ours && taken[id] && former.lists[string(record.Key)] && failure == nil {
			if rows, intact := parseUnseen(record); intact {
				w.setTime()
				failure = w.putUnseen(id, rows)
			}
		}
	})
	return ids, cmp.Or(failure, err)
}
