package simulation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/test/bufconn"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/deliver/leg"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// fed is the keys that the store's feed carries. The others are polled, which reads history all the time.
var fed = keys.Range{Start: "a", End: "g"}

// fleet is pullers that lend each other their logs, most of which are on disk.
type fleet struct {
	*world
	seed uint64
	// logBytes is each log's memory.
	logBytes int64

	mu      sync.Mutex
	members map[string]*member
}

type member struct {
	*puller
	conn           *grpc.ClientConn
	late, draining atomic.Bool
	// beforeSend is called before each message of an excerpt, and may end that.
	beforeSend atomic.Pointer[func(context.Context) error]
}

func (f *fleet) start(name string) *member {
	peers := func() []string {
		f.mu.Lock()
		defer f.mu.Unlock()
		return slices.DeleteFunc(slices.Sorted(maps.Keys(f.members)), func(other string) bool { return other == name })
	}
	dial := func(name string) grpc.ClientConnInterface { return f.member(name).conn }
	m := new(member)
	health := func() (late, slow bool) { return m.late.Load(), false }
	m.puller = startPullerAmong(f.t, f.seed, f.store, new(acknowledged), f.logBytes, leg.Config{Self: name, Peers: peers, Dial: dial, Health: health, Draining: m.draining.Load})
	listener := bufconn.Listen(64 << 10)
	server := grpc.NewServer(grpc.ForceServerCodecV2(framesCodec{encoding.GetCodecV2(protocodec.Name)}), grpc.WaitForHandlers(true),
		grpc.StreamInterceptor(func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			return handle(service, hookedStream{stream, m})
		}))
	pullerv1.RegisterPullerServer(server, m.legs)
	go func() { _ = server.Serve(listener) }()
	conn, err := grpc.NewClient("passthrough:///"+name, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
	if err != nil {
		f.t.Fatal(err)
	}
	stop := m.stop
	m.conn, m.stop = conn, func() { server.Stop(); _ = conn.Close(); stop() }
	f.mu.Lock()
	defer f.mu.Unlock()
	f.members[name] = m
	return m
}

func (f *fleet) member(name string) *member {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.members[name]
}

func (f *fleet) stopAll() {
	for _, m := range f.members {
		m.stop()
	}
}

func (f *fleet) end() {
	f.stopAll()
	f.stop()
	f.stopStore()
	time.Sleep(time.Minute) // for reads that were left to finish
}

// framesCodec sends a leg's frames as they are, like a puller's port.
type framesCodec struct{ encoding.CodecV2 }

func (c framesCodec) Marshal(v any) (mem.BufferSlice, error) {
	if frame, ok := v.(mem.Buffer); ok {
		return mem.BufferSlice{frame}, nil
	}
	return c.CodecV2.Marshal(v)
}

type hookedStream struct {
	grpc.ServerStream
	of *member
}

func (s hookedStream) SendMsg(message any) error {
	if hook := s.of.beforeSend.Load(); hook != nil {
		if err := (*hook)(s.Context()); err != nil {
			return err
		}
	}
	return s.ServerStream.SendMsg(message)
}

// inherit has m copy what the others have of span above ts, and returns the first failure.
func (m *member) inherit(span keys.Range, ts uint64) (err error) {
	copies, _ := m.legs.Inherit(m.life, keys.Timeline{{Range: span, TS: ts}})
	for _, copyLog := range copies {
		err = errors.Join(err, copyLog(m.life))
	}
	return err
}

// damage overwrites one byte in each of m's files that skip does not excuse.
func (m *member) damage(skip func() bool) {
	files, _ := filepath.Glob(filepath.Join(m.dir, "*.scratch"))
	for _, name := range files {
		if file, err := os.OpenFile(name, os.O_RDWR, 0); err == nil { // It may have been freed.
			if info, err := file.Stat(); err == nil && !skip() {
				_, _ = file.WriteAt([]byte{0xfe}, info.Size()/2)
			}
			_ = file.Close()
		}
	}
}

