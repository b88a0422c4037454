package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

var errFinished = errors.New("finished")

// reader opens leg after leg from its progress, and holds each message to the promises.
type reader struct {
	*world
	span keys.Range
	// It has every change at or below ts, and stops at until.
	ts, until uint64
	// sent is each key's changes in the present leg.
	sent map[string][]uint64
}

func (r *reader) run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for {
		r.sent = make(map[string][]uint64)
		leg := &pullerv1.Leg{Reader: new(pullerv1.Reader), Span: r.span.Proto()}
		err := r.legs.Serve(ctx, &pullerv1.ReadRequest{Leg: leg, ResumeTs: r.ts}, r.receive)
		if errors.Is(err, errFinished) {
			return nil
		}
		if status.Code(err) != codes.Unavailable {
			return fmt.Errorf("%v, %v short of the end: %w", r.span, tso.Sub(r.until, r.ts), err)
		}
	}
}

func (r *reader) receive(message *pullerv1.ReadResponse) error {
	r.store.mu.Lock()
	defer r.store.mu.Unlock()
	for c := range change.All(message.Changes) {
		key := string(c.Key)
		if !r.span.Contains(key) || c.CommitTS <= slices.Max(append(r.sent[key], r.ts)) {
			return fmt.Errorf("%s@%d came after %v, at %d", key, c.CommitTS, r.sent[key], r.ts)
		}
		if !slices.ContainsFunc(r.store.versions[key], func(v tikv.Row) bool { return v.CommitTS == c.CommitTS && bytes.Equal(v.Value, c.Value) }) {
			return fmt.Errorf("%s=%s@%d was never committed", key, c.Value, c.CommitTS)
		}
		r.sent[key] = append(r.sent[key], c.CommitTS)
	}
	for _, page := range message.Pages {
		if err := r.checkComplete(keys.FromProto(page.Range).Intersect(r.span), page.Ts); err != nil {
			return err
		}
	}
	if err := r.checkComplete(r.span, message.ResolvedTs); err != nil {
		return err
	}
	r.ts = max(r.ts, message.ResolvedTs)
	if r.ts >= r.until {
		return errFinished
	}
	return nil
}

func (r *reader) checkComplete(span keys.Range, ts uint64) error {
	if ts > r.store.clock {
		return fmt.Errorf("progress to %d, which the store has not issued", ts)
	}
	for _, key := range allKeys {
		if !span.Contains(key) {
			continue
		}
		for _, v := range append(slices.Clip(r.store.versions[key]), r.store.locks[key]) {
			if r.ts < v.CommitTS && v.CommitTS <= ts && !slices.Contains(r.sent[key], v.CommitTS) {
				return fmt.Errorf("progress is %v past %s@%d, which was never sent", tso.Sub(ts, v.CommitTS), key, v.CommitTS)
			}
		}
	}
	return nil
}
