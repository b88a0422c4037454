// Package destination says what every kind of sink does, and holds what the
// kinds share: their URIs' parameters, their secrets and their dialer.
package destination

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// Backoff spaces the tries at a destination: at most 15 s apart, with its jitter.
var Backoff = wait.Backoff{First: 150 * time.Millisecond, Max: 12 * time.Second}

// Destination is a parsed sink URI. It holds no connection and no secret.
// Each part has its own, and opens one writer at a time, so it may keep what a writer leaves for the next.
type Destination interface {
	// Check says what would keep source from being delivered, or else what is there. It delivers no row.
	Check(ctx context.Context, env Environment, source Source) (Finding, error)
	// Open begins one part's delivery. The writer works until ctx ends.
	Open(ctx context.Context, env Environment, part Part) (Writer, error)
	Traits() Traits
}

// Traits says what a destination takes, and how.
type Traits struct {
	// FlushInterval is how long what was written may wait for a Flush.
	FlushInterval time.Duration
	// Keys and Tables say which kinds of subscription it takes.
	Keys, Tables bool
	// OwnParts, unless 0, says that it needs one whole stream, and divides that among so many parts itself.
	OwnParts int
	// SharedTables says that the parts write to one copy of each table, and so must pass each schema change together.
	SharedTables bool
	// Transactions has the changes of tables come in commit order, and each Flush between two transactions. KeyTransactions does so for keys.
	Transactions, KeyTransactions bool
	// PreviousRows has every update of a table decoded with its previous row, even if the subscription does not ask for that.
	PreviousRows bool
	// Versions says that readers keep each key's highest version, so that a clear may follow the rows that replace those it voids.
	// Even a Committer is then written changes as they arrive.
	Versions bool
	// ClearsFirst keeps each clear before those rows all the same, for readers who apply it to rows of any version.
	ClearsFirst bool
	// OrderedWatermarks says that Flush tells its watermark to readers who may apply rows in the order of arrival, with no versions.
	OrderedWatermarks bool
	// PreviousValues says that it has room for those of keys.
	PreviousValues bool
	// Archives says that its writers follow Part.Skips.
	Archives bool
	// KeysOnly and PrimaryKeysOnly say that it takes keys without their values, and tables without their other columns.
	KeysOnly, PrimaryKeysOnly bool
}

// Expiring is a Destination that may have dropped what a clear needs.
type Expiring interface {
	Destination
	// CheckClear returns a permanent error if a clear would stop the sink. It changes nothing.
	CheckClear(ctx context.Context, env Environment) error
}

// Writer appends rows at least once. It belongs to one goroutine. After an error it can only be closed, and the
// next one is given again whatever came after the last Flush that succeeded.
type Writer interface {
	// Identity returns that of the destination that Open found.
	Identity() Identity
	// Begin gives the epoch of the rows and clears that follow. Nothing is unflushed before it.
	// A row's version is its epoch and then its commit timestamp, and readers keep each key's highest.
	Begin(epoch uint64)
	// Write may buffer, and blocks to slow the stream. It keeps each key's order.
	Write(changes iter.Seq[change.Change]) error
	// Clear tells readers to drop the rows of some keys whose version is below the epoch and beforeTS.
	// Nothing is unflushed before it, unless a Committer's batch has been split.
	Clear(cleared keys.Share, beforeTS uint64) error
	// Flush returns once all that was written is durable. That covers at least checkpoint.
	Flush(checkpoint Checkpoint) error
	Close()
}

// Committer is a Writer that stores each checkpoint together with its rows. It is written exactly what
// each checkpoint covers, however much that is, so that resuming from its own repeats nothing.
type Committer interface {
	Writer
	// Last returns the checkpoint that was stored before Open, if any.
	Last() Checkpoint
	// Held returns what all the parts had stored at Open, or have since.
	Held() (Holdings, error)
	// IdleInterval is how long it leaves checkpoints unstored that bring nothing but a later watermark.
	IdleInterval() time.Duration
}

// Chain is a Committer that numbers what it stores. Its readers go by those numbers, so it must use none twice.
type Chain interface {
	Committer
	// Sequence returns the highest number that the part has used, even if the destination has lost it.
	Sequence() uint64
	// Full is asked at each checkpoint, and brings the Flush forward to it.
	Full() bool
}

// Windowed is a Committer that holds rows until each Flush.
type Windowed interface {
	Committer
	// Full is as a Chain's. Early puts off any Flush that nothing but time or size calls for.
	Full() bool
	Early(Checkpoint) bool
}

// Reloader is a Committer that fills its destination again by itself, where another would stop for having lost rows.
type Reloader interface {
	Committer
	// Reload comes before the stream, which then begins at the acknowledged position.
	Reload()
}

// Holdings is how far a Committer's parts have come.
type Holdings struct {
	// Positions has the last of each part number that has left a trace, also if a change has ended that part.
	Positions map[int][]byte
	// Together says that the parts are only ever restored together, and that those which end leave no trace.
	Together bool
}

// Epoch returns that of the newest position, or 0.
func (h Holdings) Epoch() (newest uint64) {
	for _, stored := range h.Positions {
		reader, _, _ := position.Decode(stored)
		newest = max(newest, reader.GetEpoch())
	}
	return newest
}

// Shared is a Writer whose destination may also hold rows from elsewhere.
type Shared interface {
	Writer
	// ClearOwn is Clear with a beforeTS of 0, for just the rows that came from this subscription.
	ClearOwn(cleared keys.Share) error
}

// Checkpoint is how far a stream has come. It is zero until the stream's first.
type Checkpoint struct {
	Position []byte
	// ResumeTS is the timestamp up to which Position covers every change.
	ResumeTS uint64
	// Watermark is 0 during a snapshot, and while a stream withholds it.
	Watermark uint64
}

// Owed covers the keys whose rows are still to come after c.
func (c Checkpoint) Owed() keys.Set {
	_, at, _ := position.Decode(c.Position) // A stream has issued it.
	return at.Unscanned
}

// Environment is what the operator has given a process for its sinks.
type Environment struct {
	// FileDir holds the file sinks, and SecretDir a file for each secret. Either may be empty.
	FileDir, SecretDir string
	// AWSRole lets a URI that has no keys use the role of the process's machine, task or pod.
	AWSRole bool
	// TempDir is for files on their way elsewhere.
	TempDir string
	// StoreID is the cluster id of the store that the process serves.
	StoreID uint64
	// Dry has a Check create nothing. It finds and refuses what it otherwise would, as far as the destination exists.
	Dry bool
	// Passive, which goes with Dry, has it only connect, and report a place if it can. Nobody asked for that check.
	Passive bool
}

type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

// Permanentf returns an error that stops the sink, because trying again would only repeat it.
func Permanentf(format string, args ...any) error { return permanentError{fmt.Errorf(format, args...)} }

// IsPermanent reports whether err comes from Permanentf.
func IsPermanent(err error) bool {
	_, permanent := errors.AsType[permanentError](err)
	return permanent
}
