package client

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/peers"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

const (
	// A lease is asked for as long as renewalsPerLease intervals.
	minRenewInterval, maxRenewInterval, renewalsPerLease = 80 * time.Millisecond, time.Second, 5
	// A lease is about one part in agePerLease of the time that the client has run.
	agePerLease = 5
	// renewPatience is how long a puller has to answer. It leaves time to turn to another before the leases lapse.
	minRenewPatience, renewPatience, maxTakePatience = 600 * time.Millisecond, 2 * time.Second, 8 * time.Second
	// farewellPatience is how long a release waits for a puller to hear of it. If none does, the successor waits for the lease to lapse.
	farewellPatience = 500 * time.Millisecond
)

var errNoLease = status.Error(codes.Unavailable, "the puller grants no leases")

// origin is the start of the clock on which leases lapse. Times since it are monotonic, and fit an atomic integer.
var origin = time.Now()

// lease is a stream's right to hand out rows. A successor gets none while it lasts.
type lease struct {
	id     uint64
	reader *pullerv1.Reader
	// lapses counts from origin. It is 0 while no puller vouches for the lease.
	lapses  atomic.Int64
	granted wait.Signal
	// end stops the stream.
	end context.CancelCauseFunc
	// waiting says that its turn has not come, and sentWaiting that the puller was last told so. The holder's mutex guards both.
	waiting, sentWaiting bool
}

// valid reads the clock, so it is right even as a frozen process wakes.
func (l *lease) valid() bool { return int64(time.Since(origin)) < l.lapses.Load() }

// leaseHolder renews the leases of all of a client's streams, with one message at a time.
type leaseHolder struct {
	pullers *anyPuller
	// pool is its own, so that a renewal never queues behind rows.
	pool    *peers.Pool
	changed wait.Signal
	stop    context.CancelFunc
	done    chan struct{}
	// taking is for a call's first request, which has every lease.
	taking wait.Patience
	// calling is the address that the current call goes to, or nil.
	calling atomic.Pointer[string]
	// relays says that rows go on to other programs, whose buffers outlast a crash of this one.
	relays atomic.Bool
	// firstHeld is when it first had a lease. run owns it.
	firstHeld time.Time

	mu     sync.Mutex
	lastID uint64
	leases map[uint64]*lease
	// unsent is the leases that were taken or released since the last request.
	unsent []uint64
	// handed is what the released among them have to tell their successors.
	handed map[uint64]*pullerv1.Handed
	// told is closed once a puller has answered the next request, or the call has ended. It is nil between calls.
	told chan struct{}
}

func newLeaseHolder(pullers *anyPuller, pool *peers.Pool) *leaseHolder {
	ctx, stop := context.WithCancel(context.Background())
	h := &leaseHolder{pullers: pullers, pool: pool, changed: wait.NewSignal(), stop: stop, done: make(chan struct{}), leases: map[uint64]*lease{}, handed: map[uint64]*pullerv1.Handed{}}
	h.taking.Least, h.taking.Most = renewPatience, maxTakePatience
	go h.run(ctx)
	return h
}

func (h *leaseHolder) close() {
	h.stop()
	<-h.done
	h.pool.Close()
}

func (h *leaseHolder) take(reader *pullerv1.Reader, waiting bool, end context.CancelCauseFunc) *lease {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lastID++
	l := &lease{id: h.lastID, reader: reader, granted: wait.NewSignal(), end: end, waiting: waiting}
	h.leases[l.id], h.unsent = l, append(h.unsent, l.id)
	h.changed.Raise()
	return l
}

// startTurn asks for the time that l was not given while it waited.
func (h *leaseHolder) startTurn(l *lease) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if l.waiting && h.leases[l.id] != nil {
		l.waiting, h.unsent = false, append(h.unsent, l.id)
		h.changed.Raise()
	}
}

// release waits for a puller to hear of it, since the program may exit next.
func (h *leaseHolder) release(l *lease, handed *pullerv1.Handed) {
	h.mu.Lock()
	var told chan struct{}
	if h.leases[l.id] != nil {
		l.lapses.Store(0)
		delete(h.leases, l.id)
		h.unsent, told = append(h.unsent, l.id), h.told
		if handed != nil && told != nil {
			h.handed[l.id] = handed
		}
		h.changed.Raise()
	}
	h.mu.Unlock()
	if told != nil {
		select {
		case <-told:
		case <-time.After(farewellPatience):
		}
	}
}

