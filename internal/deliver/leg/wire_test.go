package leg

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"weak"

	"google.golang.org/grpc"
)

// stoppedReader takes no frame until it is told to.
type stoppedReader struct {
	grpc.ServerStream
	ctx    context.Context
	resume chan struct{}
	frames int
}

func (r *stoppedReader) Context() context.Context { return r.ctx }

func (r *stoppedReader) SendMsg(any) error {
	<-r.resume
	r.frames++
	return nil
}

func TestALegThatIsEndedKeepsOnlyTheFrameThatIsBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, end := context.WithCancel(t.Context())
		reader, outcome := &stoppedReader{ctx: ctx, resume: make(chan struct{})}, make(chan error)
		frames := []any{new([100]byte), new([100]byte), new([100]byte)}
		last := weak.Make(frames[2].(*[100]byte))
		var sending sync.WaitGroup
		go func() { outcome <- sendFrames(reader, frames, &sending) }()
		synctest.Wait()
		end()
		err := <-outcome
		if runtime.GC(); err == nil || last.Value() != nil {
			t.Errorf("it got %v, and has its last frame: %t", err, last.Value() != nil)
		}
		close(reader.resume)
		if sending.Wait(); reader.frames != 1 {
			t.Errorf("%d frames went", reader.frames)
		}
	})
}
