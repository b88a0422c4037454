package destination

// Identity tells one destination from another, whatever URI leads to it. The catalog keeps the first that a
// sink's writers find, and no writer goes on at a destination that has another.
type Identity struct {
	// Place differs for another destination, and for one that was deleted and made again.
	// It is empty for a Committer whose stored checkpoints are all that identifies it.
	Place string
	// Shape says how rows are written there. A reader could not tell two shapes apart, so a place never gets a second.
	Shape string
	// Partitions is the number of partitions by which keys are hashed. It stays the same when the place gains more.
	Partitions int
	// Mark tells apart topics of one Place, where brokers give them no ids. It is empty until it is known.
	Mark string
	RecordKeys
}

// RecordKeys is how keys are written in a topic with Debezium's encoding. Earlier releases wrote as the zero value says.
type RecordKeys struct {
	// SchemaName stands in for the subscription's name in a key's schema.
	SchemaName string
	// Spaced leaves a key in JSON its white space.
	Spaced bool
}

// Finding is what a check learns of a destination.
type Finding struct {
	Identity
	// Delivered says that it holds checkpoints of the subscription. Only a Committer can tell.
	Delivered bool
	// Epoch is that of the newest of them.
	Epoch uint64
	// ResumeTS is how far all its parts have come in that epoch, or 0 if that is not known.
	ResumeTS uint64
}
