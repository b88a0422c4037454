// Package queue decides which task gets a storage node's next free slot.
//
// It is a pure state machine, with no goroutine, clock or I/O. Times are
// offsets from an origin of the caller's choice. There is one Queue per storage
// node, so a full or hung node blocks no other. The caller must:
//
//  1. Serialize all calls on a queue.
//  2. After every Add, Finish or SetCap, call Next until it returns nil, and
//     start what it returns.
//  3. Call Finish once for every task that Next returned or Adopt announced.
//
// Time changes the order of tasks but never whether one may start, so there is
// no timer to set and no wake-up to lose. The order itself is in rule.go.
package queue
