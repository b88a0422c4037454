package client

import "time"

const AcksAtOnce = acksAtOnce

// WaitLongForAcks gives c the patience that a long outage would.
func (c *Client) WaitLongForAcks() { c.acks.patience.Took(maxPatience) }

// KnownPullers counts them.
func (c *Client) KnownPullers() int {
	_, known := c.conn.pick()
	return known
}

func (c *Client) SetGatewaySilence(limit time.Duration) { c.gatewaySilence = limit }
