package shaper

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"runtime"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
)

const (
	mtu = 9000
	// burstBytes may pass at once, at any rate.
	burstBytes = 256 << 10
	// unlimitedMbitS is beyond what a process can send.
	unlimitedMbitS = 100_000
)

// Link joins a network namespace to the hub.
type Link struct {
	// Host is the address of the far end.
	Host      string
	namespace netns.NsHandle
	// near is the hub's end, whose queue holds what flows in. That of far holds what flows out.
	near, far end
	shape     Shape
	// delay is nil unless the link adds to the round trip, limits each flow or loses packets.
	delay *delayLine
}

type end struct {
	kernel *netlink.Handle
	device netlink.Link
}

// Shape is how a link begins.
type Shape struct {
	// Queue is the longest wait, beyond a burst, before packets are dropped.
	Queue time.Duration
	// RoundTrip is added to every round trip across the link.
	RoundTrip time.Duration
	// FlowMbitS, unless 0, limits each connection in each direction.
	FlowMbitS float64
	// Weakens says that LimitFlows or Lose will be called. Seed picks the packets that are lost.
	Weakens bool
	Seed    uint64
}

// Connect returns a link with no limit on its total rate. It must be closed.
func (h *Hub) Connect(shape Shape) (*Link, error) {
	number := h.links.Add(1)
	l := &Link{Host: net.IPv4(10, 214+byte(number>>16), byte(number>>8), byte(number)).String(), namespace: netns.None(), shape: shape}
	if err := l.build(fmt.Sprint("near", number), fmt.Sprint("far", number)); err != nil {
		l.Close()
		return nil, fmt.Errorf("making a link: %w", err)
	}
	return l, nil
}

func (l *Link) build(near, far string) (err error) {
	if l.namespace, err = newNamespace(); err != nil {
		return err
	}
	if l.near.kernel, err = netlink.NewHandle(); err != nil {
		return err
	}
	if l.far.kernel, err = netlink.NewHandleAt(l.namespace); err != nil {
		return err
	}
	if l.shape.RoundTrip > 0 || l.shape.FlowMbitS > 0 || l.shape.Weakens {
		l.delay, err = newDelayLine(near, far, l.shape)
	} else {
		err = netlink.LinkAdd(&netlink.Veth{LinkAttrs: named(near), PeerName: far})
	}
	if err != nil {
		return err
	}
	moving, err := netlink.LinkByName(far)
	if err != nil {
		return err
	}
	hub, host := net.ParseIP(HubHost), net.ParseIP(l.Host)
	if err := errors.Join(netlink.LinkSetNsFd(moving, int(l.namespace)), l.near.raise(near, hub, host), l.far.raise(far, host, hub)); err != nil {
		return err
	}
	return errors.Join(
		l.far.kernel.LinkSetUp(&netlink.Device{LinkAttrs: named("lo")}),
		l.far.kernel.RouteAdd(&netlink.Route{LinkIndex: l.far.device.Attrs().Index, Gw: hub}),
		l.Limit(0),
	)
}

func named(name string) netlink.LinkAttrs {
	attrs := netlink.NewLinkAttrs()
	attrs.Name = name
	return attrs
}

func newNamespace() (namespace netns.NsHandle, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // for good, since the thread moves into the namespace
		if namespace, err = netns.New(); err == nil {
			err = answerARP()
		}
	}()
	<-done
	return namespace, err
}

func (e *end) raise(name string, own, peer net.IP) (err error) {
	if e.device, err = e.kernel.LinkByName(name); err != nil {
		return err
	}
	return errors.Join(
		e.kernel.LinkSetMTU(e.device, mtu),
		e.kernel.AddrAdd(e.device, &netlink.Addr{IPNet: netlink.NewIPNet(own), Peer: netlink.NewIPNet(peer)}),
		e.kernel.LinkSetUp(e.device),
	)
}

// Enter moves the calling thread behind the link, with the processes that it starts.
func (l *Link) Enter() error { return netns.Set(l.namespace) }

// Limit sets the rate in each direction. Zero means none.
func (l *Link) Limit(mbitS float64) error {
	bytesPerS := cmp.Or(mbitS, unlimitedMbitS) * 1e6 / 8
	limit := func(e end) error {
		return e.kernel.QdiscReplace(&netlink.Tbf{
			QdiscAttrs: netlink.QdiscAttrs{LinkIndex: e.device.Attrs().Index, Handle: netlink.MakeHandle(1, 0), Parent: netlink.HANDLE_ROOT},
			Rate:       uint64(bytesPerS),
			Buffer:     netlink.Xmittime(uint64(bytesPerS), burstBytes),
			Limit:      uint32(min(bytesPerS*l.shape.Queue.Seconds()+burstBytes, math.MaxInt32)),
		})
	}
	return errors.Join(limit(l.near), limit(l.far))
}

// LimitFlows sets the rate of each connection, and returns the one before. Zero means none.
func (l *Link) LimitFlows(mbitS float64) float64 { return *l.delay.flowMbitS.Swap(&mbitS) }

// Lose sets the share of packets that are lost in each direction, and returns the one before.
func (l *Link) Lose(share float64) float64 { return *l.delay.loss.Swap(&share) }

// Lost counts the packets that Lose has cost.
func (l *Link) Lost() int64 {
	if l.delay == nil {
		return 0
	}
	return l.delay.lost.Load()
}

// Flow is the kernel's account of one direction.
type Flow struct {
	// Bytes and Drops are totals. Bytes includes headers, and Drops counts packets.
	Bytes, Drops, QueuedBytes int64
}

// Flows measures what goes in to the far end, and out from it.
func (l *Link) Flows() (in, out Flow, err error) {
	in, inErr := l.near.flow()
	out, outErr := l.far.flow()
	return in, out, errors.Join(inErr, outErr)
}

// TakeFullFlows returns the routes on which a connection has been at its limit since the last call.
func (l *Link) TakeFullFlows() []Route {
	if l.delay == nil {
		return nil
	}
	return l.delay.full.take()
}

func (e end) flow() (Flow, error) {
	qdiscs, err := e.kernel.QdiscList(e.device)
	for _, qdisc := range qdiscs {
		if s := qdisc.Attrs().Statistics; s != nil && qdisc.Type() == "tbf" {
			return Flow{Bytes: int64(s.Basic.Bytes), Drops: int64(s.Queue.Drops), QueuedBytes: int64(s.Queue.Backlog)}, nil
		}
	}
	return Flow{}, cmp.Or(err, errors.New("the link has no queue"))
}

// Close removes the link.
func (l *Link) Close() {
	if l.delay != nil {
		l.delay.close()
	} else if l.near.device != nil {
		_ = l.near.kernel.LinkDel(l.near.device) // otherwise it goes with the hub
	}
	for _, e := range []end{l.near, l.far} {
		if e.kernel != nil {
			e.kernel.Close()
		}
	}
	_ = l.namespace.Close()
}
