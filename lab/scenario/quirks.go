package scenario

// Quirks are the store's fields beyond FORMAT.md. docs/lab-store.md describes them.
type Quirks struct {
	// RKeys holds the rows whose keys begin with r.
	RKeys      Range  `yaml:"r_keys"`
	RKeyWrites string `yaml:"r_key_writes"`
}

// The values of Quirks.RKeyWrites: what a live write to a key that begins with r does to the feed.
const (
	Mixed  = "mixed"
	Missed = "missed"
	Fatal  = "fatal"
)

func defaultQuirks() Quirks { return Quirks{RKeyWrites: Mixed} }

func (v *validator) quirks() {
	q := v.Store.Quirks
	v.place = "store"
	if q.RKeys != (Range{}) {
		v.keyRange(q.RKeys)
	}
	v.oneOf("r_key_writes", q.RKeyWrites, Mixed, Missed, Fatal)
	for _, w := range v.Writes {
		v.place = where(w.Line)
		v.require(w.Flushes == 0 || w.Clients > 0 && w.TxnRows > 1, "flushes needs clients, and txn_rows of 2 or more")
	}
}
