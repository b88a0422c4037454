package duplex

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
)

func TestStreamsTakeTurnsWithLargeMessagesAndNoneKeepsItsTurn(t *testing.T) {
	for _, compressor := range []string{"identity", "gzip"} {
		synctest.Test(t, func(t *testing.T) {
			const streams = 4
			room := NewRoom(testLimit, func(context.Context, int64) {})
			var small, large atomic.Int32
			for range streams {
				s, _ := open(t, new(Pacer), func(stream grpc.ServerStream) error {
					_ = grpc.SetSendCompressor(stream.Context(), compressor)
					_ = stream.SendMsg(make([]byte, smallMessageBytes))
					return stream.SendMsg(make([]byte, testLimit))
				})
				s.call.Room = room
				go func() { // It never asks for a third, so its room is never given back.
					for _, count := range []*atomic.Int32{&small, &large} {
						if _, err := s.Recv(); err == nil {
							count.Add(1)
						}
					}
				}()
			}
			for want := range int32(streams) {
				if synctest.Wait(); small.Load() != streams || large.Load() != want+1 {
					t.Fatalf("with %s, after %d turns, %d small messages and %d large ones have come", compressor, want+1, small.Load(), large.Load())
				}
				time.Sleep(roomLastsFor)
			}
		})
	}
}
