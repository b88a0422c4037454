package writer

import (
	"context"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/tikvrpc/interceptor"
	"github.com/tikv/client-go/v2/txnkv"
	"golang.org/x/time/rate"

	"github.com/fairfeed/fairfeed/lab/check"
	"github.com/fairfeed/fairfeed/lab/clock"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// maxOpenPerClient bounds the transactions that pile up during an outage. Further ones are skipped.
const maxOpenPerClient = 64

const draftDeleteShare = 0.25

// Stream is a write stream with clients. They share its keys, so they conflict, unless pipelined.
type Stream struct {
	spec    scenario.Write
	layout  *workload.Layout
	seed    uint64
	clients []*txnkv.Client
	pace    *rate.Limiter

	mu struct {
		sync.Mutex
		told Told
	}
}

// row is one write of a transaction; a nil value is a delete.
type row struct{ key, value []byte }

// plan is a transaction that is yet to be made.
type plan struct {
	rows []row
	// drafts holds what a pipelined transaction writes to the same keys before it settles on rows.
	drafts             [][]row
	onePhase, rollBack bool
}

// Connect returns a stream that is not yet writing. It must be closed.
func Connect(ctx context.Context, pd string, spec scenario.Write, layout *workload.Layout, seed uint64) (*Stream, error) {
	s := &Stream{spec: spec, layout: layout, seed: workload.Hash(seed, xxhash.Sum64String(spec.ID)), pace: rate.NewLimiter(0, maxOpenPerClient*spec.Clients)}
	s.SetRate(spec.ChangesPerS)
	for range spec.Clients {
		client, err := Dial(ctx, pd)
		if err != nil {
			s.Close()
			return nil, err
		}
		s.clients = append(s.clients, client)
	}
	return s, nil
}

// Close lets the clients finish committing their secondary keys, and disconnects them.
func (s *Stream) Close() {
	for _, client := range s.clients {
		_ = client.Close()
	}
}

// SetRate changes the planned number of committed changes a second, and returns the one before.
func (s *Stream) SetRate(changesPerS float64) float64 {
	transactionsPerChange, before := (1+s.spec.RollbackShare)/float64(s.spec.TxnRows), float64(s.pace.Limit())
	s.pace.SetLimit(rate.Limit(changesPerS * transactionsPerChange))
	return before / transactionsPerChange
}

// Run writes until ctx ends.
func (s *Stream) Run(ctx context.Context) {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], s.seed)
	noise := rand.NewChaCha8(seed)
	lanes := make(chan int, maxOpenPerClient*len(s.clients))
	for lane := range cap(lanes) {
		lanes <- lane
	}
	var transactions sync.WaitGroup
	defer transactions.Wait()
	turn := 0
	clock.Every(ctx, 10*time.Millisecond, func() {
		for s.pace.Allow() {
			if len(lanes) == 0 || s.layout.Span(s.spec.Range).Empty() {
				continue
			}
			lane := <-lanes
			turn++
			client, p := s.clients[turn%len(s.clients)], s.draw(noise, s.keyName(lane))
			transactions.Go(func() {
				s.transact(ctx, client, p)
				lanes <- lane
			})
		}
	})
}

// Told returns the answers so far.
func (s *Stream) Told() Told {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mu.told
}

// keyName keeps open pipelined transactions off each other's keys. After a
// conflict the client can leave a lock behind, which lives for 20 s.
func (s *Stream) keyName(lane int) string {
	if s.spec.Flushes == 0 {
		return s.spec.ID
	}
	return s.spec.ID + "." + strconv.Itoa(lane)
}

