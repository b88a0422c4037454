// Package control is the lab's API to the stand-in store: it causes the
// store's events and reads the store's own record. Times are timestamps on
// placement's clock (see workload.Time).
package control

import (
	"time"

	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// Status is the store at one moment.
type Status struct {
	ClusterID uint64
	// Databases hold the scenario's tables, whose ids are all below FreeID. HasDDL is whether its timeline changes them.
	Databases []string
	FreeID    int64
	HasDDL    bool
	// Origin and Zero are for workload.New and SetZero. Zero is 0 until Start.
	Origin, Zero uint64
	Now          uint64
	SafePoint    uint64
	Shards       int
	// Nodes holds the address of each node's first endpoint, or "" if it is down.
	Nodes []string
	// Ready is whether every node is up and has its shards.
	Ready bool
	// Registrations counts those on all nodes.
	Registrations int
}

// Change is an event on randomly picked shards.
type Change struct {
	// Do is scenario.ChangeLeaders, Move, Split, Merge, SilenceShards, RepeatCommit,
	// InvertCommits, Ingest, DeleteRange, LoseShards or Flashback.
	Do     string
	Range  scenario.Range
	Shards int
	Parts  int
	// OfTables picks from the shards that SplitTables has made, in place of those in Range.
	OfTables bool
	// Rows is how many an ingest adds to each shard.
	Rows int
	// For, if not 0, ends a silence after that time by failing the registrations that are still silent.
	For time.Duration
}

// Bucket is the resolution of Record.Load.
const Bucket = 100 * workload.Millisecond

// Load is the store's scan work during one Bucket.
type Load struct {
	At uint64
	// NodePages and NodeTasks are the most snapshot pages, and the most pages
	// plus catch-ups, that were running or waiting at once on any one node.
	NodePages, NodeTasks int
	// NodeBacklog is the most work that waited on any one node while it had more tasks than
	// Scenario.CrowdedAbove. Work is the time that the store's cost model gives it, over all the node's slots.
	NodeBacklog time.Duration
	// Pages and Catchups add up each node's peak. Both are 0 if the store was idle throughout.
	Pages, Catchups int
	// PagesServed counts the snapshot pages that finished.
	PagesServed int
	// PageBytes is the encoded size of those that pullers asked for, and CrossingPageBytes the part that left its zone.
	PageBytes, CrossingPageBytes int64
	// PageTime and CatchupTime are how long the tasks that ended had kept their slots.
	PageTime, CatchupTime time.Duration
	// Registrations adds up each node's peak.
	Registrations int
	// OldestHold is the timestamp of the oldest GC hold, as it was asked for, or 0 if there was none.
	OldestHold uint64
}

// Second is one node's part of the Load in one second.
type Second struct {
	At                         uint64
	PagesServed, Registrations int
	PageTime, CatchupTime      time.Duration
}

// Wait is the time from an error on a registered shard to the next
// registration that was served there, for any puller.
type Wait struct {
	Span  workload.Span
	Since uint64
	For   time.Duration
}

// Record is what the store has seen since its origin. It outlives the kill of
// any process, except for what a killed node had not reported: usually its last 100 ms.
type Record struct {
	// Load has one entry for each Bucket since the origin.
	Load []Load
	// Nodes has the seconds of each node, in order.
	Nodes             [][]Second
	RegistrationsPeak int
	Usage
	// HoldsPeak is the most GC holds that there were at once.
	HoldsPeak int
	// SafepointReads counts the calls of GetGCSafePoint, each of which is a read of etcd in PD.
	SafepointReads int64
	// SlowestHoldUpdate includes the wait behind other updates.
	SlowestHoldUpdate time.Duration
	// EtcdWrittenBytes adds up every revision, compacted or not. EtcdPeakBytes is the
	// size of the database, which is what the quota limits.
	EtcdWrittenBytes, EtcdPeakBytes int64
	// EtcdFull is whether etcd ever raised its space alarm, which stops timestamps.
	EtcdFull bool
	// Rejected counts the pullers' registrations and pages that were refused on arrival.
	Rejected int64
	// WorstRetries is the most rejected requests in any 5 s.
	WorstRetries Retries
	// MostReads is the most reads of one shard that one puller began in any 5 s.
	MostReads    Retries
	FeedOpenings []FeedOpening
	Repeats      []Repeat
	// LongestWait is the longest wait that has ended. OpenWaits have not, which
	// is right only for shards that nobody subscribes to any more.
	LongestWait Wait
	OpenWaits   []Wait
	// Congested counts the times that a node's send quota ended a shard's registrations.
	Congested int64
	// RawFailures counts the times that a write to a key beginning with r did.
	RawFailures int64
	// LateChanges counts background changes that a node applied over a second
	// late for want of CPU. The store did not achieve those.
	LateChanges int64
	// ClientChanges counts the rows that store clients committed.
	ClientChanges int64
}

// Page is the first snapshot page that a shard served at some timestamp.
type Page struct {
	Span workload.Span
	At   uint64
}

// Commit is a change that a store client committed.
type Commit struct {
	Key, Value        []byte
	Delete            bool
	StartTS, CommitTS uint64
	// Unfed is set if its txn_source kept it from the feed.
	Unfed bool
}
