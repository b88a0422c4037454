// Package contain ends only the work that panics: a request, a stream, a sink's part or a comparison.
// If it ended its process, it would be tried again elsewhere, and end every puller in turn.
package contain

import (
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// ErrPanic stands for a panic, whose value may hold a row's. errors.Is knows it across gRPC too.
var ErrPanic = status.Error(codes.Internal, "a bug in fairfeed ended this; the process that met it has logged a panic")

const internal = "github.com/fairfeed/fairfeed/internal/"

var (
	// These packages keep state that all work shares, and that a panic may leave half changed or locked.
	shared = []string{
		"base/budget", "base/peers", "base/quorum", "base/throughput", "capture/", "control/lease",
		"deliver/backfill", "deliver/refill", "deliver/start", "front/memory", "schedule/", "tikv",
	}
	// These otherwise work on their callers' state.
	neutral = []string{"base/", "model/"}

	count atomic.Int64
)

// Run calls work, and returns ErrPanic if that panics. A panic that may have damaged shared state goes on, and ends the process.
func Run(work func() error) (err error) {
	defer func() {
		failure := recover()
		if failure == nil {
			return
		}
		if wantsCrash() || inSharedState() {
			panic(failure)
		}
		count.Add(1)
		slog.Error("recovered from a panic", "panic", fmt.Sprint(failure), "stack", string(debug.Stack()))
		err = ErrPanic
	}()
	return work()
}

// Count is the number of panics that this process has recovered from.
func Count() int64 { return count.Load() }

// wantsCrash is true in tests too, so that none passes over a panic. One that plants a panic sets GOTRACEBACK.
func wantsCrash() bool {
	traceback := os.Getenv("GOTRACEBACK")
	return traceback == "crash" || traceback == "" && testing.Testing()
}

// inSharedState asks whose state the innermost of our functions works on. A deferred call still has those frames beneath it.
func inSharedState() bool {
	callers := make([]uintptr, 256)
	frames := runtime.CallersFrames(callers[:runtime.Callers(0, callers)])
	for {
		frame, more := frames.Next()
		function, ours := strings.CutPrefix(frame.Function, internal)
		within := func(prefix string) bool { return strings.HasPrefix(function, prefix) }
		switch {
		case ours && slices.ContainsFunc(shared, within):
			return true
		case !more, ours && !slices.ContainsFunc(neutral, within):
			return false
		}
	}
}
