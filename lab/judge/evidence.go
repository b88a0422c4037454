// Package judge turns what a run measured into verdicts, figures and charts.
// It is pure: it reads the evidence and nothing else. Times are seconds since time 0.
package judge

import (
	"fmt"

	"github.com/fairfeed/fairfeed/lab/check"
	"github.com/fairfeed/fairfeed/lab/report"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/shaper"
	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// Evidence is what the machines of a run measured.
type Evidence struct {
	Traces   []Trace
	Pullers  []Puller
	Machines []Machine
	Cores    []Cores
	// Store comes from the placement machine alone.
	Store *Store
	// Queues has the pullers' own count of waiting tasks by class. It is plotted, never judged.
	Queues                  []report.Series
	StoreCPUS, ConsumerCPUS float64
	ColdStartS              float64
	// These add up the peaks of the store's processes, and of those that check.
	StorePeakRSSBytes, CheckerPeakRSSBytes int64
	// Crossings is since time 0.
	Crossings Crossings
	// Invalid lists what went wrong with the lab itself.
	Invalid []string
}

// Add merges another machine's evidence into e.
func (e *Evidence) Add(other Evidence) {
	e.Traces = append(e.Traces, other.Traces...)
	e.Pullers = append(e.Pullers, other.Pullers...)
	e.Machines = append(e.Machines, other.Machines...)
	e.Cores = append(e.Cores, other.Cores...)
	e.Queues = append(e.Queues, other.Queues...)
	e.Invalid = append(e.Invalid, other.Invalid...)
	e.StoreCPUS += other.StoreCPUS
	e.ConsumerCPUS += other.ConsumerCPUS
	e.StorePeakRSSBytes += other.StorePeakRSSBytes
	e.CheckerPeakRSSBytes += other.CheckerPeakRSSBytes
	e.Crossings = Crossings{e.Crossings.Store + other.Crossings.Store, e.Crossings.Peers + other.Crossings.Peers}
	e.ColdStartS = max(e.ColdStartS, other.ColdStartS)
	if other.Store != nil {
		e.Store = other.Store
	}
}

// Window is a closed period.
type Window [2]float64

// WindowOf converts a check's window.
func WindowOf(w [2]scenario.Seconds) Window { return Window{float64(w[0]), float64(w[1])} }

// Contains reports whether at is in w.
func (w Window) Contains(at float64) bool { return w[0] <= at && at <= w[1] }

// Store is the store's own account.
type Store struct {
	control.Record
	Zero uint64
	// End is when the record was read, and LastCommit when writes ended.
	End, LastCommit float64
	// Planned and Computed count background changes between time 0 and duration_s.
	Planned, Computed float64
	TransactionRows   int64
	// ChangeBytes adds up the keys and values of all changes since time 0, if the scenario measures zones.
	ChangeBytes int64
	// FollowedChanges counts, once each, the changes that any subscription followed.
	FollowedChanges int64
	// Outages are the times when a puller was out of reach for a reason outside the run.
	Outages []Window
	// BareReader is the CPU time of that process, if there was one.
	BareReader [][2]float64
}

// Puller is one puller as the operating system saw it, over all its restarts.
type Puller struct {
	Index   int
	Address string
	// Host is its address on its link, if it has one of the lab's making.
	Host string
	// Cores is how many it can use at once.
	Cores                       float64
	CPUS                        float64
	PeakRSSBytes, PeakDiskBytes int64
	// Starts holds when each of its processes was started, in order.
	Starts []float64
	// Exits describes each time that it ended unprompted.
	Exits []string
	// These are pairs of a time and a value. LiveHeap and Goroutines are the Go runtime's own word.
	CPU, RSS, LiveHeap, Goroutines [][2]float64
	// Demand is the seconds for which its threads have run or, unless it has rivals, waited for a core.
	Demand [][2]float64
	// RivalCPU is the CPU time that one rival on each of its cores has had, which is also its own fair share.
	RivalCPU [][2]float64
	Quotas   []Quota
	Link     Link
}

// Quota is a period in which an event left a puller only so many cores.
type Quota struct {
	Window Window
	Cores  float64
}

// Machine is one of the scenario's storage or consumer machines.
type Machine struct {
	scenario.Machine
	// Host and Link are empty unless it has a link.
	Host string
	Link Link
}

// Link holds the samples of a link, in time order.
type Link []LinkSample

// LinkSample is a link at one moment.
type LinkSample struct {
	At float64
	// BytesPerS is the limit, or 0.
	BytesPerS float64
	// Flows holds the inbound one, then the outbound.
	Flows [2]shaper.Flow
	// FullFlows holds the routes on which a connection has reached its own limit since the last sample.
	FullFlows []shaper.Route
	// Lost counts the packets that lose_packets has cost so far.
	Lost int64
}

// Trace is the life of one consumer: a subscription, or one part of it.
type Trace struct {
	scenario.Member
	// Serial tells apart subscriptions that reuse an id.
	Serial, Part int
	Standing     bool
	// Snapshot is set for a Rolling one too.
	Snapshot, Rolling bool
	// Spans are the rows that it follows throughout, and Terms those that a DDL brings or takes.
	Spans []workload.Span
	Terms []Term
	// StartTS is the timestamp after which it is owed changes.
	StartTS uint64

	// Answered is Requested's counterpart; Ended is its deletion or the run's end.
	Requested, Answered, Ended float64
	Accepted, Deleted          bool
	// FirstLive is when a standing one first was, which is before time 0.
	FirstLive float64
	// Error is a refusal or a stream's final error, and ErrorAt when it came.
	Error   string
	ErrorAt float64

	// ReceivedBytes is all that it read from its sockets, and CrossedBytes what went between it and other zones since time 0.
	ReceivedBytes, CrossedBytes int64
	Tally                       check.Tally
	Samples                     []Sample
	Statuses                    []Status
	// Latencies holds the row latency in each window that a check or figure needs.
	Latencies  map[Window]Latency
	ScanFloorS float64
	// PageWaitS is the longest that a shard waited for its first snapshot page.
	PageWaitS float64
	// Burdens holds, by node, the shards that had had no page when the last fault ended.
	Burdens map[int]control.Burden
}

// Term is some rows, and the times between which they are in use.
type Term struct {
	Span        workload.Span
	From, Until float64
}

// Name identifies the consumer in messages.
func (t *Trace) Name() string {
	if t.Parts > 1 {
		return fmt.Sprintf("%s/%d", t.ID, t.Part)
	}
	return t.ID
}

// Sample is a consumer at one moment.
type Sample struct {
	At float64
	// Lag counts from the subscription's start until there is a watermark.
	Lag, StoreLag float32
	Watermark     uint64
	// Rows and SnapshotRows are the distinct ones so far.
	Rows, SnapshotRows int64
	// LacksOnlyRows marks an unfinished rolling snapshot whose changes are fresh. More changes are then no progress.
	LacksOnlyRows bool
}

// LiveLag is the lag under which a subscription is fresh.
const LiveLag = 5

// Live reports whether the snapshot is whole, as any watermark says, and the lag small.
func (s Sample) Live() bool { return s.Watermark != 0 && s.Lag < LiveLag }

// Status is what the product said of a subscription that was not yet live, or was over capacity.
type Status struct {
	At float64
	// Reasons are those of the subscription, its pacing, its stream and its slowest shards.
	Reasons []string
	// Scanning says that it described a scan, with the time left and the time spent waiting for the consumer.
	Scanning             bool
	LeftS, ConsumerWaitS float64
	// HeldBack is what announced pacing had not yet released.
	HeldBack []workload.Span
}

// Latency is the time from commit to first receipt, in seconds.
type Latency struct{ P50, P99, Max float64 }
