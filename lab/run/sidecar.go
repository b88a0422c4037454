package run

import (
	"fmt"
	"os/exec"
	"strings"
)

// sidecar is a `fairfeed gateway` beside one consumer. It outlives that consumer's kills.
type sidecar struct {
	*service
	address string
}

// planSidecar prepares the sidecar of a consumer that reads through one.
func (r *consumerRole) planSidecar(c *reader) {
	if !c.trace.Sidecar {
		return
	}
	address, err := r.ports.free(loopback)
	if err != nil {
		r.abort(err)
	}
	name := fmt.Sprintf("gateway-%d-%d", c.trace.Serial, c.trace.Part)
	c.sidecar = &sidecar{address: address, service: r.newService(name, func() *exec.Cmd {
		args := []string{"gateway", "--server", strings.Join(r.pullersFor(c), ","), "--listen", address}
		if zone := r.zoneOf(c); zone != "" {
			args = append(args, "--zone", zone)
		}
		return withCores(r.labCores(4), r.PullerBin, args...)
	})}
	c.sidecar.confinements = r.homeOf(c).confinements
}

// receivedBytes is what crossed the network to a consumer, or to its sidecar.
func (c *reader) receivedBytes() int64 {
	if c.sidecar != nil && c.sidecar.running() {
		return c.sidecar.process().ReadBytes()
	}
	return c.consumer.ReceivedBytes()
}
