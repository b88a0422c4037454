package kafka

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kfake"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// BenchmarkWriter is one part's ceiling, with brokers in the same process that keep or discard what they get.
func BenchmarkWriter(b *testing.B) {
	noise := make([]byte, 1<<20)
	_, _ = rand.Read(noise)
	for name, options := range map[string][]kfake.Opt{"keep": nil, "discard": {kfake.BlackholeProduce()}} {
		for _, size := range []int{100, 1024} {
			b.Run(fmt.Sprint(name, "/", size), func(b *testing.B) {
				cluster := kfake.MustCluster(options...)
				defer cluster.Close()
				w := sinktest.Open(b, sinktest.Parse(b, Parse, "kafka://"+cluster.ListenAddrs()[0]+"/orders?protocol=debezium&partition-num=6"), noEnv, sinktest.Part(1))
				b.SetBytes(int64(size))
				b.ResetTimer()
				must(b, w.Write(func(yield func(change.Change) bool) {
					for i := range b.N {
						value := noise[i*size%(len(noise)-size):][:size]
						if !yield(change.Change{Key: value[:10], Value: value, CommitTS: uint64(i), Op: fairfeedv1.Change_PUT}) {
							return
						}
					}
				}), w.Flush(nowhere))
			})
		}
	}
}
