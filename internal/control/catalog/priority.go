package catalog

import (
	"context"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// Priority orders subscriptions where there is not enough for all.
type Priority = fairfeedv1.SubscriptionSpec_Priority

// ScanPriority returns the scheduler's name for priority.
func ScanPriority(priority Priority) queue.Priority {
	switch priority {
	case fairfeedv1.SubscriptionSpec_HIGH:
		return queue.High
	case fairfeedv1.SubscriptionSpec_LOW:
		return queue.Low
	default:
		return queue.Normal
	}
}

// CheckPriority refuses a number that names no priority.
func CheckPriority(priority Priority) error {
	if _, known := fairfeedv1.SubscriptionSpec_Priority_name[int32(priority)]; !known {
		return invalid("priority %d is not HIGH, NORMAL or LOW", priority)
	}
	return nil
}

// SetPriority takes a priority that CheckPriority has passed. Open streams go on.
func (c *Catalog) SetPriority(ctx context.Context, name string, priority Priority) (*Subscription, error) {
	return c.modify(ctx, name, func(_ *Subscription, head *catalogv1.Head) error {
		head.Priority = priority
		noteUpdate(head)
		return nil
	})
}
