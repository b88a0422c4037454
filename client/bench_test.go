package client

import (
	"fmt"
	"math"
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/change"
)

// BenchmarkChanges shows what the check of the lease costs for each row.
func BenchmarkChanges(b *testing.B) {
	const rows = 1000
	var encoded []byte
	for i := range rows {
		encoded = change.Append(encoded, &Change{Key: fmt.Append(nil, "order/", i), Value: make([]byte, 100), CommitTS: 1, Op: Put})
	}
	stream := &Stream{life: b.Context(), lease: new(lease)}
	stream.lease.lapses.Store(math.MaxInt64)
	for name, event := range map[string]Event{"peek": {encoded: encoded}, "leased": {handout: &handout{stream: stream, encoded: encoded}}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for range event.Changes() {
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/rows, "ns/row")
		})
	}
}
