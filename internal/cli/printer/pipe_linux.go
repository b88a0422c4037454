package printer

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

var drainPolls = wait.Backoff{First: 200 * time.Microsecond, Max: 50 * time.Millisecond}

// awaitDrained returns once the pipe's reader has taken every byte, or with EPIPE if it has gone before that.
func (p pipe) awaitDrained(ctx context.Context) error {
	fd, query := int(p.Fd()), uint(unix.TIOCINQ)
	if p.socket {
		query = unix.SIOCOUTQ
	}
	for polls := 1; ; polls++ {
		state := []unix.PollFd{{Fd: int32(fd)}}
		unread, err := unix.IoctlGetUint32(fd, query)
		_, _ = unix.Poll(state, 0) // The next round asks again.
		gone := state[0].Revents&unix.POLLERR != 0
		if gone && err == nil {
			unread, err = unix.IoctlGetUint32(fd, query)
		}
		switch {
		case gone && (unread > 0 || p.socket): // A socket drops what was unread, and has an error only if there was some.
			return unix.EPIPE
		case err != nil || unread == 0:
			return err
		case !drainPolls.Sleep(ctx, polls):
			return ctx.Err()
		}
	}
}
