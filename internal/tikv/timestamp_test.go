package tikv

import (
	"context"
	"testing"
)

// endingContext is cancelled between the first look at it and the second.
type endingContext struct {
	context.Context
	cancel context.CancelFunc
}

func (c endingContext) Done() <-chan struct{} {
	if c.Err() == nil {
		c.cancel()
		return nil
	}
	return c.Context.Done()
}

func TestAnAbandonedRequestLeavesItsTimestampToNoOther(t *testing.T) {
	store := connect(t, &fakeStore{})
	var last uint64
	for range 300 {
		ctx, cancel := context.WithCancel(t.Context())
		_, _, _ = store.pd.GetTS(endingContext{ctx, cancel})
		for range 3 {
			now, err := store.Now(t.Context())
			if err != nil || now <= last {
				t.Fatalf("got %d after %d, and error %v", now, last, err)
			}
			last = now
		}
	}
}
