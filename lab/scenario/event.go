package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// Event is one entry of the timeline. Do says which other fields count.
type Event struct {
	At    Seconds `yaml:"at_s"`
	Do    string  `yaml:"do"`
	Over  Seconds `yaml:"over_s"`
	Every Seconds `yaml:"every_s"`
	Times int     `yaml:"times"`
	For   Seconds `yaml:"for_s"`

	// Subscription also holds the Range, Parts, MaxRowsPerS and Line of the
	// events that create nothing.
	Subscription `yaml:",inline"`
	Start        string   `yaml:"start"`
	Ago          Seconds  `yaml:"ago_s"`
	Subs         Selector `yaml:"subs"`
	Change       `yaml:",inline"`

	Table string `yaml:"table"`

	Stream      string  `yaml:"stream"`
	ChangesPerS float64 `yaml:"changes_per_s"`
	Rows        int     `yaml:"rows"`
	Open        Seconds `yaml:"open_s"`
	Outcome     string  `yaml:"outcome"`
	DeleteShare float64 `yaml:"delete_share"`

	Shards int     `yaml:"shards"`
	Nodes  Nodes   `yaml:"nodes"`
	Step   Seconds `yaml:"step_s"`
	Down   Seconds `yaml:"down_s"`

	Pullers   []int    `yaml:"pullers"`
	Direction string   `yaml:"direction"`
	From      []string `yaml:"from"`
	Disk      string   `yaml:"disk"`
	MbitS     float64  `yaml:"mbit_s"`

	Slowness `yaml:",inline"`

	Until   Seconds `yaml:"until_s"`
	MeanGap Seconds `yaml:"mean_gap_s"`
}

// The values of Event.Do.
const (
	CreateSubscription = "create_subscription"
	DeleteSubscription = "delete_subscription"
	SetWriteRate       = "set_write_rate"
	Transaction        = "transaction"
	ChangeLeaders      = "change_leaders"
	Move               = "move"
	Split              = "split"
	Merge              = "merge"
	SilenceShards      = "silence_shards"
	RepeatCommit       = "repeat_commit"
	InvertCommits      = "invert_commits"
	RollingRestart     = "rolling_restart"
	KillNode           = "kill_node"
	RestartNode        = "restart_node"
	PauseNode          = "pause_node"
	Partition          = "partition"
	IsolatePuller      = "isolate_puller"
	IsolateNode        = "isolate_node"
	KillPlacement      = "kill_placement"
	PausePlacement     = "pause_placement"
	AddPuller          = "add_puller"
	StopPuller         = "stop_puller"
	RandomFaults       = "random_faults"
	KillPuller         = "kill_puller"
	PausePuller        = "pause_puller"
	SavePullerDisk     = "save_puller_disk"
	RestartPuller      = "restart_puller"
	LimitLink          = "limit_link"
	KillConsumer       = "kill_consumer"
	RestartConsumer    = "restart_consumer"
	PauseConsumer      = "pause_consumer"
	SetPriority        = "set_priority"
	SetConsumerRate    = "set_consumer_rate"
)

// The values of Event.Start.
const (
	StartSnapshot = "snapshot"
	StartRolling  = "rolling"
	StartPast     = "past"
)

// eventFields lists what each event takes beside at_s, do, over_s, every_s and times.
var eventFields = map[string]fields{
	CreateSubscription: {"id range", "by_name count stride max_rows_per_s pieces cover parts via priority keys_only start ago_s for_s"},
	ChangeSubscription: {"subs", "add remove rescan parts"},
	SetPriority:        {"subs priority", ""},
	DeleteSubscription: {"subs", ""},
	SetWriteRate:       {"stream changes_per_s", "for_s"},
	Transaction:        {"range rows", "open_s outcome delete_share"},
	AddColumn:          {"table", ""},
	TruncateTable:      {"table range", ""},
	AddPartition:       {"table range", ""},
	ChangeLeaders:      {"range shards", ""},
	Move:               {"range shards", ""},
	Split:              {"range shards", "parts"},
	Merge:              {"range shards", "parts"},
	SilenceShards:      {"range shards", "for_s"},
	RepeatCommit:       {"range", "shards"},
	InvertCommits:      {"range", "shards"},
	Ingest:             {"range shards rows", ""},
	DeleteRange:        {"range shards", ""},
	LoseShards:         {"range shards", ""},
	Flashback:          {"range shards for_s", ""},
	ReplacePlacement:   {"for_s", ""},
	RollingRestart:     {"nodes step_s down_s", ""},
	KillNode:           {"nodes", "for_s"},
	RestartNode:        {"nodes", ""},
	PauseNode:          {"nodes", "for_s"},
	Partition:          {"pullers nodes", "direction for_s"},
	IsolatePuller:      {"pullers from", "for_s"},
	IsolateNode:        {"nodes", "for_s"},
	KillPlacement:      {"", "for_s"},
	PausePlacement:     {"", "for_s"},
	AddPuller:          {"pullers", "for_s"},
	StopPuller:         {"pullers", "for_s"},
	RandomFaults:       {"until_s mean_gap_s", "faults"},
	KillPuller:         {"pullers", "for_s"},
	PausePuller:        {"pullers", "for_s"},
	SavePullerDisk:     {"pullers", ""},
	RestartPuller:      {"pullers", "disk"},
	LimitLink:          {"pullers mbit_s", "for_s"},
	LimitCPU:           {"pullers", "share cores for_s"},
	AddRivals:          {"pullers share", "for_s"},
	LimitFlows:         {"pullers mbit_s", "for_s"},
	LosePackets:        {"pullers share", "for_s"},
	SlowPlacement:      {"fsync_ms", "for_s"},
	KillConsumer:       {"subs", "for_s"},
	RestartConsumer:    {"subs", ""},
	PauseConsumer:      {"subs", "for_s"},
	SetConsumerRate:    {"subs max_rows_per_s", "for_s"},
}

// String names the event and whatever it is aimed at.
func (e Event) String() string {
	words := []string{e.Do, e.ID, e.Subs.String(), e.Stream}
	if len(e.Pullers) > 0 {
		words = append(words, fmt.Sprint(e.Pullers))
	}
	if e.Nodes != (Nodes{}) {
		words = append(words, fmt.Sprintf("[%d,%d)", e.Nodes[0], e.Nodes[1]))
	}
	words = append(append(words, e.Direction, e.Disk), e.From...)
	return strings.Join(slices.DeleteFunc(words, func(w string) bool { return w == "" }), " ")
}

// Occurrences returns the timeline in time order, with each repetition of an
// event, and each random fault, as an event of its own. Events at one time
// keep the file's order.
func (s *Scenario) Occurrences() []Event {
	var events []Event
	for _, e := range s.Timeline {
		for i := range e.Times {
			once := s.walk(e, i)
			once.At, once.Times = e.At+Seconds(i)*e.Every, 1
			if e.Do == RandomFaults {
				once.Until += once.At - e.At
				events = append(events, s.drawFaults(once, len(events))...)
			} else {
				events = append(events, once)
			}
		}
	}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	return events
}

// MaxPullers is one more than the highest puller number that the run can use.
func (s *Scenario) MaxPullers() int {
	n := s.Pullers.Count
	for _, e := range s.Timeline {
		if e.Do == AddPuller && len(e.Pullers) > 0 {
			n = max(n, slices.Max(e.Pullers)+1)
		}
	}
	return n
}
