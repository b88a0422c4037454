// Package record is what writers and consumers sent and got back during a run.
// It is plain data that can be saved as JSON, and holds no opinion on it.
package record

import (
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
)

// History is the record of one run.
type History struct {
	// Initial and Final are the store's rows, read before the first write and after the last.
	Initial, Final map[string]Value
	// Accounts are the keys between which money moves. Their balances start at 0.
	Accounts     []string
	Transactions []Transaction
	// Schemas and RowWrites are what was done to TiDB's tables. The first ascend.
	Schemas   []Schema
	RowWrites []RowWrite
	// Labelled has the ids that were imported into with only a label or a task's key to tell. Their rows are due by EndTS.
	Labelled []int64
	// Tasks has a timestamp from just before each import that named no table.
	Tasks []uint64 `json:",omitempty"`
	// Generations are in order within each subscription.
	Generations []*Generation
	Sinks       []*Sink
	Refusals    []Refusal
	Trials      []Trial
	// HoldsLapse says that the store honours a hold on its history only briefly.
	HoldsLapse bool
	// LedgerKept says that a loss of etcd left PD's alone.
	LedgerKept bool
	// Outages are the times when some puller may have been unable to reach etcd.
	Outages []Period
	// UpgradedTS, unless 0, was issued once no process ran the last release any more.
	UpgradedTS uint64
	// EndTS was issued after the writers stopped.
	EndTS uint64
	// Mishaps are processes that exited unasked, and valid calls that failed for good.
	Mishaps []string
}

// Time counts from the start of the recording process.
type Time = time.Duration

// Period is the time from Began to Ended.
type Period struct{ Began, Ended Time }

var epoch = time.Now()

// Now reads the monotonic clock that orders the record.
func Now() Time { return time.Since(epoch) }

// Value is a short value itself, or the size and hash of a long one. A row that does not exist has "".
type Value string

// ValueOf returns the Value of some bytes.
func ValueOf(b []byte) Value {
	const short = 32
	if len(b) <= short {
		return Value(b)
	}
	hash := sha256.Sum256(b)
	return Value(fmt.Sprintf("%d bytes %x", len(b), hash[:10]))
}

// Transaction is one attempt to write.
type Transaction struct {
	// Ending says how its writer meant to end it.
	Ending  string
	StartTS uint64
	// CommitTS is 0 if it did not commit.
	CommitTS uint64
	// Writes has "" for a delete.
	Writes map[string]Value
	// Unlocked is the keys that a pessimistic transaction wrote without locking them, and so with no check for conflicts.
	Unlocked []string
}

// Range is the keys from Start up to End. An empty End is unbounded.
type Range struct{ Start, End []byte }

// Ranges is a union of ranges, in any order.
type Ranges []Range

// Contain reports whether key is in any of the ranges.
func (rs Ranges) Contain(key string) bool {
	return slices.ContainsFunc(rs, func(r Range) bool {
		return string(r.Start) <= key && (len(r.End) == 0 || key < string(r.End))
	})
}

// Share is some keys of a part: all that are in Whole, and those in Hashed whose hash falls to it.
type Share struct {
	Whole, Hashed Ranges
	Part, Parts   uint32
}

// Contains reports whether key is in the share.
func (s Share) Contains(key string) bool {
	return s.Whole.Contain(key) || s.Hashed.Contain(key) && crc32.ChecksumIEEE([]byte(key))%s.Parts == s.Part
}

// Edit is a change in place.
type Edit struct {
	Period
	// Keys are all that are to be followed from now on.
	Keys, Rescan Ranges
	ChangesOnly  bool
	// Tables has all the rules, in place of Keys.
	Tables []string `json:",omitempty"`
	// Retried says that a call got no answer, so it may have made an edition too.
	Retried bool
	// Edition and Parts are the answer.
	Edition uint64
	Parts   []Share
	// ReturnedTS is a store timestamp from after the answer. It is taken only with ChangesOnly.
	ReturnedTS uint64
	// RescanTables is as in the request, and CalledTS is from just before that was sent.
	RescanTables []string `json:",omitempty"`
	CalledTS     uint64   `json:",omitempty"`
}

// Refusal is a create, seek, import or change that was told that its history is gone.
type Refusal struct {
	Subscription string
	// SafePoint was read from the store after the refusal.
	TS, SafePoint uint64
}

// Trial is a call that must be refused, since its position or session is not valid.
type Trial struct {
	Subscription string
	// Call and With say in words what was sent.
	Call, With string
	Period
	// Opened says that a stream began. Served says that it went on to a row or a checkpoint, or that an Ack succeeded.
	Opened, Served bool
	Code           codes.Code
	Error          string
}

// Export is the backup that an import restored.
type Export struct {
	// Generation indexes the subscription's own generations.
	Generation int
	// Edits counts those of that generation that came before it.
	Edits int
	Period
}

