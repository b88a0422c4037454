package record

// Destination is a kind of sink.
type Destination string

// The destinations.
const (
	Webhook Destination = "webhook"
	Kafka   Destination = "kafka"
	Files   Destination = "files"
)

// Sink is a subscription that the cluster delivers. Each of its generations begins with a snapshot, and has no streams.
type Sink struct {
	Destination Destination
	Generations []*Generation
	// Deliveries are in the order in which a reader of the destination met them.
	Deliveries []Delivery
}

// Delivery is a webhook's request, a record in Kafka, or a marker with the files that it lists.
// Clear comes before its rows, and Watermark after them.
type Delivery struct {
	At Time
	// Part, Generation and Session are 0 for a row in Kafka, which does not tell.
	Part                int
	Generation, Session uint64
	// RequestID is a webhook's.
	RequestID string `json:",omitempty"`
	// ResumeTS is a marker's.
	ResumeTS  uint64 `json:",omitempty"`
	Clear     *Share `json:",omitempty"`
	Rows      []Row  `json:",omitempty"`
	Watermark uint64 `json:",omitempty"`
}
