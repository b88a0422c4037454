package control

import (
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// Usage is the work that pullers have had nodes do. It leaves out the first
// endpoint, where the lab's own clients are.
type Usage struct {
	// PageBytes counts the keys and values of snapshot pages. LargestPageBytes
	// is the most in one that a node built, whether or not its reader waited for it.
	PageBytes, LargestPageBytes int64
	// FeedBytes counts all that feed streams carried, and CatchupBytes the part that catch-ups read.
	FeedBytes, CatchupBytes int64
	// LiveBytes counts the live rows, errors and resolved timestamps that were queued on feed
	// streams, and LiveChanges the commits among them. Together they say what a change costs.
	LiveBytes, LiveChanges int64
	// StatusChecks counts the calls of KvCheckTxnStatus.
	StatusChecks int64
	// Feeds counts the feed streams that were opened, and FreshLockScans the calls of KvScanLock
	// that name a timestamp. TiKV logs about ten lines for the one, and a warning for the other.
	Feeds, FreshLockScans int64
	// Wakes counts the hibernated shards that registrations and reads woke. PeakWakes is the most in one second on one node.
	Wakes, PeakWakes int64
	// PeakPageThreads is the most threads of one node's read pool that pages held at once. DelayedReads
	// counts the gets that found all of them taken. Both include the lab's own clients.
	PeakPageThreads, DelayedReads int64
	// DeletedRowsWalked counts the deleted rows that pages passed over.
	DeletedRowsWalked int64
	// WalkedBytes is what catch-ups read without sending it, because their checkpoints were old.
	WalkedBytes int64
	// HistoryReads counts the pullers' catch-ups that began over HistoryAge back.
	HistoryReads int64
	// FailedSends counts the shards whose other registrations were ended by a write for a broken stream.
	FailedSends int64
	// ToPullers is by puller. It ends with the last that was sent anything.
	ToPullers []Sent
	// PageClasses counts snapshot pages by how they were asked for.
	PageClasses map[PageClass]int64
	// Rows is the messages with live rows or errors.
	Rows, Resolved, Catchups, Pages Messages
}

// HistoryAge is longer than a registration waits in a cold start.
const HistoryAge = 20 * time.Second

// Sent is the encoded bytes of the feeds' messages and the pages that went to a puller, before any compression.
// The crossing bytes are the part that came from nodes in other zones.
type Sent struct{ Feeds, Pages, CrossingFeeds, CrossingPages int64 }

// AddSent adds to what a puller was sent.
func (u *Usage) AddSent(puller int, more Sent) {
	if missing := puller + 1 - len(u.ToPullers); missing > 0 {
		u.ToPullers = append(u.ToPullers, make([]Sent, missing)...)
	}
	sent := &u.ToPullers[puller]
	sent.Feeds += more.Feeds
	sent.Pages += more.Pages
	sent.CrossingFeeds += more.CrossingFeeds
	sent.CrossingPages += more.CrossingPages
}

// PageClass is what lets an operator of TiKV recognize and throttle a read.
type PageClass struct {
	Priority              kvrpcpb.CommandPri
	Source, ResourceGroup string
}

// Add adds other to u.
func (u *Usage) Add(other Usage) {
	u.PageBytes += other.PageBytes
	u.LargestPageBytes = max(u.LargestPageBytes, other.LargestPageBytes)
	u.FeedBytes += other.FeedBytes
	u.CatchupBytes += other.CatchupBytes
	u.LiveBytes += other.LiveBytes
	u.LiveChanges += other.LiveChanges
	u.StatusChecks += other.StatusChecks
	u.Feeds += other.Feeds
	u.FreshLockScans += other.FreshLockScans
	u.Wakes += other.Wakes
	u.PeakWakes = max(u.PeakWakes, other.PeakWakes)
	u.PeakPageThreads = max(u.PeakPageThreads, other.PeakPageThreads)
	u.DelayedReads += other.DelayedReads
	u.DeletedRowsWalked += other.DeletedRowsWalked
	u.WalkedBytes += other.WalkedBytes
	u.HistoryReads += other.HistoryReads
	u.FailedSends += other.FailedSends
	u.Rows.add(other.Rows)
	u.Resolved.add(other.Resolved)
	u.Catchups.add(other.Catchups)
	u.Pages.add(other.Pages)
	for puller, sent := range other.ToPullers {
		u.AddSent(puller, sent)
	}
	for class, pages := range other.PageClasses {
		if u.PageClasses == nil {
			u.PageClasses = map[PageClass]int64{}
		}
		u.PageClasses[class] += pages
	}
}
