package sinks

import (
	"fmt"
	"sync"

	"github.com/fairfeed/fairfeed/lab/workload"
)

// audit holds what a destination delivered against the store's truth.
type audit struct {
	truth *workload.Workload
	// The subscription covers every key, with a snapshot, and has acknowledged the changes above start, up to end.
	start, end              uint64
	once, previous, rolling bool

	mu   sync.Mutex
	keys map[string]*keyAudit
	// sequences counts the partitions, parts or streams, and watermarked those in which a watermark came.
	sequences, watermarked int
	records, repeats       int
	faults                 []string
}

// keyAudit counts in versions, of which a key's n-th change makes the n-th.
type keyAudit struct {
	sequence int
	changes  map[int64]bool
	rows     int
	// lastChange is of the last record that was not a snapshot row.
	lastChange, last, newest int64
}

func (a *audit) faultf(format string, args ...any) {
	a.faults = append(a.faults, fmt.Sprintf(format, args...))
}

func (a *audit) begin() func(record) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.sequences++
	sequence, watermarked := a.sequences, false
	return func(r record) {
		a.mu.Lock()
		defer a.mu.Unlock()
		if r.watermark != 0 && !watermarked {
			a.watermarked, watermarked = a.watermarked+1, true
		}
		a.records++
		if fault := a.take(r, sequence); fault != "" {
			a.faultf("%s of key %q at %d: %s", r.op, r.key, r.commitTS, fault)
		}
	}
}

func (a *audit) take(r record, sequence int) (fault string) {
	history, _ := a.truth.Find(r.key)
	version := history.Value(history.At(r.commitTS))
	k := a.keys[string(r.key)]
	if k == nil {
		k = &keyAudit{sequence: sequence, changes: map[int64]bool{}, lastChange: history.At(a.start)}
		a.keys[string(r.key)] = k
	}
	wentBack := version.N < k.newest
	k.last, k.newest = version.N, max(k.newest, version.N)
	switch {
	case k.sequence != sequence:
		return "the key is in two partitions"
	case version.Delete != (r.op == "delete") || !version.HasValue(r.value):
		return "not the true value"
	case r.op == "snapshot":
		// After a crash, a rolling snapshot may read a row again, but never as of an earlier time.
		k.rows++
		if a.once && (wentBack || k.rows > 1 && !a.rolling) {
			return "it came twice, or after a later change"
		}
		return ""
	}
	before, repeated := k.lastChange, k.changes[version.N]
	k.lastChange, k.changes[version.N] = version.N, true
	if repeated {
		a.repeats++
	}
	switch {
	case history.CommitTS(version.N) != r.commitTS:
		return "no such change was committed"
	case a.previous && !history.Value(version.N-1).HasValue(r.previous):
		return "not the true previous value"
	case a.once && (repeated || wentBack):
		return "it came twice, or after a later row"
	case !repeated && r.commitTS <= r.watermark:
		return fmt.Sprintf("it first came after the watermark %d", r.watermark)
	case version.N > before+1:
		// A replay may go back, and then repeats every later change. A former owner's write does not.
		return fmt.Sprintf("version %d follows version %d", version.N, before)
	}
	return ""
}

// finish looks at every key for what never came, and for a stale ending.
func (a *audit) finish() {
	for history := range a.truth.Histories(nil, nil) {
		key, first, last := history.AppendKey(nil), history.At(a.start), history.At(a.end)
		k := a.keys[string(key)]
		if k == nil {
			if first != last || !history.Deleted(last) {
				a.faultf("key %q never came", key)
			}
			continue
		}
		for n := first + 1; n <= last; n++ {
			if !k.changes[n] {
				a.faultf("key %q lost its change at %d", key, history.CommitTS(n))
			}
		}
		if k.last < k.newest {
			a.faultf("key %q ends on version %d, after %d", key, k.last, k.newest)
		}
	}
	if a.watermarked != a.sequences {
		a.faultf("only %d of %d partitions or parts had a watermark", a.watermarked, a.sequences)
	}
}
