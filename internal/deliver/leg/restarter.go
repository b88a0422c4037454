package leg

import (
	"context"
	"errors"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/deliver/refill"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	minStride = time.Second
	// After a life that got further, the stride is one part in strideGrowth longer than what that gained.
	strideGrowth = 8
)

// sendToRestarter sends the debt of a consumer that has restarted within it. Every watermark on the way costs a read of the
// whole debt, so the debt shrinks only if one read gains more time than it takes. A refill gains what the disk
// holds, whenever the consumer restarts. A stride gains what the consumer can take in one life, and needs no disk.
func (r *repair) sendToRestarter(ctx context.Context) error {
	length, gaining := r.recallStride()
	for shrinking := !gaining; shrinking && r.from() < r.upTo; {
		owed := r.wholeDebt()
		if err := r.sendRefill(ctx); err != nil {
			return err
		}
		shrinking = r.wholeDebt() < owed
	}
	if r.from() >= r.upTo {
		return nil
	}
	if length == 0 { // It may stay up this time, and then one read is enough.
		length = max(r.wholeDebt(), minStride)
	}
	r.service.config.Refills.SwapStride(r.reader(), refill.Stride{Length: length, From: r.from(), At: time.Now()})
	return r.sendStrides(ctx, length)
}

// recallStride judges the last leg's strides by where the consumer has come back. The length is 0 if none has been tried.
func (r *repair) recallStride() (length time.Duration, gaining bool) {
	refills := r.service.config.Refills
	last := refills.SwapStride(r.reader(), refill.Stride{})
	switch gained := tso.Sub(r.from(), last.From); {
	case last.From == 0:
		length = last.Length
	case gained > 0:
		length, gaining = max(gained+gained/strideGrowth, minStride), gained > time.Since(last.At)
	default:
		length = max(last.Length/2, minStride)
	}
	refills.SwapStride(r.reader(), refill.Stride{Length: length})
	return length, gaining
}

// sendStrides lengthens them ever faster, so that a consumer which now stays up costs the store few more reads.
func (r *repair) sendStrides(ctx context.Context, length time.Duration) error {
	for growth := 2; r.from() < r.upTo; growth *= 2 {
		end := tso.Add(r.from(), length)
		if end >= r.resolved() {
			return r.sendInKeyOrder(ctx)
		}
		err := errRecalled
		for errors.Is(err, errRecalled) {
			err = r.fetchHistory(ctx, end)
		}
		if err == nil {
			err = r.send(ctx, &pullerv1.ReadResponse{ResolvedTs: r.progress().Min(r.leg.ranges), InStep: true})
		}
		if err != nil {
			return err
		}
		length *= time.Duration(growth)
	}
	return nil
}
