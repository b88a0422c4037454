// Package scenario reads, completes and validates the files that
// scenarios/FORMAT.md describes. It holds data only: nothing here runs.
package scenario

import "time"

// Scenario is one file: a store, its load, the subscriptions, what happens to
// them and what must hold.
type Scenario struct {
	Name          string         `yaml:"name"`
	Seed          uint64         `yaml:"seed"`
	Duration      Seconds        `yaml:"duration_s"`
	Drain         Seconds        `yaml:"drain_s"`
	WallLimit     Seconds        `yaml:"wall_limit_s"`
	OrderByTable  bool           `yaml:"order_by_table"`
	Store         Store          `yaml:"store"`
	Pullers       Pullers        `yaml:"pullers"`
	Machines      []Machine      `yaml:"machines"`
	Tables        []Table        `yaml:"tables"`
	Writes        []Write        `yaml:"writes"`
	Subscriptions []Subscription `yaml:"subscriptions"`
	Timeline      []Event        `yaml:"timeline"`
	Pass          []Check        `yaml:"pass"`
}

// Seconds is the value of a field whose name ends in _s.
type Seconds float64

// Duration converts s.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// Millis is the value of a field whose name ends in _ms.
type Millis float64

// Duration converts m.
func (m Millis) Duration() time.Duration { return Seconds(m / 1000).Duration() }

// Range is a half-open key range, measured in initial shards.
type Range [2]float64

// Width is the number of initial shards that r spans.
func (r Range) Width() float64 { return r[1] - r[0] }

// Nodes is a half-open range of node numbers.
type Nodes [2]int

// Contains reports whether node is in n.
func (n Nodes) Contains(node int) bool { return n[0] <= node && node < n[1] }

// Store is the shape and cost model of the stand-in store.
type Store struct {
	Nodes  int `yaml:"nodes"`
	Shards int `yaml:"shards"`
	// Zones, unless 0, cuts the nodes into that many ranges, and gives each shard's peers one each. Followers then serve
	// stale reads, up to a timestamp that advances every SafeTSInterval.
	Zones          int     `yaml:"zones"`
	SafeTSInterval Seconds `yaml:"safe_ts_interval_s"`
	// RealisticValues makes values of words and numbers, which compress 2.8 times. It is off because random bytes
	// are the harder case. Turn it on to measure compression (journal/lab-zones.md).
	RealisticValues bool `yaml:"realistic_values"`
	// Placement is sorted and disjoint. Shards outside it use all nodes.
	Placement []Placement `yaml:"placement"`
	// Data is sorted and covers every shard exactly once, in whole shards.
	Data             []Data  `yaml:"data"`
	ResolvedInterval Millis  `yaml:"resolved_interval_ms"`
	ScanSlotsPerNode int     `yaml:"scan_slots_per_node"`
	ScanQueueLimit   int     `yaml:"scan_queue_limit"`
	InitialSetup     Millis  `yaml:"initial_setup_ms"`
	CatchupSetup     Millis  `yaml:"catchup_setup_ms"`
	ScanMiBPerSlot   float64 `yaml:"scan_mib_s_per_slot"`
	SendQuotaMiB     float64 `yaml:"send_quota_mib"`
	HistoryRetention Seconds `yaml:"history_retention_s"`
	HistoryHold      Seconds `yaml:"history_hold_s"`
	Handoff          Millis  `yaml:"handoff_ms"`
	Failover         Seconds `yaml:"failover_s"`
	RoutingStale     Millis  `yaml:"routing_stale_ms"`
	Quirks           `yaml:",inline"`
}

// NodeTime is how long a node with every slot at work needs for tasks that have so much setup time and so many bytes in all.
func (s *Store) NodeTime(setup time.Duration, bytes float64) time.Duration {
	slotTime := setup + Seconds(bytes/(s.ScanMiBPerSlot*(1<<20))).Duration()
	nodeTime := slotTime / time.Duration(s.ScanSlotsPerNode)
	if s.ScanMiBPerNode > 0 {
		return max(nodeTime, Seconds(bytes/(s.ScanMiBPerNode*(1<<20))).Duration())
	}
	return nodeTime
}

// CrowdedAbove is the number of pages and catch-ups on one node past which scan_cap limits the work that waits.
func (s *Scenario) CrowdedAbove() int { return s.Store.ScanSlotsPerNode + s.MaxPullers() }

