package destination

// Log is a Writer that stores no position, but can tell by its offsets whether the destination still has what it was given.
type Log interface {
	Writer
	// Ends says how far the destination has confirmed it. Each acknowledgement stores that, for Part.AckedEnds, so it must be short.
	Ends() []byte
}
