package duplex_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/tikv/duplex"
)

// longSilence outlasts our patience with a server that answers no ping, and the server's with such a client.
const longSilence = 16 * time.Second

func TestCCoreAQuietFeedAnswersPings(t *testing.T) {
	s := serve(t)
	if err := receive(s.feed(new(duplex.Pacer), 1, 10, longSilence), 0, 1, 10); err != nil {
		t.Error(err)
	}
	const pingBytes, leastPings = 17, 20
	if got := s.received.Load(); got < leastPings*pingBytes {
		t.Errorf("only %d bytes came in %s", got, longSilence)
	}
}

// The server meanwhile fills the stream's whole window. It resets a connection that takes no bytes for three
// seconds, and one that leaves its ping unanswered for three more after ten of silence.
func TestCCoreAReaderThatPausesKeepsItsFeed(t *testing.T) {
	const count, size = 3000, 1000
	stream := serve(t).feed(new(duplex.Pacer), count, size, 0)
	err := receive(stream, 0, 1, size)
	time.Sleep(longSilence)
	if err = errors.Join(err, receive(stream, 1, count, size)); err != nil {
		t.Error(err)
	}
}

func TestCCoreMessagesOfEverySizePassBothWindowsAndAHalfCloseEndsTheCall(t *testing.T) {
	for _, compression := range []string{"none", "gzip"} {
		t.Run(compression, func(t *testing.T) {
			s := serve(t, compression)
			stream := s.stream(t.Context(), "Echo", new(duplex.Pacer))
			random, sizes, total := rand.New(rand.NewPCG(1, 0)), []int{0, 16<<10 - 5, 24 << 20}, 0
			for range 2000 {
				sizes = append(sizes, random.IntN(1<<random.IntN(18)))
			}
			go func() { // Recv has the reason for a failure.
				for i, size := range sizes {
					_ = stream.Send(pattern(i, size))
				}
				_ = stream.CloseSend()
			}()
			for i, size := range sizes {
				if err := receive(stream, i, i+1, size); err != nil {
					t.Fatal(err)
				}
				total += size
			}
			if _, err := stream.Recv(); !errors.Is(err, io.EOF) {
				t.Errorf("the call ended with %v", err)
			}
			if got := int(s.received.Load()); (got < total/2) != (compression == "gzip") {
				t.Errorf("%d bytes came as %d", total, got)
			}
		})
	}
}

// This core holds back its acknowledgement of a closed window, and a rest begins with that.
func TestCCoreAFeedThatIsPacedLosesNothingAndGoesOn(t *testing.T) {
	const count, size = 400, 200
	s := serve(t)
	if err := receive(s.feed(duplex.RestingPacer(100*time.Millisecond), count, size, 5*time.Millisecond), 0, count, size); err != nil {
		t.Error(err)
	}
	if rests := s.rests.Load(); rests < 2 {
		t.Errorf("the feed rested %d times", rests)
	}
}

func TestCCoreAHangUpEndsTheFeedAtTheServer(t *testing.T) {
	s := serve(t)
	ctx, cancel := context.WithCancel(t.Context())
	stream := s.stream(ctx, "HangStream", new(duplex.Pacer))
	sendErr := stream.Send([]byte("begun"))
	got, err := stream.Recv()
	if cancel(); sendErr != nil || err != nil || !bytes.Equal(got, []byte("begun")) {
		t.Fatalf("got %q, and errors %v and %v", got, sendErr, err)
	}
	if _, err := stream.Recv(); !errors.Is(err, context.Canceled) {
		t.Errorf("the call ended with %v", err)
	}
	s.awaitCancel()
}
