package leg

import (
	"context"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

const (
	// windowDelay is how long a change may have to wait behind a rolling snapshot's pages.
	windowDelay = 200 * time.Millisecond
	// A window begins at firstWindowBytes, and stays between the other two.
	minWindowBytes, firstWindowBytes, maxWindowBytes = 2 << 10, 8 << 10, 64 << 20
)

// window bounds the pages of a rolling snapshot that are on their way to a reader. The buffers between them hold
// megabytes, which a slow consumer takes minutes to get through, and the leg's changes would queue behind all of that.
type window struct {
	taken wait.Signal

	mu          sync.Mutex
	limit, used int
	// sent is the messages that the reader has yet to take, oldest first. quickest is the least time that one has taken.
	sent     []sentPages
	quickest time.Duration
}

type sentPages struct {
	bytes int
	at    time.Time
}

func newWindow() *window {
	return &window{taken: wait.NewSignal(), limit: firstWindowBytes, quickest: time.Hour}
}

// messageBytes is small enough that the next message can be on its way while one is being taken.
func (w *window) messageBytes() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.limit / 2
}

func (w *window) hasRoom() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.used < w.limit
}

// add counts a message that is being sent.
func (w *window) add(bytes int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.used, w.sent = w.used+bytes, append(w.sent, sentPages{bytes, time.Now()})
}

// take notes that the reader has taken the oldest message. The window doubles in a round trip while they are taken promptly, and else halves.
func (w *window) take() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.sent) == 0 {
		return
	}
	oldest, took := w.sent[0], time.Since(w.sent[0].at)
	w.quickest = min(w.quickest, took)
	if took > w.quickest+windowDelay {
		w.limit = max(w.limit-oldest.bytes/2, minWindowBytes)
	} else if 2*w.used >= w.limit { // one that is not filled proves nothing
		w.limit = min(w.limit+oldest.bytes, maxWindowBytes)
	}
	w.used, w.sent = w.used-oldest.bytes, w.sent[1:]
	w.taken.Raise()
}

// awaitWindow returns once a message of the snapshot may be sent.
func (l *leg) awaitWindow(ctx context.Context) error {
	if l.window == nil || l.window.hasRoom() {
		return nil
	}
	defer l.status.awaitConsumer()()
	for !l.window.hasRoom() {
		if _, _, err := await(ctx, l, l.window.taken); err != nil {
			return err
		}
	}
	return nil
}