func (h *leaseHolder) run(ctx context.Context) {
	defer close(h.done)
	for h.awaitLeases(ctx) {
		h.pullers.skipSilent(ctx)
		address, _ := h.pullers.pick()
		began := time.Now()
		if h.firstHeld.IsZero() {
			h.firstHeld = began
		}
		h.calling.Store(&address)
		err := h.holdAt(ctx, address)
		h.calling.Store(nil)
		if err == nil {
			continue
		}
		if code := status.Code(err); code == codes.Unauthenticated || code == codes.PermissionDenied {
			h.refuse(err)
		}
		h.pullers.failed(address)
		wait.Sleep(ctx, retryDelay-time.Since(began))
	}
}

// grantor returns the puller that has the leases, or is next to be asked. Other calls may have moved on from it to one that is down.
func (h *leaseHolder) grantor() string {
	if address := h.calling.Load(); address != nil {
		return *address
	}
	address, _ := h.pullers.pick()
	return address
}

// refuse ends the leases that the token no longer allows. They are left out of the next call, or it would be refused too.
func (h *leaseHolder) refuse(err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for id, l := range h.leases {
		if !position.Spares(err, l.reader.Name) {
			l.end(err)
			delete(h.leases, id)
		}
	}
}

// awaitLeases waits until there are some, and marks them all as unsent. It reports false if ctx ends.
func (h *leaseHolder) awaitLeases(ctx context.Context) bool {
	for ctx.Err() == nil {
		h.mu.Lock()
		h.unsent = slices.Collect(maps.Keys(h.leases))
		some := len(h.unsent) > 0
		h.mu.Unlock()
		if some {
			return true
		}
		h.changed.Wait(ctx)
	}
	return false
}

func (h *leaseHolder) each(do func(*lease)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, l := range h.leases {
		do(l)
	}
}

// renewInterval is short while the client is young. A successor waits out the lease of one that has
// crashed, so with long leases a program that keeps crashing would spend all its lives waiting.
func (h *leaseHolder) renewInterval(roundTrip time.Duration) time.Duration {
	if h.relays.Load() {
		return maxRenewInterval
	}
	return min(max(time.Since(h.firstHeld)/agePerLease/renewalsPerLease, 2*roundTrip, minRenewInterval), maxRenewInterval)
}

// holdAt keeps the leases at one puller, until it fails or there are none.
func (h *leaseHolder) holdAt(ctx context.Context, address string) error {
	// The leases outlast a broken call, here as at the puller, so rows go on while another is found.
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	defer h.endCall()
	began := time.Now()
	tookLeases := sync.OnceFunc(func() { h.taking.Took(time.Since(began)) })
	defer tookLeases()
	silence := time.AfterFunc(h.taking.Limit(), hangUp)
	defer silence.Stop()
	stream, err := pullerv1.NewLeasesClient(h.pool.Conn(address)).Hold(ctx)
	if err != nil {
		return err
	}
	answers := make(chan *pullerv1.HoldResponse, 1)
	var broken error
	go func() {
		// It reads between requests too, to learn at once of a broken connection.
		defer close(answers)
		for {
			var answer *pullerv1.HoldResponse
			answer, broken = stream.Recv()
			if broken != nil {
				return
			}
			answers <- answer
		}
	}()

	var roundTrip, renewAt time.Duration
	unknown := unknownLeases{}
	for renew := true; ; {
		request, due, answered := h.nextRequest(renew)
		if request == nil {
			return nil
		}
		sent, interval := time.Since(origin), h.renewInterval(roundTrip)
		request.WantedMs = uint32((renewalsPerLease * interval).Milliseconds())
		if renew || sent+interval < renewAt {
			renewAt = sent + interval
		}
		if len(request.Take) == 0 { // A young client's leases are too short for renewPatience.
			silence.Reset(min(max(2*interval, minRenewPatience), renewPatience))
		}
		_ = stream.Send(request) // Recv gives the reason.
		answer, open := <-answers
		roundTrip = time.Since(origin) - sent
		answered()
		tookLeases()
		if !open {
			return broken
		}
		if answer.ValidMs == 0 {
			// A puller that is stopping waits for its leases, so they are given up.
			h.each(func(l *lease) { l.lapses.Store(0) })
			_ = stream.CloseSend()
			<-answers
		}
		if !silence.Stop() || answer.ValidMs == 0 {
			return errNoLease
		}
		h.grant(due, sent+time.Duration(answer.ValidMs)*time.Millisecond, answer)
		if unknown.note(answer.Unknown, renew, sent) > renewPatience {
			return errNoLease
		}
		if len(unknown) > 0 {
			renewAt = min(renewAt, time.Since(origin)+minRenewInterval)
		}
		select {
		case <-time.After(renewAt - time.Since(origin)):
			renew = true
		case <-h.changed:
			renew = time.Since(origin) >= renewAt
		case <-answers:
			return broken
		}
		silence.Reset(renewPatience)
	}
}

