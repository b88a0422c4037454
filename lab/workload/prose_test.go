package workload

import (
	"bytes"
	"compress/gzip"
	"testing"
)

func TestOnlyRealisticValuesCompress(t *testing.T) {
	for realistic, bounds := range map[bool][2]float64{false: {0.99, 1.01}, true: {2, 3}} {
		var all, packed bytes.Buffer
		for seed := range uint64(300) {
			v := Version{seed: Hash(seed, 0), Size: int(seed * 5), prose: realistic}
			value := v.AppendValue([]byte("before"))[len("before"):]
			if all.Write(value); len(value) != v.Size || !v.HasValue(value) {
				t.Fatalf("%+v has %q", v, value)
			}
			if v.seed++; v.Size > 16 && v.HasValue(value) {
				t.Fatalf("another version also has %q", value)
			}
		}
		packer := gzip.NewWriter(&packed)
		_, _ = packer.Write(all.Bytes())
		_ = packer.Close()
		ratio := float64(all.Len()) / float64(packed.Len())
		if t.Log(ratio); ratio < bounds[0] || ratio > bounds[1] {
			t.Errorf("with realistic_values %t they shrink %.2f times", realistic, ratio)
		}
	}
}
