package queue

import "math/bits"

// Class says who waits for a task.
type Class uint8

// The classes, most urgent first.
const (
	// Recovery registers a shard again after an error.
	Recovery Class = iota
	// Start registers a shard for the first time.
	Start
	// Standby is any registration made on behalf of a standby.
	Standby
	// History brings old changes to a stream that has been live.
	History
	// Page brings a newcomer its snapshot, or the changes that it owes before it is live.
	Page

	// Classes is the number of classes, for sizing arrays and ranging over them.
	Classes
)

var classNames = [Classes]string{"recovery", "start", "standby", "history", "page"}

// weights are the shares of the classes that have work waiting. None is zero, so none starves.
var weights = [Classes]int{Recovery: 64, Start: 32, Standby: 1, History: 32, Page: 4}

// weight ages a class that is overdue to the level of a start. It never passes a recovery.
func (c Class) weight(overdue bool) int {
	if overdue {
		return max(weights[c], weights[Start])
	}
	return weights[c]
}

// String returns the name used in metrics and status reports.
func (c Class) String() string { return classNames[c] }

// Registers reports whether the class is a registration, which takes
// milliseconds and holds back a watermark while it waits.
func (c Class) Registers() bool { return c < History }

// Lane groups the tasks that take one turn together.
type Lane struct {
	Owner    uint64
	Class    Class
	Priority Priority
}

// BySize returns the lane of a job with that much to do. Jobs within a factor of about eight share one.
func BySize(class Class, size uint64) Lane {
	return Lane{Class: class, Owner: uint64(bits.Len64(size) / 3)}
}
