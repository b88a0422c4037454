package listen

import (
	"bytes"
	"net"
)

// settingsAck is a whole HTTP/2 frame.
var settingsAck = []byte{0, 0, 0, 4, 1, 0, 0, 0, 0}

// lateAcks keeps acknowledgements of settings until there is something else to write. It has one writer at a time.
type lateAcks struct {
	net.Conn
	held []byte
}

func (c *lateAcks) Write(p []byte) (int, error) {
	rest := p
	for bytes.HasPrefix(rest, settingsAck) {
		rest = rest[len(settingsAck):]
	}
	if len(rest) == 0 {
		c.held = append(c.held, p...)
		return len(p), nil
	}
	if len(c.held) > 0 {
		if _, err := c.Conn.Write(c.held); err != nil {
			return 0, err
		}
		c.held = nil
	}
	return c.Conn.Write(p)
}

// DelaySettingsAcks makes the first ports' connections behave as those of gRPC's C core before 1.46. Call it before Serve.
func (e *Endpoints) DelaySettingsAcks() {
	for _, ports := range e.ports {
		ports[0].lateAcks = true
	}
}
