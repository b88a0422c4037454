package sink

import (
	"context"
	"sync/atomic"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// scope keeps what a part stands for, so that no writer asks the catalog, or decides how fresh the answer must be.
// It is read from etcd before a writer opens, and at each epoch and clear, which a puller may know of before this
// process's cache does. The cache serves each schema change and flush. A nil scope asks nobody.
type scope struct {
	cached   func() (destination.Scope, error)
	followed func() (own, others keys.Set, _ error)
	begun    func(epoch uint64, from []byte) (destination.Start, error)
	others   keys.Set
	start    destination.Start
	latest   atomic.Pointer[destination.Scope]
}

func (d *delivery) newScope(ctx context.Context, turn Turn) *scope {
	return &scope{
		cached:   func() (destination.Scope, error) { return d.host.Catalog.Scope(d.Sink, d.part, turn.Session) },
		followed: func() (_, _ keys.Set, _ error) { return d.host.Catalog.Followed(ctx, d.Sink) },
		begun: func(epoch uint64, from []byte) (destination.Start, error) {
			return d.newAsker(turn).findStart(ctx, epoch, from)
		},
	}
}

func (s *scope) get() destination.Scope { return *s.latest.Load() }

// readCache fails if the part has another owner.
func (s *scope) readCache() error {
	if s == nil {
		return nil
	}
	found, err := s.cached()
	if found.Others, found.Start = s.others, s.start; err == nil {
		s.latest.Store(&found)
	}
	return err
}

func (s *scope) readEtcd() (err error) {
	if s == nil {
		return nil
	}
	if _, s.others, err = s.followed(); err != nil {
		return err
	}
	return s.readCache()
}

// readStart comes with each list of tables. from is where its stream begins, or nil for the acknowledged position.
func (s *scope) readStart(epoch uint64, from []byte) (err error) {
	if s != nil {
		s.start, err = s.begun(epoch, from)
	}
	return err
}
