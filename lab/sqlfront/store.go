package sqlfront

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/txnkv"
	"github.com/tikv/client-go/v2/txnkv/transaction"

	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/tidbenc"
	"github.com/fairfeed/fairfeed/lab/writer"
)

// writes is a transaction's values by key. A nil value is a delete.
type writes map[string][]byte

// store commits to the stand-in. Its first failure ends ctx, and after that its methods do nothing.
type store struct {
	ctx     context.Context
	fail    context.CancelCauseFunc
	client  *txnkv.Client
	control *control.Client
	// found is the store's status at the start, which tells of the scenario's own tables.
	found control.Status

	places   chan struct{}
	inFlight sync.WaitGroup
	mu       sync.Mutex
	// Each channel is closed when the latest transaction of that key, or session, lets the next one begin.
	byKey     map[string]chan struct{}
	bySession map[uint64]chan struct{}
}

const (
	// maxInFlight counts those that wait their turn, too.
	maxInFlight = 256
	// fromRewrite is the txn_source of a column's rewrite.
	fromRewrite = 1 << 8
)

func openStore(ctx context.Context, fail context.CancelCauseFunc, pd string) (_ *store, err error) {
	s := &store{ctx: ctx, fail: fail, places: make(chan struct{}, maxInFlight), byKey: map[string]chan struct{}{}, bySession: map[uint64]chan struct{}{}}
	opening, cancel := context.WithTimeoutCause(ctx, 30*time.Second, errors.New("gave up after 30s; is fairfeed-lab up running?"))
	defer cancel()
	if s.client, err = writer.Dial(opening, pd); err != nil {
		return nil, err
	}
	if s.control, err = control.Dial(pd); err != nil {
		return nil, errors.Join(err, s.client.Close())
	}
	if err := s.checkUnused(opening); err != nil {
		s.close()
		return nil, fmt.Errorf("the store at %s: %w", pd, err)
	}
	return s, nil
}

// checkUnused also keeps the front from writing over a real TiDB's definitions.
func (s *store) checkUnused(ctx context.Context) error {
	status, err := s.control.WaitReady(ctx)
	if err != nil {
		return fmt.Errorf("it does not answer as the lab's stand-in: %w", err)
	}
	s.found = status
	_, err = s.client.GetSnapshot(status.Now).Get(ctx, tidbenc.DatabaseKey(s.firstID()))
	switch {
	case status.HasDDL:
		return errors.New("its scenario has DDL of its own; start a store with one that has none")
	case err == nil:
		return errors.New("it has tables already, which a new MySQL would lack; start a new store")
	case tikverr.IsErrNotFound(err):
		return nil
	}
	return err
}

// firstID is that of the front's first database.
func (s *store) firstID() int64 { return max(s.found.FreeID, 1) }

func (s *store) close() {
	s.inFlight.Wait()
	_ = s.control.Close()
	_ = s.client.Close()
}

// enqueue commits in the background, after the earlier transactions of the same session or keys. Others may overtake it.
func (s *store) enqueue(session uint64, w writes) {
	s.places <- struct{}{}
	committed, unlocked := make(chan struct{}), make(chan struct{})
	s.mu.Lock()
	earlier := map[chan struct{}]bool{s.bySession[session]: true}
	s.bySession[session] = committed
	for key := range w {
		earlier[s.byKey[key]], s.byKey[key] = true, unlocked
	}
	s.mu.Unlock()
	delete(earlier, nil)

	s.inFlight.Go(func() {
		for done := range earlier {
			<-done
		}
		s.commitThen(0, func(uint64) writes { return w }, func() { close(committed) })
		close(unlocked)
		<-s.places
		s.mu.Lock()
		defer s.mu.Unlock()
		for key := range w {
			if s.byKey[key] == unlocked {
				delete(s.byKey, key)
			}
		}
		if s.bySession[session] == committed {
			delete(s.bySession, session)
		}
	})
}

// commit comes after all that is enqueued. Some values hold their transaction's start, so build is called for each attempt.
func (s *store) commit(source uint64, build func(startTS uint64) writes) {
	s.inFlight.Wait()
	s.commitThen(source, build, func() {})
}

// commitThen calls committed once the outcome is settled, and returns once the last lock is gone.
func (s *store) commitThen(source uint64, build func(startTS uint64) writes, committed func()) {
	const patience = 2 * time.Minute
	var unlocking sync.WaitGroup
	for began := time.Now(); s.ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		// No one else writes these keys, so repeating a commit whose outcome is unknown changes nothing.
		err := s.attempt(source, build, &unlocking)
		if err == nil {
			break
		}
		if time.Since(began) > patience {
			s.fail(fmt.Errorf("commit to the store: %w", err))
		}
	}
	committed()
	unlocking.Wait()
}

func (s *store) attempt(source uint64, build func(startTS uint64) writes, unlocking *sync.WaitGroup) error {
	startTS, err := s.client.GetTimestamp(s.ctx)
	if err != nil {
		return err
	}
	txn, err := s.client.Begin(tikv.WithStartTS(startTS))
	if err != nil {
		return err
	}
	txn.SetEnable1PC(true)
	txn.SetEnableAsyncCommit(true)
	txn.SetTxnSource(source)
	txn.SetBackgroundGoroutineLifecycleHooks(transaction.LifecycleHooks{Pre: func() { unlocking.Add(1) }, Post: unlocking.Done})
	for key, value := range build(startTS) {
		if value == nil {
			err = txn.Delete([]byte(key))
		} else {
			err = txn.Set([]byte(key), value)
		}
		if err != nil {
			return err
		}
	}
	return txn.Commit(s.ctx)
}

// settle returns a timestamp above that of every transaction so far.
func (s *store) settle() (uint64, error) {
	s.inFlight.Wait()
	return s.client.GetTimestamp(s.ctx)
}

func (s *store) split(ids []int64) {
	if err := s.control.SplitTables(s.ctx, ids...); err != nil {
		s.fail(fmt.Errorf("split the store's shards: %w", err))
	}
}
