package queue

import (
	"errors"
	"fmt"
	"time"
)

// MaxWait is the longest that any task may wait for a slot.
const MaxWait = 10 * time.Minute

// CheckWaits returns an error if a task has waited longer than MaxWait. No order
// of tasks prevents that on a node that is given more than it can serve.
func (b *Backlog[T]) CheckWaits(now time.Duration) error {
	for class := range Classes {
		if since, ok := b.Oldest(class); ok && now-since > MaxWait {
			return fmt.Errorf("a %v task has waited %v", class, (now - since).Round(time.Second))
		}
	}
	return nil
}

// CheckSlots returns an error if a slot has leaked, the cap is broken, or a slot
// is free while a task waits. held is the caller's own count of running tasks.
// It must be called after Next has returned nil.
func (n *Node[T]) CheckSlots(held int) error {
	switch running := n.Running(); {
	case running+n.aside.Held() != held:
		return fmt.Errorf("%d slots are taken but %d are held", running+n.aside.Held(), held)
	case running > n.cap+n.excess:
		return fmt.Errorf("%d tasks run on %d slots", running, n.cap)
	case n.startable():
		return errors.New("a slot is free while a task waits")
	}
	return nil
}
