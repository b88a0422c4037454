package destination

// Watchful is a Writer that may find its copy wrong in a way that writing on does not mend.
type Watchful interface {
	// Flaw is asked after each Flush. It says what is wrong and how to mend it, or returns nil.
	Flaw() error
}
