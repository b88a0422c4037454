package destination

import "context"

// Lazy is a Committer whose server may make a Flush durable only some time after it has returned.
type Lazy interface {
	Committer
	// Unsynced returns nil if all that was flushed is durable, and otherwise a function that waits for that. One
	// such function at a time may run beside the writer's calls, until Close. If it fails, so does the writer.
	Unsynced() func(context.Context) error
}
