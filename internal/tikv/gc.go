package tikv

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tikv/client-go/v2/tikv"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
)

// safepointSpacing bounds the calls to the placement server, however many readers ask.
const safepointSpacing = 10 * time.Millisecond

// Hold keeps history above ts for ttl; a ttl of 0 releases it. A hold that is
// too old is ignored without an error: it took only if lowestHold <= ts.
func (s *Store) Hold(ctx context.Context, id string, ts uint64, ttl time.Duration) (lowestHold uint64, err error) {
	lowestHold, err = s.pd.UpdateServiceGCSafePoint(ctx, id, int64((ttl+time.Second-1)/time.Second), ts)
	if err != nil {
		return 0, fmt.Errorf("holding history at the placement server: %w", err)
	}
	return lowestHold, nil
}

// Safepoint returns the GC safepoint as of some moment after the call began.
// The store silently omits what it has collected, so a read as of ts is
// trustworthy only if a safepoint taken after it is at or below ts.
func (s *Store) Safepoint(ctx context.Context) (uint64, error) { return s.SafepointWithin(ctx, 0) }

// SafepointWithin is Safepoint for a caller that can wait so long for others to share the read.
func (s *Store) SafepointWithin(ctx context.Context, patience time.Duration) (uint64, error) {
	round := s.safepoints.join(patience)
	select {
	case <-ctx.Done():
		return 0, ctx.Err()
	case <-round.done:
	}
	if round.err != nil {
		return 0, fmt.Errorf("asking the placement server for the GC safepoint: %w", round.err)
	}
	return max(round.ts, s.safepoints.floor.Load()), nil
}

// RaiseSafepoint sets the least that Safepoint returns. A placement server that was restored has forgotten how far the nodes have collected.
func (s *Store) RaiseSafepoint(ts uint64) {
	s.safepoints.mu.Lock()
	defer s.safepoints.mu.Unlock()
	s.safepoints.floor.Store(max(s.safepoints.floor.Load(), ts))
}

// readSafepoint returns the later of the two safepoints. TiDB announces one in etcd, destroys the
// ranges of dropped tables up to it, and only then gives it to the placement server.
func (s *Store) readSafepoint(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, placementTimeout)
	defer cancel()
	discovery := s.pd.GetServiceDiscovery()
	conn := discovery.GetServingEndpointClientConn()
	if conn == nil {
		return 0, errors.New("it has no leader")
	}
	var (
		group                errgroup.Group
		announced, published uint64
	)
	group.Go(func() (err error) {
		announced, err = readAnnouncedSafepoint(ctx, conn)
		return err
	})
	group.Go(func() (err error) {
		published, err = s.readPublishedSafepoint(ctx, conn)
		return err
	})
	if err := group.Wait(); err != nil {
		discovery.ScheduleCheckMemberChanged()
		return 0, err
	}
	return max(announced, published), nil
}

func readAnnouncedSafepoint(ctx context.Context, conn *grpc.ClientConn) (uint64, error) {
	// TiDB waits 100 s after writing it, so the leader's own copy is recent enough.
	response, err := etcdserverpb.NewKVClient(conn).Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(tikv.GcSavedSafePoint), Serializable: true})
	if err != nil || len(response.Kvs) == 0 {
		return 0, err
	}
	return strconv.ParseUint(string(response.Kvs[0].Value), 10, 64)
}

// safepointReader lets callers share a read that has not begun yet. Sharing one
// in flight, as singleflight does, could return an answer older than the call.
type safepointReader struct {
	read func() (uint64, error)
	// floor is written under mu.
	floor atomic.Uint64

	mu        sync.Mutex
	next      *safepointRound
	lastStart time.Time
}

type safepointRound struct {
	// timer begins it so long after the last.
	timer   *time.Timer
	spacing time.Duration

	done chan struct{}
	ts   uint64
	err  error
}

func (r *safepointReader) join(patience time.Duration) *safepointRound {
	r.mu.Lock()
	defer r.mu.Unlock()
	spacing := max(patience, safepointSpacing)
	if round := r.next; round != nil {
		if spacing < round.spacing && round.timer.Stop() {
			round.spacing = spacing
			round.timer.Reset(spacing - time.Since(r.lastStart))
		}
		return round
	}
	round := &safepointRound{spacing: spacing, done: make(chan struct{})}
	r.next = round
	round.timer = time.AfterFunc(spacing-time.Since(r.lastStart), func() {
		r.mu.Lock()
		r.next, r.lastStart = nil, time.Now()
		r.mu.Unlock()
		round.ts, round.err = r.read()
		close(round.done)
	})
	return round
}