// unknownLeases is since when each has waited for a puller to hear from etcd.
type unknownLeases map[uint64]time.Duration

// note takes in an answer, and returns the longest that any in it has lasted.
func (u unknownLeases) note(ids []uint64, isAboutAll bool, now time.Duration) (longest time.Duration) {
	earlier := maps.Clone(u)
	if isAboutAll {
		clear(u)
	}
	for _, id := range ids {
		u[id] = cmp.Or(earlier[id], now)
		longest = max(longest, now-u[id])
	}
	return longest
}

func (h *leaseHolder) endCall() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.told != nil {
		close(h.told)
	}
	h.told = nil
	clear(h.handed)
}

// nextRequest also returns the leases that its answer is about, and what to call when that has come. It returns nil if there are no leases.
func (h *leaseHolder) nextRequest(renew bool) (_ *pullerv1.HoldRequest, due map[uint64]*lease, answered func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.leases)+len(h.unsent) == 0 {
		return nil, nil, nil
	}
	request, due := &pullerv1.HoldRequest{Take: map[uint64]*pullerv1.Reader{}, Renew: renew, Handed: h.handed}, map[uint64]*lease{}
	for _, id := range h.unsent {
		if l := h.leases[id]; l != nil {
			request.Take[id], due[id], l.sentWaiting = l.reader, l, l.waiting
			if l.waiting {
				request.Waiting = append(request.Waiting, id)
			}
		} else {
			request.Release = append(request.Release, id)
		}
	}
	told := h.told
	h.unsent, h.handed, h.told = nil, map[uint64]*pullerv1.Handed{}, make(chan struct{})
	if renew {
		due = maps.Clone(h.leases)
	}
	return request, due, func() {
		if told != nil {
			close(told)
		}
	}
}

func (h *leaseHolder) grant(due map[uint64]*lease, lapses time.Duration, answer *pullerv1.HoldResponse) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, id := range answer.Displaced {
		if l := due[id]; l != nil {
			l.lapses.Store(0)
			l.end(position.Ended(l.reader, answer.Endings[id]))
			delete(due, id)
		}
	}
	for _, id := range answer.Unknown {
		delete(due, id)
	}
	for id, l := range due {
		if h.leases[id] != nil && !l.sentWaiting {
			l.lapses.Store(int64(lapses))
			l.granted.Raise()
		}
	}
}

// awaitTurn returns once no earlier consumer can be handling the plan's rows. A puller says when that is.
// If none answers, it waits until any earlier lease must have lapsed. It returns how far the last one said that it came.
func (c *Client) awaitTurn(ctx context.Context, plan *pullerv1.Plan) *pullerv1.Handed {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(plan.TurnWaitMs)*time.Millisecond)
	defer cancel()
	for ctx.Err() == nil {
		// The renewals move on from a puller that is down or frozen, and this follows them.
		address := c.leases.grantor()
		try, cancel := context.WithTimeout(ctx, renewPatience)
		turn, err := pullerv1.NewLeasesClient(c.conn.pool.Conn(address)).AwaitTurn(try, plan.Reader)
		cancel()
		if err == nil {
			return turn.Handed
		}
		wait.Sleep(ctx, retryDelay)
	}
	return nil
}
