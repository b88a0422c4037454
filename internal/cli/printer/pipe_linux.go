package printer

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

var drainPolls = wait.Backoff{First: 200 * time.Microsecond, Max: 50 * time.Millisecond}

// awaitDrained returns once the pipe's reader has taken every byte, or with EPIPE if it has gone before that.
func awaitDrained(ctx context.Context, fd int) error {
	for polls := 1; ; polls++ {
		state := []unix.PollFd{{Fd: int32(fd)}}
		_, _ = unix.Poll(state, 0) // The next round asks again.
		unread, err := unix.IoctlGetUint32(fd, unix.TIOCINQ)
		switch {
		case err != nil || unread == 0:
			return err
		case state[0].Revents&unix.POLLERR != 0:
			return unix.EPIPE
		case !drainPolls.Sleep(ctx, polls):
			return ctx.Err()
		}
	}
}
