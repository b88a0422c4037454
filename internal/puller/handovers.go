package puller

import (
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// A stream that is farBehind has much to lose by a move: the log that it reads, or a read of the store that is under way.
const farBehind = 10 * time.Second

// handovers remembers until when a puller owned keys. Their new owner's log may begin no earlier, so this one
// serves the readers that are far behind, however late it is itself. The zero value is ready.
type handovers struct {
	mu    sync.Mutex
	owned keys.Set
	until keys.Timeline
}

// note takes the keys that the puller owns now. Its log has nothing at or below floor.
func (h *handovers) note(owned keys.Set, now, floor uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.until.Forget(floor)
	for _, given := range h.owned.Subtract(owned) {
		h.until.Raise(given, now)
	}
	h.owned = owned
}

// owes reports whether a reader at progress is far behind, and needs changes from the time when the puller owned key.
func (h *handovers) owes(key string, progress, now uint64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return tso.Sub(now, progress) > farBehind && progress < h.until.At([]byte(key))
}
