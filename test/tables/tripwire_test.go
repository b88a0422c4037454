package tables

import (
	"bytes"
	"io"
	"net"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/lab/proc"
)

// tripwire lies between a sink and its destination, and decides the fate of each call.
type tripwire struct {
	mu       sync.Mutex
	observer func()
	// tripped counts the failures of each kind of call. It is nil while none fail.
	tripped map[string]int
	failed  int
	// Calls with the text blocked fail, and some with marker are held.
	blocked, marker []byte
	held            []func()
}

type fate int

const (
	passes fate = iota
	failsBefore
	failsAfter
	// isHeld fails for its caller, and has its effect when it is released.
	isHeld
)

// mostKinds ends the failures even if a protocol's calls never look alike.
const mostKinds, mostHeld = 60, 2

var longWords = regexp.MustCompile(`[A-Za-z_]{5,}`)

func (w *tripwire) locked(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

func (w *tripwire) observe(observer func()) { w.locked(func() { w.observer = observer }) }
func (w *tripwire) failEachCall()           { w.locked(func() { w.tripped = map[string]int{} }) }
func (w *tripwire) failCallsWith(s string)  { w.locked(func() { w.blocked = []byte(s) }) }
func (w *tripwire) holdCallsWith(s string)  { w.locked(func() { w.marker = []byte(s) }) }

func (w *tripwire) failures() (count int) {
	w.locked(func() { count = w.failed })
	return count
}

func (w *tripwire) releaseCalls() int {
	var held []func()
	w.locked(func() { held, w.marker = w.held, nil })
	for _, deliver := range held {
		deliver()
	}
	return len(held)
}

// meet tells calls apart by their first words. deliver is for one that is held.
func (w *tripwire) meet(call []byte, deliver func()) fate {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.observer != nil {
		w.observer()
	}
	if len(w.blocked) > 0 && bytes.Contains(call, w.blocked) {
		w.failed++
		return failsBefore
	}
	if w.marker != nil && deliver != nil && len(w.held) < mostHeld && bytes.Contains(call, w.marker) {
		w.held = append(w.held, deliver)
		return isHeld
	}
	kind := string(bytes.Join(longWords.FindAll(call, 6), nil))
	if count, known := w.tripped[kind]; w.tripped == nil || count == 2 || !known && len(w.tripped) == mostKinds {
		return passes
	}
	w.tripped[kind]++
	w.failed++
	return fate(w.tripped[kind])
}

// proxy returns an address that leads to a server. It takes whatever one read from the sink brings for a call.
func (w *tripwire) proxy(t *testing.T, server string) string {
	listener := must(net.Listen("tcp", proc.NewAddress()))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for sink, err := listener.Accept(); err == nil; sink, err = listener.Accept() {
			go w.relay(sink, server)
		}
	}()
	return listener.Addr().String()
}

func (w *tripwire) relay(sink net.Conn, address string) {
	defer sink.Close()
	server, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		_, _ = io.Copy(sink, server) // It ends with an answer that the sink is no longer there for.
		_ = sink.Close()
	}()
	for buffer := make([]byte, 1<<20); ; {
		n, err := sink.Read(buffer)
		deliver := func() {
			_, _ = server.Write(buffer[:n]) // The server may have ended the session.
			select {
			case <-answered:
			case <-time.After(time.Second):
			}
			_ = server.Close()
		}
		verdict := failsBefore
		if err == nil {
			verdict = w.meet(buffer[:n], deliver)
		}
		switch verdict {
		case passes:
			_, _ = server.Write(buffer[:n])
			continue
		case failsBefore:
			_ = server.Close()
		case failsAfter:
			_ = sink.Close()
			deliver()
		case isHeld:
		}
		return
	}
}
