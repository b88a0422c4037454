package destination

import (
	"context"
	"errors"
	"hash/maphash"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// ErrNotWhole says that a copy is not the store as of any one time just now.
var ErrNotWhole = errors.New("the copy has no watermark, as during a snapshot or a schema change")

// Verifiable is a Destination whose rows can be read back.
type Verifiable interface {
	Destination
	// Freeze returns the copy as it is now, which stays so while writers go on and ctx lasts. It may fail with ErrNotWhole.
	Freeze(ctx context.Context, env Environment, source Source, disk *scratch.Disk) (Copy, error)
}

// Copy is a destination's rows at one time. It changes nothing there. Expect and Scan may run side by side.
type Copy interface {
	// Checkpoints has what each part has stored, with its watermark even if rows were skipped or left out.
	Checkpoints() []Checkpoint
	// Expect returns what Scan should find of one of the store's rows. A row of a table comes decoded too.
	Expect(c *change.Change, table *fairfeedv1.Table, values []row.Value) Entry
	// Scan visits every row. tableOf gives the table of a key in the store, as of its part's watermark, or nil.
	Scan(tableOf func(key []byte) *fairfeedv1.Table, visit func(*Entry)) error
	// NeedsReload reports whether it takes a rescan of all of a table to mend such a row. That of its key does otherwise.
	NeedsReload(*fairfeedv1.Table, fairfeedv1.Difference_Kind) (bool, error)
	// Doubted returns the keys that the sink takes to be lacking, whatever rows are there. Readers get no watermark until those come again.
	Doubted() keys.Set
	Close()
}

// Running is a Copy of tables, with one part, that cannot stand still: its rows go on changing, ahead of its checkpoint.
// Scan is called once, with no tableOf, and need give only keys and digests.
type Running interface {
	Copy
	// Unchecked describes what readers may see that the comparison has passed over. It is asked last.
	Unchecked() ([]string, error)
}

// Entry sums up a row. Its bytes last until the next one is made.
type Entry struct {
	Table *fairfeedv1.Table
	// Key is the row's in the store, if that is known.
	Key []byte
	// Row, unless nil, is text by which the copy tells the table's rows apart. Key does otherwise.
	Row    []byte
	Digest uint64
}

var digestSeed = maphash.MakeSeed()

// Digest means something only within one process, whose seed no data can be chosen to suit.
func Digest(content []byte) uint64 { return maphash.Bytes(digestSeed, content) }
