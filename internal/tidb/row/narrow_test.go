package row

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestANarrowedRowIsAsIfTheOtherColumnsHadNeverBeenStored(t *testing.T) {
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 0))
		var all, kept []cell
		var ids []int64
		// It keeps every so manyth column, and the last, so that its ids are as wide.
		every, stride := 1+r.IntN(3), 1+r.IntN(40)
		for i := range every * (1 + r.IntN(40)) {
			if all = append(all, randomCell(r, r.IntN(cellChoices))); (i+1)%every == 0 {
				kept, ids = append(kept, all[i]), append(ids, int64((i+1)*stride))
			}
		}
		var whole, want [2][]byte
		whole[0], whole[1] = encode(all, stride, r.IntN(3))
		want[0], want[1] = encode(kept, stride*every, 0)
		for i := range whole {
			if got, err := AppendNarrowed(nil, whole[i], ids); err != nil || !bytes.Equal(got, want[i]) {
				t.Fatalf("seed %d, format %d: got %x (error: %v), want %x", seed, i+1, got, err, want[i])
			}
			if none, err := AppendNarrowed(nil, whole[i], nil); err != nil || len(none) != []int{1, format2HeaderBytes}[i] {
				t.Fatalf("seed %d, format %d: no columns gave %x (error: %v)", seed, i+1, none, err)
			}
			if got, err := AppendNarrowed(nil, whole[i][:len(whole[i])-1], ids); err == nil {
				t.Fatalf("seed %d, format %d: a part of the row gave %x", seed, i+1, got)
			}
		}
	}
}
