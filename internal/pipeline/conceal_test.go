package pipeline

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// Each key that is sent changes at every timestamp, so the consumer knows which change must come next.
func TestRewindsShowNoWithheldKeyAndStillPrecedeEveryRepeat(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		keyOf := func(i int, suffix string) string { return fmt.Sprint(row.Range(int64(i/3)).Start, i%3, suffix) }
		var reached uint64
		sent, held := make(map[string]uint64), make(map[string]uint64)
		rewind := func(last map[string]uint64, r *fairfeedv1.Rewind) {
			for key := range last {
				if keys.SetFromProto(r.GetRanges()).Contains(key) {
					last[key] = min(last[key], r.Ts)
				}
			}
		}
		out := concealing(Output{
			Changes: func(encoded []byte) error {
				for c := range change.All(encoded) {
					if held[string(c.Key)]++; held[string(c.Key)] != c.CommitTS {
						t.Fatalf("seed %d: %q comes at %d, and not at %d", seed, c.Key, c.CommitTS, held[string(c.Key)])
					}
				}
				return nil
			},
			Event: func(event *fairfeedv1.SubscribeResponse) error {
				if r := event.GetRewind(); r != nil && (strings.Contains(r.String(), "SECRET") || r.Ts < reached) {
					t.Fatalf("seed %d: after a checkpoint at %d comes %v", seed, reached, r)
				}
				rewind(held, event.GetRewind())
				return nil
			},
		}, func(token []byte) ([]byte, error) { return token, nil })

		for range 300 {
			var encoded []byte
			for range random.IntN(6) {
				key := keyOf(random.IntN(9), "")
				sent[key]++
				encoded = change.Append(encoded, &change.Change{Key: []byte(key), CommitTS: sent[key], Op: fairfeedv1.Change_PUT})
			}
			_ = out.Changes(encoded)
			if random.IntN(10) == 0 {
				span := keys.NewSet(keys.Range{Start: keyOf(random.IntN(9), "SECRET"), End: keyOf(random.IntN(9), "SECRET!")})
				r := &fairfeedv1.Rewind{Ranges: span.Proto(), Ts: reached + random.Uint64N(3)}
				rewind(sent, r)
				_ = out.Event(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Rewind{Rewind: r}})
			}
			ahead := maps.Clone(sent)
			if maps.DeleteFunc(ahead, func(_ string, ts uint64) bool { return ts <= reached }); len(ahead) == 9 {
				reached++
				_ = out.Event(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Checkpoint{Checkpoint: &fairfeedv1.Checkpoint{ResumeTs: reached}}})
			}
		}
	}
}
