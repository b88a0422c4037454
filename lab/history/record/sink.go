package record

// Destination is a kind of sink.
type Destination string

// The destinations.
const (
	Webhook  Destination = "webhook"
	Kafka    Destination = "kafka"
	Files    Destination = "files"
	Postgres Destination = "postgres"
	// Consume is the output of `fairfeed consume`, which is no sink but can be judged like one.
	Consume Destination = "consume"
)

// Sink is a subscription that the cluster delivers. Its create asks for a snapshot.
type Sink struct {
	Subscription   string
	Destination    Destination
	PreviousValues bool
	Epochs         []Epoch
	// Left says that the destination was owed nothing more in the end: the sink had moved to another,
	// or was deleted and its export had become too old to import, or the folder was restored.
	Left bool
	// Acknowledged says that a status has shown a position past the start, while the sink was here.
	Acknowledged bool
	// Reread says that it is the last record's folder, read again from the start after a restore.
	Reread bool
	// Partitions is the number that a Kafka topic has, and 1 for any other destination.
	Partitions int
	// Deliveries are in the order in which a reader of the destination met them. A table has Reads instead.
	Deliveries []Delivery
	Reads      []Read
}

// Cause is a kind of call that begins an epoch.
type Cause string

// The causes.
const (
	Created  Cause = "create"
	Sought   Cause = "seek"
	Changed  Cause = "change"
	Imported Cause = "import"
	// Recovered is whatever gave it an epoch after a loss of etcd. It has the fields of an import.
	Recovered Cause = "recovery"
	// Moved begins the record of a sink's later destination.
	Moved Cause = "move"
)

// Epoch is a sink's subscription from one create, seek, change or import until the next.
type Epoch struct {
	Cause Cause
	// Earliest and Latest are store timestamps, taken before and after the call.
	Earliest, Latest uint64
	// Edit has the call's period, and the keys and parts that it left, whatever its cause.
	Edit
	// Generation, StartTS and Rolling are those of the last create or seek.
	Generation, StartTS uint64
	Rolling             bool
	// Restores is, for an import, the index of the epoch that was exported, and ExportedTS has the position of each part in the export.
	Restores   int
	ExportedTS []uint64
	// NoSnapshot says that a seek or a move asked for none. AckedTS is then the lowest position that was acknowledged before the call.
	NoSnapshot bool
	AckedTS    uint64
}

// Version orders the rows and clears of one key, by docs/sinks.md#the-readers-rule.
type Version struct{ Epoch, TS uint64 }

// Below reports whether v is the lower version.
func (v Version) Below(other Version) bool {
	return v.Epoch < other.Epoch || v.Epoch == other.Epoch && v.TS < other.TS
}

// Delivery is a webhook's request, a record in Kafka, or a marker with the files that it lists.
// Clears come before its rows, and Watermark after them.
type Delivery struct {
	At        Time
	Epoch     uint64
	Partition int `json:",omitempty"`
	// Part, Parts, Generation and Session are 0 for a row in Kafka, which does not tell.
	Part, Parts         int
	Generation, Session uint64
	// RequestID is a webhook's.
	RequestID string `json:",omitempty"`
	// ResumeTS is a marker's.
	ResumeTS  uint64    `json:",omitempty"`
	Clears    []Cleared `json:",omitempty"`
	Rows      []Row     `json:",omitempty"`
	Watermark uint64    `json:",omitempty"`
}

// Cleared is one range of a clear.
type Cleared struct {
	Keys     Share
	BeforeTS uint64
}

// Read is what one transaction saw of a PostgreSQL sink's two tables.
type Read struct {
	Period
	Progress []Progress
	// Restored says that both tables were put back from a backup since the read before.
	Restored bool `json:",omitempty"`
	// Rows holds only what differs from the read before: a Put for a new or changed row, and a Delete for one that has gone.
	Rows []Row `json:",omitempty"`
}

// Progress is a row of the progress table. A null is 0.
type Progress struct {
	Part                 int
	Watermark, Partial   uint64
	Generation, Division uint64
}

// Reached is how far the part has come, whether or not it is whole.
func (p Progress) Reached() uint64 { return max(p.Watermark, p.Partial) }
