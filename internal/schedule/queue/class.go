package queue

// Class is the kind of work that a task does on a storage node.
type Class uint8

// The classes, most urgent first.
const (
	// Recovery registers a shard again after an error.
	Recovery Class = iota
	// Start registers a shard for the first time.
	Start
	// Standby is any registration made on behalf of a standby.
	Standby
	// Page reads one page of a snapshot.
	Page
	// History reads old changes for a consumer that fell behind the log.
	History

	// Classes is the number of classes, for sizing arrays and ranging over them.
	Classes
)

var classNames = [Classes]string{"recovery", "start", "standby", "page", "history"}

// String returns the name used in metrics and status reports.
func (c Class) String() string { return classNames[c] }

// Registers reports whether the class is a registration, which takes
// milliseconds and holds back a watermark while it waits.
func (c Class) Registers() bool { return c < Page }