// readAt checks a reader of span at m, from ts up to the present, unless m stops meanwhile.
func (f *fleet) readAt(m *member, span keys.Range, ts uint64) {
	r := &reader{world: &world{store: f.store, puller: m.puller}, span: span, ts: ts, until: f.ago(0)}
	if err := r.run(m.life); err != nil && m.life.Err() == nil {
		f.t.Error(err)
	}
}

func (f *fleet) writeFor(d time.Duration) {
	for range d / (20 * time.Millisecond) {
		time.Sleep(20 * time.Millisecond)
		if key := f.anyKey(); fed.Contains(key) {
			f.store.do(func() { f.store.write(key, 0) })
		}
	}
}

// move has to follow the keys from the present, and then has from let them go.
func (f *fleet) move(from, to *member) {
	to.feed.Follow(keys.Set{fed}, f.ago(0))
	f.writeFor(3 * time.Second)
	from.feed.Retain(nil)
	f.writeFor(time.Second)
}

// The slice begins at "old", and has moved to "new" when a reader opens there, a minute behind.
func TestAReaderThatIsBehindAMoveReadsNoHistoryThatAPullerHas(t *testing.T) {
	inherit := func(f *fleet, name string, from uint64) {
		if err := f.member(name).inherit(fed, from); err != nil {
			f.t.Error(err)
		}
	}
	// afterSome has old misbehave once it has sent about half of its log.
	afterSome := func(misbehave func(context.Context) error) func(*fleet, uint64) {
		return func(f *fleet, _ uint64) {
			var sent atomic.Int32
			f.member("old").beforeSend.Store(new(func(ctx context.Context) error {
				if sent.Add(1) > 30 {
					return misbehave(ctx)
				}
				return nil
			}))
		}
	}
	const all, some = time.Minute, 5 * time.Second
	for name, c := range map[string]struct {
		then func(f *fleet, from uint64)
		// The store is asked for at least atLeast of history, and for less than under.
		atLeast, under time.Duration
	}{
		"the former owner stays": {func(*fleet, uint64) {}, 0, some},
		"it drains": {func(f *fleet, from uint64) {
			inherit(f, "new", from)
			f.member("old").stop()
		}, 0, some},
		"it is late, and drains once it has recovered": {func(f *fleet, from uint64) {
			old := f.member("old")
			old.late.Store(true)
			time.AfterFunc(20*time.Second, func() { old.late.Store(false) })
			if inherit(f, "new", from); old.late.Load() {
				f.t.Error("the copy did not wait")
			}
			old.stop()
		}, 0, some},
		"it is late, and drains": {func(f *fleet, from uint64) {
			old := f.member("old")
			old.late.Store(true)
			old.draining.Store(true)
			time.AfterFunc(20*time.Second, old.stop)
			inherit(f, "new", from)
			time.Sleep(21 * time.Second)
		}, 0, some},
		"a copy is no longer needed when its turn comes": {func(f *fleet, from uint64) {
			f.readAt(f.member("new"), fed, from)
			time.AfterFunc(time.Second, func() { f.member("new").log.Keep(f.ago(0)) })
			if f.member("new").inherit(fed, from) == nil {
				f.t.Error("it was made at once")
			}
		}, 0, some},
		"the slice goes away and comes back, and the others drain": {func(f *fleet, from uint64) {
			inherit(f, "new", from)
			f.member("old").stop()
			f.move(f.member("new"), f.start("third"))
			inherit(f, "third", from)
			f.member("new").stop()
			f.writeFor(10 * time.Second)
			f.move(f.member("third"), f.start("new"))
			inherit(f, "new", from)
			f.member("third").stop()
			if annexes := f.member("new").log.Annexed(keys.Set{fed}); len(annexes) != 1 {
				f.t.Errorf("after three moves it has the annexes %v", annexes)
			}
		}, 0, some},
		"it dies":                {func(f *fleet, _ uint64) { f.member("old").stop() }, all, time.Hour},
		"it restarts":            {func(f *fleet, _ uint64) { f.member("old").stop(); f.start("old").feed.Follow(keys.Set{fed}, f.ago(0)) }, all, time.Hour},
		"its files are damaged":  {func(f *fleet, _ uint64) { f.member("old").damage(func() bool { return false }) }, some, time.Hour},
		"it dies as it sends":    {afterSome(func(context.Context) error { return errDown }), some, all - some},
		"it freezes as it sends": {afterSome(func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }), some, all},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := &fleet{world: newWorld(t, 0), logBytes: 128 << 10, members: make(map[string]*member)}
				old, from := f.start("old"), f.ago(0)
				old.feed.Follow(keys.Set{fed}, from)
				f.store.do(func() { f.store.valueBytes = 2000 })
				f.writeFor(time.Minute)
				f.move(old, f.start("new"))
				c.then(f, from)
				f.readAt(f.member("new"), fed, from)
				f.store.do(func() {
					if asked := f.store.oldest; asked < c.atLeast || asked >= c.under {
						t.Errorf("the store was asked for %v of history", asked)
					}
				})
				f.end()
			})
		})
	}
}