// Placement confines the leaders of a key range to a group of nodes.
type Placement struct {
	Range Range `yaml:"range"`
	Nodes Nodes `yaml:"nodes"`
}

// Data says what rows a run of shards starts with.
type Data struct {
	Range        Range `yaml:"range"`
	RowsPerShard int   `yaml:"rows_per_shard"`
	// ValueBytes holds pairs of a size and its probability.
	ValueBytes [][2]float64 `yaml:"value_bytes"`
}

// Pullers describes the fairfeed processes.
type Pullers struct {
	Count     int      `yaml:"count"`
	Zones     int      `yaml:"zones"`
	Cores     int      `yaml:"cores"`
	MemoryGiB float64  `yaml:"memory_gib"`
	DiskGiB   float64  `yaml:"disk_gib"`
	Flags     []string `yaml:"flags"`
	Limits    `yaml:",inline"`
}

// Write is an open-loop stream of changes. With Clients it is written through
// the official store client; otherwise it is background data.
type Write struct {
	ID            string  `yaml:"id"`
	Range         Range   `yaml:"range"`
	ChangesPerS   float64 `yaml:"changes_per_s"`
	ZipfS         float64 `yaml:"zipf_s"`
	HotKeys       int     `yaml:"hot_keys"`
	HotShare      float64 `yaml:"hot_share"`
	DeleteShare   float64 `yaml:"delete_share"`
	TxnRows       int     `yaml:"txn_rows"`
	TxnOpen       Millis  `yaml:"txn_ms"`
	RollbackShare float64 `yaml:"rollback_share"`
	Clients       int     `yaml:"clients"`
	Flushes       int     `yaml:"flushes"`
	Pessimistic   bool    `yaml:"pessimistic"`
	Line          int     `yaml:"-"`
}

// The bases of a check, from the most binding to the merely informative.
const (
	Promise = "promise"
	Derived = "derived"
	Goal    = "goal"
	Report  = "report"
)

// Check is one entry of the pass list.
type Check struct {
	Check string   `yaml:"check"`
	Basis string   `yaml:"basis"`
	Subs  Selector `yaml:"subs"`
	// Window is the whole timeline unless the file narrows it.
	Window       [2]Seconds `yaml:"window_s"`
	Stat         string     `yaml:"stat"`
	UnderS       Seconds    `yaml:"under_s"`
	Under        float64    `yaml:"under"`
	By           Seconds    `yaml:"by_s"`
	Within       Seconds    `yaml:"within_s"`
	MaxShare     float64    `yaml:"max_share"`
	MaxRewinds   *int       `yaml:"max_rewinds"`
	MinAccepted  int        `yaml:"min_accepted"`
	PerShardPerS float64    `yaml:"per_shard_per_s"`
	Said         *bool      `yaml:"said"`
	Line         int        `yaml:"-"`
}

// checkFields lists what each check takes beside check and basis.
var checkFields = map[string]fields{
	"safety":             {"", "subs"},
	"lag":                {"under_s", "subs window_s stat"},
	"excess_lag":         {"under_s", "subs window_s stat"},
	"row_latency":        {"under_s", "subs window_s stat"},
	"recovered":          {"by_s", "subs"},
	"fresh_after_faults": {"within_s", "subs"},
	"live":               {"by_s", "subs"},
	"go_live_ratio":      {"under", "subs"},
	"spare_ratio":        {"under", "subs"},
	"over_capacity":      {"", "subs window_s said"},
	"task_wait":          {"under_s", "subs"},
	"scan_cap":           {"", ""},
	"duplicates":         {"", "subs max_share max_rewinds"},
	"no_silent_stall":    {"within_s", "subs"},
	"scan_estimate":      {"under_s", "subs window_s"},
	"consumer_wait":      {"under_s", "subs window_s"},
	"served_or_error":    {"by_s", "subs"},
	"admission":          {"within_s", "subs window_s min_accepted"},
	"retry_rate":         {"per_shard_per_s", ""},
	"rescan_share":       {"max_share", "subs"},
	"store_passes":       {"under", "subs"},
	"history_reads":      {"under", ""},
	"gc_hold":            {"under_s", ""},
	"spread":             {"max_share", "subs"},
	"released":           {"", "window_s"},
	"drained":            {"", "subs"},
	"puller_limits":      {"", ""},
	"cold_start":         {"under_s", ""},
	"zone_crossings":     {"under", ""},
	"page_crossings":     {"max_share", "window_s"},
	"flat":               {"under", "window_s"},
}
