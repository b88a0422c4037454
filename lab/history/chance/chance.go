// Package chance draws the history check's choices from its seed.
package chance

import (
	"context"
	"hash/crc64"
	"math/rand/v2"
	"time"
)

// New returns the source of one actor's choices, so that they do not depend on any other's.
func New(seed uint64, actor string) *rand.Rand {
	return rand.New(rand.NewPCG(seed, crc64.Checksum([]byte(actor), crc64.MakeTable(crc64.ECMA))))
}

// Pick returns one of the choices.
func Pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// Between returns a duration from low to high.
func Between(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)+1))
}

// Sleep waits for d or the end of ctx, and reports whether ctx lasts.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