func TestAnHeirCopiesKeysThatNobodyFollowsAnyMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fleet{world: newWorld(t, 0), logBytes: plenty, members: make(map[string]*member)}
		old, heir, from := f.start("old"), f.start("new"), f.ago(0)
		old.feed.Follow(keys.Set{fed}, from)
		f.writeFor(10 * time.Second)
		old.feed.Retain(nil)
		wrong := heir.inherit(fed, from)
		if len(heir.log.Annexed(keys.Set{fed})) == 0 {
			wrong = errors.New("it has copied nothing")
		}
		testtool.KnownIssue(t, "dropped-tables-log-is-not-copied", wrong)
		f.end()
	})
}

// TestLogsThatAreLent has three pullers take and let go of keys, copy each other's logs, restart, slow down and lose files, while
// shards split, merge and move and locks stay open. Readers open far behind at any of them, and must get every change in order.
func TestLogsThatAreLent(t *testing.T) {
	names := []string{"a", "b", "c"}
	for seed := range *seeds / 3 { // Each writes many files.
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := &fleet{world: newWorld(t, seed), seed: seed, logBytes: 4 << 10, members: make(map[string]*member)}
				began := f.ago(0)
				for _, name := range names {
					f.start(name).feed.Follow(keys.NewSet(f.anySpan(), f.anySpan(), f.anySpan()), began)
				}
				for range 3000 {
					time.Sleep(20 * time.Millisecond)
					f.step()
					f.disturb(names[f.dice.IntN(len(names))], max(began, f.ago(f.upTo(40*time.Second))))
				}
				f.readers.Wait()
				f.stopAll()
				f.finish()
			})
		})
	}
}

func (f *fleet) disturb(name string, past uint64) {
	m, span := f.member(name), f.anySpan()
	switch n := f.dice.IntN(1000); {
	case n < 10:
		m.feed.Follow(keys.NewSet(span, f.anySpan()), f.ago(f.upTo(2*time.Second)))
	case n < 15:
		m.feed.Retain(keys.NewSet(span, f.anySpan()))
	case n < 25:
		f.readers.Go(func() { _ = m.inherit(span, past) })
	case n < 45:
		f.readers.Go(func() { f.readAt(m, span, past) })
	case n < 46:
		m.stop()
		f.start(name)
	case n < 47:
		m.damage(func() bool { return f.dice.IntN(2) == 0 })
	case n < 48:
		m.log.Keep(tso.Add(past, 20*time.Second))
	case n < 50:
		delay := f.upTo(8 * time.Second)
		m.beforeSend.Store(new(func(ctx context.Context) error { wait.Sleep(ctx, delay); return ctx.Err() }))
	case n < 60:
		m.beforeSend.Store(nil)
	}
}
