package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/store/internal/link"
	"github.com/fairfeed/fairfeed/lab/store/internal/rpc"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// clock follows placement's, whatever this machine's own says. It is never
// ahead by more than the drift within one beat.
type clock struct {
	started time.Time
	offset  uint64
}

func (c *clock) local() uint64 { return workload.Ticks(time.Since(c.started)) }

func (c *clock) now() uint64 { return c.local() + c.offset }

// adjust takes in a timestamp that was asked for at a local time.
func (c *clock) adjust(ts, asked uint64) { c.offset = min(max(c.offset, ts-c.local()), ts-asked) }

// uplink is one link to placement.
type uplink struct {
	*node
	conn     *link.Conn[link.Request, link.Update]
	commands chan *link.Command
	answered chan struct{}

	// The node's lock guards these, which describe the outstanding beat.
	asked              uint64
	reports, publishes bool
}

const (
	redialGap          = 50 * time.Millisecond
	maxPendingCommands = 2048
)

var errOtherStore = errors.New("placement now serves another store")

func (n *node) stayLinked(ctx context.Context, conn *grpc.ClientConn, hello *link.Hello) error {
	for {
		err := n.link(ctx, conn, hello)
		if errors.Is(err, errOtherStore) || status.Code(err) == codes.InvalidArgument {
			return fmt.Errorf("node %d: %w", n.number, err)
		}
		if !sleep(ctx, redialGap) {
			return ctx.Err()
		}
	}
}

func (n *node) link(ctx context.Context, conn *grpc.ClientConn, hello *link.Hello) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	stream, err := conn.NewStream(ctx, &link.Stream, "/"+rpc.Service+"/"+link.Stream.StreamName)
	if err != nil {
		return err
	}
	u := &uplink{
		node: n, conn: link.NewConn[link.Request, link.Update](stream),
		commands: make(chan *link.Command, maxPendingCommands), answered: make(chan struct{}, 1), asked: n.clock.local(),
	}
	if err := u.conn.Send(&link.Request{Hello: hello}); err != nil {
		return err
	}
	group.Go(u.receive)
	group.Go(func() error { return u.send(ctx) })
	err = group.Wait()

	n.mu.Lock()
	defer n.unlock()
	n.commands = nil
	for id, answer := range n.awaiting {
		close(answer)
		delete(n.awaiting, id)
	}
	return err
}

// send forwards commands and beats. Beats keep to a grid with this node's own
// phase, and every so many of them publishes resolved timestamps.
func (u *uplink) send(ctx context.Context) error {
	interval := max((u.config.ResolvedInterval + u.config.RoundTime).Duration(), time.Millisecond)
	// Beats may be a little further apart, so that a round's own time does not add one.
	beatsPerRound := int64((interval*9/10 + link.MaxBeatGap - 1) / link.MaxBeatGap)
	gap := interval / time.Duration(beatsPerRound)
	epoch := time.Unix(0, 0).Add(interval * time.Duration(u.number) / time.Duration(u.config.Nodes))
	timer := time.NewTimer(0)
	defer timer.Stop()
	// Both are nil while a beat, or the hello, is unanswered.
	var due <-chan time.Time
	var early <-chan struct{}
	round := int64(-1)
	for {
		var request link.Request
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-u.answered:
			due, early = timer.C, u.wantTick
			continue
		case request.Command = <-u.commands:
		case <-early:
			request.Beat, due, early = u.beat(false, false), nil, nil
		case <-due:
			beats := int64((time.Since(epoch) + gap/100) / gap)
			timer.Reset(time.Until(epoch.Add(time.Duration(beats+1) * gap)))
			request.Beat, due, early = u.beat(true, beats/beatsPerRound != round), nil, nil
			round = beats / beatsPerRound
		}
		if err := u.conn.Send(&request); err != nil {
			return err
		}
	}
}

func (u *uplink) beat(reports, publishes bool) *link.Beat {
	u.mu.Lock()
	defer u.unlock()
	u.asked, u.reports, u.publishes = u.clock.local(), reports, publishes
	if !reports {
		return &link.Beat{}
	}
	u.sent.Lock()
	u.recorder.Usage.Add(u.sent.Usage)
	u.sent.Usage = control.Usage{}
	u.sent.Unlock()
	u.reportRetriesLocked()
	beat := u.recorder.beat()
	beat.Asked, u.askedFor = u.askedFor, nil
	return beat
}

func (u *uplink) receive() error {
	for {
		update, err := u.conn.Receive()
		if err != nil {
			return err
		}
		if err := u.apply(update); err != nil {
			return err
		}
	}
}

func (u *uplink) apply(update *link.Update) error {
	n := u.node
	n.mu.Lock()
	defer n.unlock()
	n.frozen = nil
	if update.Origin != 0 {
		if n.workload == nil {
			n.workload, n.frontier = workload.New(n.scenario, update.Origin), update.Tick.TS
			n.tape = newTape(n.frontier)
			n.clusterID.Store(link.ClusterID(update.Origin))
		} else if n.workload.Origin() != update.Origin {
			return errOtherStore
		}
		n.commands = u.commands
		n.reconcileLocked(update)
	}
	if update.Zero != 0 && n.workload.Zero() == 0 {
		n.workload.SetZero(update.Zero)
		n.replanLocked()
	}
	for _, drop := range update.Drops {
		n.dropLocked(drop)
	}
	n.grantLocked(update.Grants, update.Entries)
	for _, stretch := range update.Cleared {
		n.clearLocked(stretch)
	}
	n.writeLocked(update.Writes)
	for _, upset := range update.Upsets {
		n.upsetLocked(upset)
	}
	if update.Tick != nil {
		u.tickLocked(*update.Tick)
	}
	if a := update.Answer; a != nil && n.awaiting[a.ID] != nil {
		n.awaiting[a.ID] <- a
		delete(n.awaiting, a.ID)
	}
	return nil
}

func (u *uplink) tickLocked(tick link.Tick) {
	u.clock.adjust(tick.TS, u.asked)
	u.tick = tick
	u.advanceLocked()
	close(u.ticked)
	u.ticked = make(chan struct{})
	if u.reports {
		u.recorder.delivered()
	}
	u.runRoundLocked(tick, u.publishes)
	u.answered <- struct{}{}
}
