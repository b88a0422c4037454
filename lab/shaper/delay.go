package shaper

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"
	"github.com/vishvananda/netlink"
)

// packetsInFlight is enough for 10 Gbit/s with 100 ms of delay.
const packetsInFlight = 1 << 14

var errNoTUN = errors.New("an added round trip, a limit on each flow, or loss needs /dev/net/tun")

// delayLine carries packets between two TUN devices, late. It needs neither netem nor fq, which many kernels lack.
type delayLine struct {
	shape    Shape
	full     fullFlows
	devices  []*os.File
	carrying sync.WaitGroup

	flowMbitS, loss atomic.Pointer[float64]
	lost            atomic.Int64
}

type packet struct {
	data []byte
	due  time.Time
	// number keeps the order of packets that are due at the same time.
	number uint64
}

func (p packet) before(other packet) bool {
	return p.due.Before(other.due) || p.due.Equal(other.due) && p.number < other.number
}

func newDelayLine(near, far string, shape Shape) (*delayLine, error) {
	d := &delayLine{shape: shape}
	d.flowMbitS.Store(&shape.FlowMbitS)
	d.loss.Store(new(0.0))
	for _, name := range []string{near, far} {
		tun := &netlink.Tuntap{LinkAttrs: named(name), Mode: netlink.TUNTAP_MODE_TUN, Flags: netlink.TUNTAP_NO_PI, Queues: 1, NonPersist: true}
		err := netlink.LinkAdd(tun)
		d.devices = append(d.devices, tun.Fds...)
		if err == nil {
			err = netlink.LinkSetTxQLen(tun, packetsInFlight)
		}
		if err != nil {
			d.close()
			return nil, fmt.Errorf("%w: %w", errNoTUN, err)
		}
	}
	for i, from := range d.devices {
		inFlight := make(chan packet, packetsInFlight)
		d.carrying.Go(func() { d.receive(from, inFlight, rand.New(rand.NewPCG(shape.Seed, uint64(i)))) })
		d.carrying.Go(func() { deliver(inFlight, d.devices[1-i]) })
	}
	return d, nil
}

// receive decides when each packet is due, until the device is closed.
func (d *delayLine) receive(from *os.File, inFlight chan<- packet, luck *rand.Rand) {
	defer close(inFlight)
	shape, flows, buffer := d.shape, newFlowQueues(d.shape, &d.full), make([]byte, mtu)
	for number := uint64(0); ; number++ {
		size, err := from.Read(buffer)
		if err != nil {
			return
		}
		if mbitS := *d.flowMbitS.Load(); mbitS != shape.FlowMbitS {
			shape.FlowMbitS = mbitS
			flows = newFlowQueues(shape, &d.full)
		}
		if luck.Float64() < *d.loss.Load() {
			d.lost.Add(1)
		} else if leaves, fits := flows.admit(buffer[:size], time.Now()); fits {
			inFlight <- packet{bytes.Clone(buffer[:size]), leaves.Add(d.shape.RoundTrip / 2), number}
		}
	}
}

// deliver writes each packet when it is due, so that one flow's queue never holds up another's.
func deliver(inFlight <-chan packet, to *os.File) {
	held := btree.NewBTreeGOptions(packet.before, btree.Options{NoLocks: true})
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case p, open := <-inFlight:
			if !open {
				return
			}
			held.Set(p)
		case <-timer.C:
		}
		for p, ok := held.Min(); ok; p, ok = held.Min() {
			if wait := time.Until(p.due); wait > 0 {
				timer.Reset(wait)
				break
			}
			held.PopMin()
			_, _ = to.Write(p.data) // a device that is down loses the packet, as a wire would
		}
	}
}

func (d *delayLine) close() {
	for _, device := range d.devices {
		_ = device.Close()
	}
	d.carrying.Wait()
}
