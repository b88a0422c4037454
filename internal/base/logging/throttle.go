package logging

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"time"
	"unicode"
)

const (
	// Each kind of message is written at most burst times in a window.
	burst  = 5
	window = time.Minute
	// Past maxKinds, new kinds share one allowance until old ones expire.
	maxKinds     = 256
	maxKindBytes = 80
)

// throttled drops repeats. The next line of the same kind says how many.
type throttled struct {
	slog.Handler
	repeats *repeats
}

func throttle(next slog.Handler) slog.Handler {
	return throttled{next, &repeats{kinds: map[string]*tally{}}}
}

func (h throttled) Handle(ctx context.Context, record slog.Record) error {
	dropped, ok := h.repeats.admit(kindOf(record.Message), record.Time)
	if !ok {
		return nil
	}
	if dropped > 0 {
		record = record.Clone()
		record.AddAttrs(slog.Int("repeats_dropped", dropped))
	}
	return h.Handler.Handle(ctx, record)
}

func (h throttled) WithAttrs(attrs []slog.Attr) slog.Handler {
	return throttled{h.Handler.WithAttrs(attrs), h.repeats}
}

func (h throttled) WithGroup(name string) slog.Handler {
	return throttled{h.Handler.WithGroup(name), h.repeats}
}

// kindOf ignores numbers, because libraries put ids and addresses in the message itself.
func kindOf(message string) string {
	kind := strings.Map(func(r rune) rune {
		if unicode.IsDigit(r) {
			return -1
		}
		return r
	}, message)
	return kind[:min(len(kind), maxKindBytes)]
}

type repeats struct {
	mu    sync.Mutex
	kinds map[string]*tally
	swept time.Time
}

type tally struct {
	since            time.Time
	written, dropped int
}

func (r *repeats) admit(kind string, now time.Time) (dropped int, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t := r.tallyLocked(kind, now)
	if now.Sub(t.since) >= window {
		t.since, t.written = now, 0
	}
	if t.written == burst {
		t.dropped++
		return 0, false
	}
	t.written++
	dropped, t.dropped = t.dropped, 0
	return dropped, true
}

func (r *repeats) tallyLocked(kind string, now time.Time) *tally {
	if len(r.kinds) >= maxKinds && now.Sub(r.swept) >= window {
		r.swept = now
		for k, t := range r.kinds {
			if now.Sub(t.since) >= 2*window {
				delete(r.kinds, k)
			}
		}
	}
	if r.kinds[kind] == nil && len(r.kinds) >= maxKinds {
		kind = ""
	}
	if r.kinds[kind] == nil {
		r.kinds[kind] = &tally{}
	}
	return r.kinds[kind]
}
