package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// stream is one node's change feed. Its store's mutex guards it.
type stream struct {
	store         *store
	ended         <-chan struct{}
	registrations []*registration
	unsent        []*tikv.Batch
	news          wait.Signal
}

type registration struct {
	tikv.Request
	initialized bool
}

func (r *registration) event(err *tikv.ShardError, rows ...tikv.Row) *tikv.Batch {
	return &tikv.Batch{Events: []tikv.Event{{Group: r.Group, Shard: r.Route.Name(), Rows: rows, Err: err}}}
}

func (s *store) OpenStream(ctx context.Context, _ uint64) (tikv.Stream, error) {
	st := &stream{store: s, ended: ctx.Done(), news: wait.NewSignal()}
	s.do(func() { s.streams = append(s.streams, st) })
	context.AfterFunc(ctx, func() {
		s.do(func() { s.streams = slices.DeleteFunc(s.streams, func(other *stream) bool { return other == st }) })
	})
	return st, nil
}

func (st *stream) push(batch *tikv.Batch) {
	st.unsent = append(st.unsent, batch)
	st.news.Raise()
}

func (st *stream) end(reason tikv.Reason, match func(*registration) bool) {
	st.registrations = slices.DeleteFunc(st.registrations, func(r *registration) bool {
		if match(r) {
			st.push(r.event(&tikv.ShardError{Reason: reason}))
		}
		return match(r)
	})
}

// Send takes a registration's snapshot at once. Live rows overtake its scan, which comes a while later.
func (st *stream) Send(requests ...tikv.Request) error {
	for _, request := range requests {
		st.serve(request)
	}
	return nil
}

func (st *stream) serve(request tikv.Request) {
	s, reg := st.store, &registration{Request: request}
	s.mu.Lock()
	defer s.mu.Unlock()
	if request.Deregister {
		st.end(tikv.ShardNotFound, func(r *registration) bool { return r.Group == request.Group && r.Route.Name() == request.Route.Name() })
		return
	}
	if refusal := s.refusal(request.Route); refusal != nil {
		st.push(reg.event(refusal))
		return
	}
	st.registrations = append(st.registrations, reg)
	for key, call := range s.onRegistration {
		if request.Route.Range.Contains(key) {
			delete(s.onRegistration, key)
			call(request)
		}
	}
	scan := append(s.scan(request.Route.Range, request.Checkpoint), tikv.Row{Kind: tikv.Initialized})
	time.AfterFunc(time.Duration(1+s.dice.IntN(300))*time.Millisecond, func() {
		s.do(func() {
			if slices.Contains(st.registrations, reg) {
				reg.initialized = true
				st.push(reg.event(nil, scan...))
			}
		})
	})
}

func (*stream) Unanswered() time.Duration { return 0 }

func (*stream) Hurry(bool) {}

func (*store) Tick(time.Duration) {}

func (st *stream) Recv() (batch *tikv.Batch, _ error) {
	for {
		st.store.do(func() {
			if len(st.unsent) > 0 {
				batch, st.unsent = st.unsent[0], st.unsent[1:]
			}
		})
		if batch != nil {
			return batch, nil
		}
		select {
		case <-st.news:
		case <-st.ended:
			return nil, context.Canceled
		}
	}
}
