package destination

import (
	"context"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Proving is a Writer that keeps its own record of what its copy lacks. The driver keeps one of the refused rows for any other.
type Proving interface {
	Writer
	// Proof is asked after Open, and after each Flush.
	Proof() Proof
}

// Audited is a Writer that has its copy compared with the store in the background.
type Audited interface {
	Proving
	// Audit runs beside the other methods, until ctx ends.
	Audit(ctx context.Context, compare CompareSlice)
}

// Proof is what is known of a copy's rows.
type Proof struct {
	// Lacks is empty for a complete copy. It otherwise says what is amiss, and the remedy.
	Lacks string `json:"lacks,omitempty"`
	// ProvedTS is the watermark at which the last audit began that found every row right, or 0.
	ProvedTS uint64 `json:"proved_ts,omitempty"`
	// MendedRows counts the missing and changed rows that the audit has ever had sent again.
	MendedRows uint64 `json:"mended_rows,omitempty"`
	// Activity says what the audit is doing, or waits for.
	Activity string `json:"activity,omitempty"`
}

// Slice is a Copy of only some keys.
type Slice interface {
	Copy
	Keys() keys.Set
	// IsSkipped reports whether the copy goes without a row on purpose.
	IsSkipped(key []byte) bool
}

// CompareSlice compares a slice with the store as of its watermark, and closes it. freeze may fail with ErrNotWhole.
type CompareSlice func(ctx context.Context, freeze func(context.Context) (Slice, error)) (Comparison, error)

// Comparison is what a CompareSlice has found.
type Comparison struct {
	// Rows is how many the store has in the slice.
	Rows uint64
	// RowsRead and BytesRead count each reading of the slice.
	RowsRead, BytesRead uint64
	// Tables has those that differ, by their ids.
	Tables map[int64]Differences
}

// Differences counts rows. Its JSON is part of a replica's progress.
type Differences struct {
	Missing, Changed, Extra int `json:",omitempty"`
	// More says that there may be others, of any kind.
	More bool `json:",omitempty"`
	// Keys has the missing and the changed ones that are counted.
	Keys []string `json:"-"`
}
