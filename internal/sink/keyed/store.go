// Package keyed is the driver for destinations that keep rows by key, such as a cache or a search index. A Store only acts. It
// never hears of the catalog, of schema changes or of positions, since the driver decides:
//
//	Whose is the destination?               claim.go
//	Was it restored?                        Writer.Last and Reload, for package sink to judge as it does every Committer
//	What do a list and a DDL require?       define.go, with package addressed
//	What is swept, and when?                sweeps.go
//	Where does an archive keep its rows?    archive.go
//	When may a delete go?                   held.go
//	Is the copy whole?                      Writer.Flush
//	How are rows batched?                   worker.go, with package lanes
//
// Rows are written as they arrive, ahead of the watermark, and versions put them in order. A reload overwrites a table's rows, and
// then sweeps those that are left, so a live copy never empties. The driver's state is stored beside the rows, and so is
// restored with them. There is one stream, since the rows under one name may move to keys of any part.
package keyed

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/addressed"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// Server is a parsed URI. It holds no connection and no secret.
type Server interface {
	// Connect fails if the server could not keep Store's promises. Up to callers goroutines use the store at once.
	// timeout is for each request.
	Connect(ctx context.Context, env destination.Environment, source destination.Source, callers int, timeout time.Duration) (Store, error)
	// Layout says how a table's rows are written, or why they cannot be. It does no I/O.
	Layout(*addressed.Table) (Layout, error)
	// IsCache says that the store keeps no rows of ours. It is given only deletes, of the keys before and after each change.
	// A sweep takes all that a place has, at once. Tables may share a place.
	IsCache() bool
}

// Layout writes one version of a table. It is safe for concurrent use.
type Layout interface {
	// Place names where the rows go, as an index or a pattern of keys does. It is stored, so a Store must need nothing else to sweep it.
	Place() string
	// AppendKey appends what tells a row from all others in any place. It reports false if a cache can have no entry for the row.
	AppendKey(dst, storeKey []byte, values []row.Value) (_ []byte, ok bool)
	AppendRow(dst []byte, values []row.Value) []byte
}

// Store is a connection to a Server. A call that fails may have had its effect, or may yet have it. No watermark may be shown
// without proof that the server still has all that it has confirmed. The store must otherwise fail, and the next Load shows what is left.
type Store interface {
	// Load returns the entries of the driver's state, OwnerEntry among them.
	Load(context.Context) (map[string][]byte, error)
	// Claim sets OwnerEntry to next, and fails unless it is was. That is nil if there is none.
	// Save and Publish fail from then on unless the entry is still next.
	Claim(ctx context.Context, was, next []byte) error
	// Save stores entries, in their order.
	Save(context.Context, []Entry) error
	// Publish shows readers a watermark, or with 0 none. This owner will give no op with a version below settled. So a store
	// that refuses the ops of former owners may forget the deletes below that.
	Publish(ctx context.Context, watermark uint64, settled destination.Version) error
	// Apply makes each op that Supersedes what its key has, be that a row or a delete. No two have one key.
	// It lists the rows that it can never take for a fault of their own, and leaves their keys as they were. It may fail with ErrTooLarge.
	Apply(context.Context, []Op) ([]Refusal, error)
	// Sweep may take long, and runs beside Apply.
	Sweep(context.Context, []Sweep) error
	Close()
}

// Reader is a Store that keeps rows.
type Reader interface {
	// Read visits a place's rows at least as of the state that was loaded, some perhaps twice. It need give no versions.
	// One that somebody else has written has no StoreKey.
	Read(ctx context.Context, place string, visit func(*Op)) error
}

// Mapper is a Reader whose readers may see a row's values in other types.
type Mapper interface {
	// FindLossy describes the columns that they see in another type than the sink would choose.
	FindLossy(context.Context, Layout) ([]string, error)
	// Clashes reports whether a place has rows, and a column's name in a type that rules the layout out until the place is made anew.
	Clashes(ctx context.Context, place string, l Layout) (bool, error)
}

// Mover is a Store that can be an archive, as every one but a cache must.
type Mover interface {
	// Aside returns a place that is named like another, and has a suffix.
	Aside(place, suffix string) string
	// Move gives all the rows of a place to another, which has none but those of an earlier try. Their keys have the same columns there.
	// No op is under way. Neither place has had a version above this one, which the rows may get.
	Move(ctx context.Context, from, to string, version destination.Version, pacer Pacer) error
}

// Pacer fits the size of requests to what the server has managed, also in earlier turns.
type Pacer struct {
	*destination.Pace
	Timeout time.Duration
}

// Timed makes a request of some size, and learns from its outcome.
func (p Pacer) Timed(size int, request func() error) error {
	began := time.Now()
	err := request()
	switch {
	case err == nil:
		p.Succeeded(size, time.Since(began), p.Timeout)
	case errors.Is(err, ErrTooLarge):
		p.TooLarge(size)
	case errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded):
		p.TimedOut(size)
	}
	return err
}

// Beginner is a Store that must know where each epoch's stream begins. No op has a lower version.
type Beginner interface {
	Begin(start destination.Version)
}

// Forgetful is a Store that may forget a delete at any time, and so must refuse the ops of former owners.
// It is given no row after a later delete of its key.
type Forgetful interface {
	ForgetsDeletes()
}

const (
	// OwnerEntry names the entry that Claim sets.
	OwnerEntry = "owner"
	// SpoiledPrefix and a place name an entry that says that the place has lost rows, or has wrong ones. Load adds one for each
	// such place that the store finds, and Claim keeps it. The place is then filled again, and swept.
	SpoiledPrefix = "spoiled/"
	// SpoiledValue is the value of such an entry.
	SpoiledValue = "true"
)

// Entry is a piece of the driver's state. Its name is text. A nil Value removes it.
type Entry struct {
	Name  string
	Value []byte
}

// Op writes a row, or with a nil Row deletes it. Its bytes last until Apply returns.
type Op struct {
	Place    string
	Layout   Layout
	Key, Row []byte
	// StoreKey and Version are kept with the row, for sweeps.
	StoreKey []byte
	Version  destination.Version
}

// Supersedes reports whether op replaces what a key has. A row wins over a delete of the same version,
// since one transaction may take a key's values from one of the store's rows, and give them to another.
func (op *Op) Supersedes(stored destination.Version, isRow bool) bool {
	return stored.Below(op.Version) || stored == op.Version && (op.Row != nil || !isRow)
}

// Refusal names an op by its index.
type Refusal struct {
	Op     int
	Reason error
}

// ErrTooLarge says that the server has made none of a call's ops, and may take fewer.
var ErrTooLarge = errors.New("the server refuses a request of that size")

// TooLarge refuses a row for the parameter max-value-bytes.
func TooLarge(index int, op *Op, maxBytes int) Refusal {
	return Refusal{index, fmt.Errorf("it takes %d bytes, over the URI's max-value-bytes of %d", len(op.Row), maxBytes)}
}

// VersionBytes is how many AppendVersion writes.
const VersionBytes = 16

// AppendVersion writes bytes that sort as the versions do. Stores keep them.
func AppendVersion(dst []byte, v destination.Version) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, v.Epoch), v.CommitTS)
}

// Sweep voids some of a place's rows. A store removes those, and does not let a former owner's late op bring one back.
type Sweep struct {
	Place string
	// Keys is of the store.
	Keys  keys.Set
	Below destination.Version
}

// Voids reports whether s takes a row of its place.
func (s Sweep) Voids(storeKey []byte, version destination.Version) bool {
	return version.Below(s.Below) && s.Keys.Contains(string(storeKey))
}
