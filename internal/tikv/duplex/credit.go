package duplex

import "cmp"

const (
	// windowBytes bounds what a stream has on the wire and unread.
	windowBytes = 1 << 20
	// A stream that gathers denseBytes in a rest has large packets anyway. A server may also queue
	// little more than that for its socket, so a larger backlog cannot be told from an endless one.
	denseBytes = 48 << 10
	smallBytes = denseBytes / 8
)

// credit decides how much a server may send. It is a pure state machine.
//
// A wide stream has a sliding window. A narrow one has only what it is granted after each rest. Credit that
// is left over lets messages trickle in one by one, so that is a little more than the last rest's backlog.
// If it proves too little, the stream is wide again until it trickles. HTTP/2 lets a window
// shrink only by a change of its initial size, so that is what differs between the two.
type credit struct {
	narrow bool
	// left is the server's window once all that was sent either way has arrived. Narrowing can make it negative.
	left int
	// unanswered counts the settings that the server has yet to acknowledge.
	unanswered int
	cycle
}

// cycle is what has come since the last grant. A burst ends whenever the server has no more.
type cycle struct {
	// backlog is the first burst, or 0 until that is over.
	spent, backlog, burst int
	trickled              bool
}

// grant is what to tell the server, after a rest if that is set.
type grant struct {
	rest bool
	// resize says that the initial window has changed.
	resize bool
	bytes  int
}

func (c *credit) initialWindow() uint32 {
	if c.narrow {
		return 0
	}
	return windowBytes
}

func (c *credit) spend(bytes int) {
	c.left, c.spent, c.burst = c.left-bytes, c.spent+bytes, c.burst+bytes
}

// drained notes that all that has come is whole messages, and has been read.
func (c *credit) drained() {
	if c.burst > 0 && c.left > 0 {
		c.trickled = c.trickled || c.burst < smallBytes
		c.backlog, c.burst = cmp.Or(c.backlog, c.spent), 0
	}
}

// renew returns the zero grant unless there is something to say.
func (c *credit) renew(paced bool) (g grant) {
	sparse := paced && c.backlog > 0 && c.backlog < denseBytes
	switch {
	case !c.narrow && sparse && c.trickled:
		c.narrow, c.left, c.unanswered = true, c.left-windowBytes, c.unanswered+1
		return grant{resize: true}
	case !c.narrow && c.left < windowBytes/4*3:
		g.bytes, c.cycle = windowBytes-c.left, cycle{spent: c.burst, burst: c.burst}
	case !c.narrow || c.left > 0 || c.unanswered > 0:
	case sparse:
		g.rest, g.bytes, c.cycle = true, c.backlog+c.backlog/4-c.left+1, cycle{}
	default:
		c.narrow, c.left, c.unanswered = false, c.left+windowBytes, c.unanswered+1
		g.resize, g.bytes = true, windowBytes-c.left
	}
	c.left += g.bytes
	return g
}