func (s *Stream) draw(noise *rand.ChaCha8, name string) plan {
	random, span := rand.New(noise), s.layout.Span(s.spec.Range)
	size := uint64(span.Hi - span.Lo)
	p := plan{rollBack: random.Float64()*(1+s.spec.RollbackShare) > 1}
	p.onePhase = !p.rollBack && s.spec.TxnOpen == 0 && random.IntN(4) == 0
	p.drafts = make([][]row, max(s.spec.Flushes-1, 0))
	taken := map[uint64]bool{}
	for range min(uint64(s.spec.TxnRows), size) {
		offset := workload.Hash(s.seed, s.drawRank(random, float64(size))) % size
		for taken[offset] {
			offset = (offset + 1) % size
		}
		taken[offset] = true
		at := span.Lo + workload.Row(offset)
		p.rows = append(p.rows, s.drawRow(noise, at, name, s.spec.DeleteShare))
		for i := range p.drafts {
			p.drafts[i] = append(p.drafts[i], s.drawRow(noise, at, name, draftDeleteShare))
		}
	}
	return p
}

func (s *Stream) drawRow(noise *rand.ChaCha8, at workload.Row, name string, deleteShare float64) row {
	random, r := rand.New(noise), row{key: s.layout.ClientKey(at, name)}
	if random.Float64() >= deleteShare {
		// The client refuses an empty value.
		r.value = make([]byte, max(s.layout.ValueSize(at, random.Uint64()), 1))
		_, _ = noise.Read(r.value) // never fails
	}
	return r
}

// drawRank inverts the continuous form of Zipf's law, since math/rand's needs an exponent above 1.
func (s *Stream) drawRank(random *rand.Rand, rows float64) uint64 {
	if random.Float64() < s.spec.HotShare {
		return uint64(random.IntN(s.spec.HotKeys))
	}
	rank := math.Pow(rows+1, random.Float64())
	if power := 1 - s.spec.ZipfS; power != 0 {
		rank = math.Pow(1+random.Float64()*(math.Pow(rows+1, power)-1), 1/power)
	}
	return uint64(s.spec.HotKeys) + uint64(rank) - 1
}

func write(txn *txnkv.KVTxn, rows []row) (err error) {
	for _, r := range rows {
		if r.value == nil {
			err = txn.Delete(r.key)
		} else {
			err = txn.Set(r.key, r.value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Stream) transact(ctx context.Context, client *txnkv.Client, p plan) {
	if s.spec.Flushes > 0 {
		s.transactPipelined(ctx, client, p)
		return
	}
	txn, err := client.Begin()
	if err != nil || write(txn, p.rows) != nil {
		return
	}
	if s.spec.Pessimistic {
		if err := s.lock(ctx, client, txn, p); err != nil {
			_ = txn.Rollback() // whatever it leaves, other writers resolve
			s.tell(ctx, txn, p, 0, errRolledBack)
			return
		}
	}
	txn.SetEnable1PC(p.onePhase)
	// This check comes after the prewrite, so refusing it rolls back real locks.
	txn.SetCommitTSUpperBoundCheck(func(uint64) bool { return !p.rollBack })
	txn.SetRPCInterceptor(holdLocks(ctx, s.spec.TxnOpen.Duration()))
	commitTS, err := commit(ctx, txn)
	s.tell(ctx, txn, p, commitTS, err)
}

// tell remembers how a transaction ended, if the store said.
func (s *Stream) tell(ctx context.Context, txn *txnkv.KVTxn, p plan, commitTS uint64, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		for _, r := range p.rows {
			s.mu.told.Committed = append(s.mu.told.Committed, check.NewWrite(r.key, r.value, r.value == nil, commitTS))
		}
	} else if ctx.Err() == nil && !tikverr.IsErrorUndetermined(err) {
		s.mu.told.Failed = append(s.mu.told.Failed, txn.StartTS())
	}
}

// holdLocks keeps a transaction open for a time after its prewrite.
func holdLocks(ctx context.Context, d time.Duration) interceptor.RPCInterceptor {
	return interceptor.NewRPCInterceptor("hold-locks", func(next interceptor.RPCInterceptorFunc) interceptor.RPCInterceptorFunc {
		return func(target string, request *tikvrpc.Request) (*tikvrpc.Response, error) {
			response, err := next(target, request)
			if request.Type == tikvrpc.CmdPrewrite {
				clock.Sleep(ctx, d)
			}
			return response, err
		}
	})
}
