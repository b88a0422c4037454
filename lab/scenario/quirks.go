package scenario

import (
	"cmp"
	"fmt"
	"slices"
)

// Quirks are the store's fields beyond FORMAT.md. docs/internals/lab-store.md describes
// them, and says which are on by default.
type Quirks struct {
	// RKeys holds the rows whose keys begin with r.
	RKeys      Range  `yaml:"r_keys"`
	RKeyWrites string `yaml:"r_key_writes"`

	LateFirstListing   bool    `yaml:"late_first_listing"`
	LeaderCheckTimeout Seconds `yaml:"leader_check_timeout_s"`
	// Hibernation is how long an idle shard takes to miss its dead leader, unless a follower is asked for it.
	Hibernation Seconds `yaml:"hibernation_s"`

	// CatchupWaitsForBacklog makes a catch-up wait, in its slot, until all that its stream had queued is sent.
	CatchupWaitsForBacklog bool `yaml:"catchup_waits_for_backlog"`
	// ScanMiBPerNode is the reading speed that a node's slots share, or 0 for no such limit.
	ScanMiBPerNode float64 `yaml:"scan_mib_s_per_node"`
	// StreamTimeout is how long a node waits for a client that takes no bytes or answers no ping, or 0 for ever.
	StreamTimeout Seconds `yaml:"stream_timeout_s"`

	// LateSettingsAcks makes a node acknowledge HTTP/2 settings only with its next write, as gRPC's C core 1.44 does.
	LateSettingsAcks bool `yaml:"late_settings_acks"`
	// RoundTime is what a round of resolved timestamps takes. The interval begins when the round has ended.
	RoundTime Millis `yaml:"round_time_ms"`
	// FailedSendEndsShard lets a write that was meant for a broken stream end its shard's registrations for every client.
	FailedSendEndsShard bool `yaml:"failed_send_ends_shard"`
	// CoresPerNode sizes a node's read pool. See Store.Cores for 0.
	CoresPerNode int `yaml:"cores_per_node"`
	// FullCatchupAfter is the age of a checkpoint from which a catch-up walks all of its range, or 0 for never.
	FullCatchupAfter Seconds `yaml:"full_catchup_after_s"`

	EtcdHistory  Seconds `yaml:"etcd_history_s"`
	EtcdQuotaMiB float64 `yaml:"etcd_quota_mib"`
	// HoldCost is what an update of a GC hold takes for each hold that exists.
	HoldCost Millis `yaml:"hold_cost_ms"`
	// GCInterval is the time between collections, or 0 if they follow each other closely.
	GCInterval Seconds `yaml:"gc_interval_s"`
	// CollectorIgnoresHolds stands for an application that sets the GC safepoint itself, with no TiDB.
	CollectorIgnoresHolds bool `yaml:"collector_ignores_holds"`

	// Version is placement's release. See NodeVersion for TiKVVersion.
	Version     string `yaml:"version"`
	TiKVVersion string `yaml:"tikv_version"`
	APIVersion  int    `yaml:"api_version"`
	TiFlash     bool   `yaml:"tiflash"`
	// UnencodedBoundary is the initial shard whose start key cannot be decoded, or 0.
	UnencodedBoundary int `yaml:"unencoded_boundary"`
	// CompressPages makes nodes gzip snapshot pages.
	CompressPages bool `yaml:"compress_pages"`
	// CompressFeeds does the same for feeds.
	CompressFeeds bool `yaml:"compress_feeds"`
}

// The values of Quirks.RKeyWrites: what a live write to a key that begins with r does to the feed.
const (
	Mixed  = "mixed"
	Missed = "missed"
	Fatal  = "fatal"
)

// The store's events beyond FORMAT.md.
const (
	Ingest           = "ingest"
	DeleteRange      = "delete_range"
	LoseShards       = "lose_shards"
	Flashback        = "flashback"
	ReplacePlacement = "replace_placement"
)

const latestRelease = "8.5.8"

func defaultQuirks() Quirks {
	return Quirks{
		RKeyWrites: Mixed, EtcdHistory: 60, EtcdQuotaMiB: 8 << 10, Version: latestRelease, APIVersion: 1,
		RoundTime: 10, FullCatchupAfter: 3600,
		LateSettingsAcks: true, StreamTimeout: 3, FailedSendEndsShard: true,
	}
}

// Cores returns those of a node: by default TiKV's recommended 16, or enough that its slots are half of its read pool.
func (s *Store) Cores() int { return cmp.Or(s.CoresPerNode, max(16, (5*s.ScanSlotsPerNode+1)/2)) }

// ReadThreads returns the size of a node's read pool, by TiKV's default.
func (s *Store) ReadThreads() int { return max(4, s.Cores()*4/5) }

// NodeVersion returns the release that the nodes claim.
func (q *Quirks) NodeVersion() string { return cmp.Or(q.TiKVVersion, latestRelease) }

// AtLeast reports whether version is a given release, or a later one.
func AtLeast(version string, parts ...int) bool {
	release, _ := parseRelease(version)
	return slices.Compare(release[:], parts) >= 0
}

func parseRelease(version string) (r [3]int, err error) {
	_, err = fmt.Sscanf(version, "%d.%d.%d", &r[0], &r[1], &r[2])
	return r, err
}

func (v *validator) quirks() {
	q := v.Store.Quirks
	v.place = "store"
	if q.RKeys != (Range{}) {
		v.keyRange(q.RKeys)
	}
	v.oneOf("r_key_writes", q.RKeyWrites, Mixed, Missed, Fatal)
	v.require(q.EtcdHistory >= 1 && q.EtcdQuotaMiB > 0, "etcd_history_s must be at least 1, and etcd_quota_mib positive")
	const maxTimeoutS = 24 * 3600
	v.require(q.StreamTimeout <= maxTimeoutS, "stream_timeout_s is at most %d", maxTimeoutS)
	for field, version := range map[string]string{"version": q.Version, "tikv_version": q.NodeVersion()} {
		_, err := parseRelease(version)
		v.require(err == nil, "%s is %q, not a release such as 8.5.0", field, version)
	}
	v.require(q.APIVersion == 1 || q.APIVersion == 2, "api_version is 1 or 2")
	v.require(q.UnencodedBoundary < max(v.Store.Shards, 1), "unencoded_boundary is not one of the store's %d shards", v.Store.Shards)
	for _, w := range v.Writes {
		v.place = where(w.Line)
		v.require(w.Flushes == 0 || w.Clients > 0 && w.TxnRows > 1, "flushes needs clients, and txn_rows of 2 or more")
		v.require(!w.Pessimistic || w.Clients > 0 && w.Flushes == 0, "pessimistic needs clients, and no flushes")
	}
	needsOldPorts := slices.ContainsFunc(v.Timeline, func(e Event) bool {
		return e.Do == KillPlacement || e.Do == RandomFaults || slices.Contains(e.From, "placement")
	})
	for _, e := range v.Timeline {
		v.place = where(e.Line)
		v.require(e.Do != Ingest || e.Rows > 0 && e.Rows <= maxExpansion, "rows must be from 1 to %d", maxExpansion)
		v.require(e.Do != ReplacePlacement || !needsOldPorts, "replace_placement cannot be combined with killing placement, isolating pullers from it, or random_faults")
	}
}
