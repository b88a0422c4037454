package shaper

import (
	"errors"

	"github.com/vishvananda/netlink"
)

// Uplink is a device of this machine on which somebody else has put a token bucket.
type Uplink struct {
	// BytesPerS limits what goes out. The bucket for what comes in is out of sight, and is taken to be the same.
	BytesPerS float64
	index     int
}

// FindUplink returns nil if no device in the calling thread's namespace has a token bucket.
func FindUplink() (*Uplink, error) {
	qdiscs, err := netlink.QdiscList(nil)
	for _, qdisc := range qdiscs {
		if bucket, ok := qdisc.(*netlink.Tbf); ok {
			return &Uplink{BytesPerS: float64(bucket.Rate), index: bucket.LinkIndex}, nil
		}
	}
	return nil, err
}

// Flows measures what comes in to the machine, of which only the bytes are known, and what goes out.
func (u *Uplink) Flows() (in, out Flow, err error) {
	device, err := netlink.LinkByIndex(u.index)
	if err != nil {
		return in, out, err
	}
	if device.Attrs().Statistics == nil {
		return in, out, errors.New("the device keeps no statistics")
	}
	out, err = end{new(netlink.Handle), device}.flow()
	return Flow{Bytes: int64(device.Attrs().Statistics.RxBytes)}, out, err
}