// Generation is a subscription from its creation, a seek, an import or a change of parts, until the next or its deletion.
type Generation struct {
	Subscription string
	// Keys, Snapshot, Rolling and PreviousValues are what was asked for. A rolling snapshot has both of its flags.
	Keys                              Ranges
	Snapshot, Rolling, PreviousValues bool
	// Tables has the rules of a subscription to TiDB's tables, in place of Keys.
	Tables []string `json:",omitempty"`
	// OwnsCopy says that it was created with a copy that has no other rows, or told so later.
	OwnsCopy bool
	// CopyUnsaid says that nothing had been said of its copy when it began.
	CopyUnsaid bool
	// Restores is set if an import began it.
	Restores *Export
	// SafePoint was read from the store after that import.
	SafePoint uint64
	// LostTS, unless 0, says that it was recovered after a loss of etcd. It is a store timestamp from just before that.
	LostTS uint64
	// Backup is when the etcd that has the subscriptions was copied, if that loss put the copy in its place.
	Backup *Period `json:",omitempty"`
	// Divides is set if a change of parts began it. To fairfeed it is then still the same generation.
	Divides *Edit
	// KeepsCopies says that its consumers go on with the copies of the one before.
	KeepsCopies bool
	// Edits are its changes of keys, in order.
	Edits []Edit
	// EarliestTS and LatestTS bound the start that was asked for.
	EarliestTS, LatestTS uint64

	// Number, StartTS, Edition and Parts are the answer.
	Number, StartTS, Edition uint64
	Parts                    []Share
	// CalledTS is a store timestamp from before its create or seek.
	CalledTS uint64
	// Retried says that a seek got no answer, so it may take effect once more, later.
	Retried bool
	// LastNumber is the subscription's generation when the run ended, if this was the last and that is known.
	LastNumber uint64
	// Superseded is when the call that ended it was sent, and Replaced when that was confirmed. Each may be 0.
	Superseded, Replaced Time
	// One that ended with a loss of etcd counts as deleted too.
	Deleted, LostEtcd bool

	Streams []*Stream
	Acks    []Ack
}

// Original returns the one of a subscription's generations that a create or seek began, and that imports have restored as g.
func Original(generations []*Generation, g *Generation) *Generation {
	for g.Restores != nil {
		g = generations[g.Restores.Generation]
	}
	return g
}

// AsksForCopy reports whether an error's text asks the operator to say whose rows a copy has.
func AsksForCopy(text string) bool { return strings.Contains(text, "--copy own") }

// Via is a way to read a subscription.
type Via string

// The ways to read.
const (
	Direct  Via = "direct"
	Gateway Via = "gateway"
	GRPC    Via = "grpc"
	// Batched reads the Go client's batches, by either of its ways.
	Batched Via = "batched"
)

// Place names a checkpoint, and so its position, by its indexes in Streams and Events.
type Place struct{ Stream, Event int }

// Stream is one Subscribe call.
type Stream struct {
	// Consumer is unique in the generation. A consumer has one stream at a time.
	Consumer int
	Part     int
	Via      Via
	Peek     bool
	// Reconnect says that it named its consumer's session, and so did not take over.
	Reconnect bool
	// From is the position that it gave, if any.
	From *Place
	// Inherited says that From is a checkpoint of the generation that was exported.
	Inherited bool
	// Restored says that its consumer has just gone back to a backup, so From may be below the acknowledged position.
	Restored      bool
	LastWatermark uint64

	Began, Ended Time
	Events       []Event
	// Code is OK if the consumer closed it.
	Code  codes.Code
	Error string
	// SafePoint was read from the store after an OUT_OF_RANGE. It is 0 if the run ended first.
	SafePoint uint64
	// Lingered says that the run ended with it open, although its consumer had been replaced.
	Lingered bool
}

// Kind says which fields of an Event are set.
type Kind string

// The kinds of event, as in the API.
const (
	Opened           Kind = "opened"
	Rows             Kind = "rows"
	Checkpoint       Kind = "checkpoint"
	SnapshotFinished Kind = "snapshot finished"
	Rewind           Kind = "rewind"
	Heartbeat        Kind = "heartbeat"
	Clear            Kind = "clear"
	Reassigned       Kind = "reassigned"
	Tables           Kind = "tables"
	SchemaChange     Kind = "schema change"
)

// Event is one step of a stream.
type Event struct {
	Kind Kind
	// The consumer was handed the event between Asked and At.
	Asked, At Time
	TS        uint64 `json:",omitempty"`
	Watermark uint64 `json:",omitempty"`
	// Generation is 0 from the Go client, which does not tell.
	Generation uint64 `json:",omitempty"`
	Edition    uint64 `json:",omitempty"`
	// Epoch is set on Opened, and by the Go client on other events too. The TS of a Clear is its before_ts.
	Epoch      uint64 `json:",omitempty"`
	Snapshot   bool   `json:",omitempty"`
	Keys       *Share `json:",omitempty"`
	Rows       []Row  `json:",omitempty"`
	Ranges     Ranges `json:",omitempty"`
	WaitingFor string `json:",omitempty"`

	// These are for TiDB's tables. IDs are those of a Clear.
	TypedRows    []TypedRow    `json:",omitempty"`
	Tables       []*Definition `json:",omitempty"`
	TableChanges []TableChange `json:",omitempty"`
	IDs          []int64       `json:",omitempty"`
}

// Op is the name of a row's operation in the API.
type Op string

// The operations.
const (
	Put      Op = "PUT"
	Delete   Op = "DELETE"
	Snapshot Op = "SNAPSHOT"
)

// Row is a delivered change or snapshot row.
type Row struct {
	Key             string
	TS              uint64
	Op              Op
	Value, Previous Value `json:",omitempty"`
}

func (r Row) String() string {
	return fmt.Sprintf("%s %q = %q at %d, previously %q", r.Op, r.Key, r.Value, r.TS, r.Previous)
}

// Ack is one attempt to acknowledge. Unless Confirmed or Refused, it may take effect at any later time, or never.
type Ack struct {
	Place
	Began, Ended       Time
	Confirmed, Refused bool
}
