package subscription

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// However ragged a scan is, its stored position is small, only moves forward,
// and never claims an unscanned key.
func TestRaggedScanStaysWithinBudget(t *testing.T) {
	shard := func(i int) keys.Range { return span(fmt.Sprintf("k%08d", i), fmt.Sprintf("k%08d", i+1)) }
	const shards = 5000
	part := keys.Set{span(shard(0).Start, shard(shards).Start)}
	whole := NewShape(part, admission.Contiguous(nil), admission.Census{}).Parts[0]
	for seed := range uint64(3) {
		stored, truth := PartProgress{Owed: part}, part
		for order := range slices.Chunk(rand.New(rand.NewPCG(seed, 0)).Perm(shards), 250) {
			var done []keys.Range
			for _, i := range order {
				done = append(done, shard(i))
			}
			truth = truth.Subtract(keys.NewSet(done...))
			next, _ := stored.accept(position.Position{Unscanned: truth}, new(pullerv1.Reader), whole, admission.Census{})
			if lost, again := truth.Subtract(next.Owed), next.Owed.Subtract(stored.Owed); len(lost)+len(again) > 0 {
				t.Fatalf("seed %d: %v is lost and %v is owed again", seed, lost, again)
			}
			if size := proto.Size(next.Encode(1, whole)); size > owedBytes+100 {
				t.Fatalf("seed %d: the position takes %d bytes", seed, size)
			}
			stored = next
		}
		if len(stored.Owed) > 0 {
			t.Errorf("seed %d: a finished scan owes %v", seed, stored.Owed)
		}
	}
}

// Keys that are added among old ones give a part a span for each.
func TestAPositionIsSmallHoweverManySpansItsPartHas(t *testing.T) {
	ranges := catalogtest.Scattered(20_000)
	division := make(admission.Division, 2)
	for i, r := range ranges {
		division[i%2] = append(division[i%2], r)
	}
	part := NewShape(ranges, division, admission.Census{}).Parts[0]
	acked := PartProgress{Owed: part.owedSpans(ranges[5000:], keys.Set{keys.Everything}, admission.Census{})}
	stored := acked.Encode(1, part)
	if size := proto.Size(stored); size > owedBytes || !slices.Equal(DecodeProgress(stored, part, 1).Owed, acked.Owed) {
		t.Errorf("the position takes %d bytes, or is read back as another", size)
	}
}
