package lanes

import (
	"context"
	"sync"

	"github.com/fairfeed/fairfeed/internal/model/change"
)

// lane gathers rows while its earlier ones are sent. No timer is needed: rows leave as
// soon as the lane is free, so batches grow with the receiver's delay.
type lane struct {
	ctx      context.Context
	maxBytes int

	mu      sync.Mutex
	changed sync.Cond
	// waiting holds rows as change.Append writes them.
	waiting []byte
	rows    int
	// released says that the waiting rows may leave.
	released, sending bool
}

func newLane(ctx context.Context, maxBytes int) *lane {
	l := &lane{ctx: ctx, maxBytes: maxBytes}
	l.changed.L = &l.mu
	context.AfterFunc(ctx, l.release)
	return l
}

// add blocks while the lane has maxRows, or is full.
func (l *lane) add(c *change.Change, maxRows int) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.rows >= maxRows || len(l.waiting) >= l.maxBytes {
		l.releaseLocked()
		if err := l.waitLocked(); err != nil {
			return err
		}
	}
	l.waiting, l.rows = change.Append(l.waiting, c), l.rows+1
	return nil
}

// release lets the rows added so far leave.
func (l *lane) release() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.releaseLocked()
}

func (l *lane) releaseLocked() {
	l.released = l.rows > 0
	l.changed.Broadcast()
}

// drain returns once every released row has been accepted.
func (l *lane) drain() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.released || l.sending {
		if err := l.waitLocked(); err != nil {
			return err
		}
	}
	return nil
}

func (l *lane) waitLocked() error {
	if l.ctx.Err() == nil {
		l.changed.Wait()
	}
	return context.Cause(l.ctx)
}

// run sends rows until some fail, which leaves the lane sending so that no drain can succeed.
func (l *lane) run(send func(rows []byte) error) (err error) {
	for rows := []byte(nil); err == nil; {
		if rows, err = l.next(rows); err == nil {
			err = send(rows)
		}
	}
	return err
}

// next waits for released rows, and takes back the memory of those that were sent.
func (l *lane) next(sent []byte) ([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sending = false
	l.changed.Broadcast()
	for !l.released {
		if err := l.waitLocked(); err != nil {
			return nil, err
		}
	}
	if cap(sent) > 2*l.maxBytes { // A huge row has stretched it.
		sent = nil
	}
	rows := l.waiting
	l.waiting, l.rows, l.released, l.sending = sent[:0], 0, false, true
	l.changed.Broadcast()
	return rows, nil
}
