package editions

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// history is a store that is being written, and a log of all that has happened.
type history struct {
	ctx    context.Context
	random *rand.Rand
	log    []string

	clock *catalogtest.Store
	began uint64
	store store
}

func newHistory(ctx context.Context, seed uint64) *history {
	h := &history{ctx: ctx, random: rand.New(rand.NewPCG(seed, 0)), clock: catalogtest.NewStore()}
	h.began = h.tick()
	for k := range key(keyCount) {
		h.write(k, false)
	}
	h.log = nil
	return h
}

// inBubble spares a history every wait for a timer, and lets none of its calls time out on a busy machine.
func inBubble(t *testing.T, test func(*testing.T)) {
	blankVolume()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for etcd's last timers
		test(t)
	})
}

// failure is the panic that ends a history.
type failure string

func (h *history) fail(format string, args ...any) { panic(failure(fmt.Sprintf(format, args...))) }

func (h *history) check(err error) {
	if err != nil {
		h.fail("%v", err)
	}
}

// play returns the failure that run meets, if any.
func play(run func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case failure:
			err = errors.New(string(cause))
		default:
			panic(cause)
		}
	}()
	run()
	return nil
}

func (h *history) report(t *testing.T, err error) {
	if err == nil {
		return
	}
	if testing.Verbose() {
		t.Log(strings.Join(h.log, "\n"))
	}
	t.Fatal(err)
}

func (h *history) tick() uint64 { return h.clock.Advance(time.Millisecond) }

func (h *history) write(k key, bulk bool) {
	one := write{ts: h.tick(), key: k, value: len(h.store) + 1, bulk: bulk}
	if h.oneIn(3) {
		one.value = 0
	}
	h.store = append(h.store, one)
	h.logf("%s = %d at %s; bulk: %t", k, one.value, h.time(one.ts), bulk)
}

func (h *history) oneIn(n int) bool { return h.random.IntN(n) == 0 }

func pick[T any](h *history, from []T) T { return from[h.random.IntN(len(from))] }

func (h *history) someKeys() keys.Set {
	start := key(h.random.IntN(keyCount))
	return keys.Set{{Start: start.String(), End: (start + 1 + key(h.random.IntN(keyCount/2))).String()}}
}

// stride returns how far a stream gets in one step: to one of the next few writes, or unless it is slow, to the present.
func (h *history) stride(s *stream, slow bool) uint64 {
	next := slices.IndexFunc(h.store, func(one write) bool { return one.ts > s.at.TS })
	if later := next + h.random.IntN(3); next >= 0 && later < len(h.store) && (slow || h.oneIn(2)) {
		return h.store[later].ts
	}
	return h.tick()
}

func (h *history) time(ts uint64) time.Duration { return tso.Sub(ts, h.began) }

func (h *history) logf(format string, args ...any) {
	h.log = append(h.log, fmt.Sprintf(format, args...))
}

func everyKey(key) bool { return true }

func (h *history) compare(what string, got rows, promised *promises, watermark uint64, among func(key) bool) {
	for k := range key(keyCount) {
		want, isPromised := promised.expect(h.store, k, watermark)
		switch {
		case !isPromised || !among(k) || got[k] == want:
		case promised[k] == absent:
			h.fail("%s keeps %s, which it no longer follows", what, k)
		case got[k] == 0:
			h.fail("%s lacks %s", what, k)
		case h.store.latest(k, watermark).bulk:
			h.fail("%s has %s from before its rescan", what, k)
		default:
			h.fail("%s has a stale %s: %d and not %d", what, k, got[k], want)
		}
	}
}

func must[T any](value T, err error) T { return catalogtest.Must(value, err) }
