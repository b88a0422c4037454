package catalog

import (
	"bytes"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

// Both keep the head small, since each takeover rewrites it.
const (
	// recentPassedKeys are kept even when the sink is past them.
	recentPassedKeys = 50
	maxPassedKeys    = 1000
)

// PassKey lets a sink leave out the rows of key that its destination has refused so far, and starts it again.
func (c *Catalog) PassKey(ctx context.Context, name string, key []byte) (*Subscription, error) {
	now, err := c.Now(ctx)
	if err != nil {
		return nil, err
	}
	key = change.NamedKey(key)
	return c.modify(ctx, name, func(sub *Subscription, head *catalogv1.Head) error {
		if head.Spec.Sink == "" {
			return status.Errorf(codes.FailedPrecondition, "subscription %q has no sink", name)
		}
		passed := slices.DeleteFunc(head.PassedKeys, func(earlier *fairfeedv1.PassedKey) bool { return bytes.Equal(earlier.Key, key) })
		passed = append(passed, &fairfeedv1.PassedKey{Key: key, Ts: now})
		for progress := c.Progress(sub); len(passed) > recentPassedKeys && !progress.mayMeet(passed[0], sub.Epoch); {
			passed = passed[1:]
		}
		if len(passed) > maxPassedKeys {
			return status.Errorf(codes.ResourceExhausted,
				"the sink has yet to get past the %d keys that were passed, which is the limit; give it a dead-letter place", maxPassedKeys)
		}
		head.PassedKeys = passed
		return sub.setSink(head, head.Spec.Sink)
	})
}

// mayMeet reports whether a part that starts again could be sent a row that passed covers.
func (p Progress) mayMeet(passed *fairfeedv1.PassedKey, epoch uint64) bool {
	return slices.ContainsFunc(p, func(part PartProgress) bool {
		return part.TS < passed.Ts || len(part.Owed) > 0 && epoch <= passed.Ts
	})
}
