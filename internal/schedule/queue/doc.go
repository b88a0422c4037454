// Package queue holds every rule by which work waits for something scarce.
//
// A Node shares out one storage node's scan slots among all pullers. A Budget
// shares out what one puller's live streams leave of its link, processors and
// memory. A read of the store passes its puller's Budget first and takes a slot
// last, so nothing waits while it holds a slot.
//
// Both follow one order. Classes share by weight (class.go), and a class gives nearly all turns to its highest priority
// (priority.go). The lanes of a priority take turns, one for each rank that waits, and a lane serves its lowest rank first.
// Bulk work has a lane for each size of job and is ranked by age. So jobs of one size
// give their turns to the oldest, and a small one still passes a large one.
//
// They are pure state machines, with no goroutine, clock or I/O. Times are
// offsets from an origin of the caller's choice. The caller must:
//
//  1. Serialize all calls on a Node or Budget.
//  2. After every other call, call Next until it returns nil, and start what it returns.
//  3. Give back what each started task took: Node.Finish, or Budget.Settle.
package queue
