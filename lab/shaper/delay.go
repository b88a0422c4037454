package shaper

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
)

// packetsInFlight is enough for 10 Gbit/s with 100 ms of delay.
const packetsInFlight = 1 << 14

var errNoTUN = errors.New("an added round trip needs /dev/net/tun")

// delayLine carries packets between two TUN devices, late. It needs no netem, which many kernels lack.
type delayLine struct {
	devices  []*os.File
	carrying sync.WaitGroup
}

type packet struct {
	data []byte
	due  time.Time
}

func newDelayLine(near, far string, delay time.Duration) (*delayLine, error) {
	d := &delayLine{}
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
	d.carry(d.devices[0], d.devices[1], delay)
	d.carry(d.devices[1], d.devices[0], delay)
	return d, nil
}

func (d *delayLine) carry(from, to *os.File, delay time.Duration) {
	inFlight := make(chan packet, packetsInFlight)
	d.carrying.Go(func() {
		defer close(inFlight)
		for buffer := make([]byte, mtu); ; {
			size, err := from.Read(buffer)
			if err != nil {
				return
			}
			inFlight <- packet{bytes.Clone(buffer[:size]), time.Now().Add(delay)}
		}
	})
	d.carrying.Go(func() {
		for p := range inFlight {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.data) // a device that is down loses the packet, as a wire would
		}
	})
}

func (d *delayLine) close() {
	for _, device := range d.devices {
		_ = device.Close()
	}
	d.carrying.Wait()
}
