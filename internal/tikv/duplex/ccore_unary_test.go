package duplex_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/tikv/unary"
)

func TestCCoreASlowPageAnswersPings(t *testing.T) {
	if err := readPage(t.Context(), serve(t, "quiet").conn(), 10, longSilence, 0, 10); err != nil {
		t.Error(err)
	}
}

// The refused and cancelled pages come to many windows, so any that kept its part would stall the rest.
func TestCCorePagesOfEverySizeShareAConnectionWithRefusedAndCancelledOnes(t *testing.T) {
	for _, compression := range []string{"none", "gzip"} {
		t.Run(compression, func(t *testing.T) {
			conn := serve(t, compression).conn()
			if err := readPage(t.Context(), conn, 24<<20, 0, 5<<20, maxMessageBytes); err != nil {
				t.Error(err)
			}
			var callers sync.WaitGroup
			for seed := range uint64(6) {
				callers.Go(func() {
					random := rand.New(rand.NewPCG(seed, 0))
					for range 40 {
						size, padding := 100+random.IntN(1<<random.IntN(22)), random.IntN(1<<random.IntN(18))
						if err := readPage(t.Context(), conn, size, 0, padding, size); err != nil {
							t.Error(err)
						}
						err := readPage(t.Context(), conn, size, 0, padding, size-1)
						if large, _ := errors.AsType[*unary.TooLargeError](err); large == nil || large.Bytes != size {
							t.Errorf("a page of %d bytes was refused with %v", size, err)
						}
						ctx, cancel := context.WithCancel(t.Context())
						_ = conn.Do(ctx, unary.Call{
							Method: "/test/Page", Request: request("1000000 0"), Reply: new(reply), MaxReplyBytes: maxMessageBytes, Answering: cancel,
						})
					}
				})
			}
			if callers.Wait(); conn.Spent() {
				t.Error("the connection has ended")
			}
		})
	}
}

func TestCCoreACancelledPageEndsAtTheServer(t *testing.T) {
	s := serve(t)
	ctx, cancel := context.WithCancel(t.Context())
	if err := s.conn().Do(ctx, unary.Call{Method: "/test/Hang", Request: request{}, Answering: cancel}); status.Code(err) != codes.Canceled {
		t.Errorf("got %v", err)
	}
	s.awaitCancel()
}

func TestCCoreARefusalKeepsItsStatus(t *testing.T) {
	const message = "100% wrong: é"
	err := serve(t).conn().Do(t.Context(), unary.Call{Method: "/test/Refuse", Request: request(message)})
	if !errors.Is(err, status.Error(codes.Unimplemented, message)) {
		t.Errorf("got %v", err)
	}
}
