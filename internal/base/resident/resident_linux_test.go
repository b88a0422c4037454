package resident

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"unsafe"

	"github.com/prometheus/procfs"
)

var sum byte

func TestCodeIsUnmappedOnlyNearTheLimit(t *testing.T) {
	fileBytes := func() uint64 {
		self, err := procfs.Self()
		if err != nil {
			t.Fatal(err)
		}
		use, err := self.ProcSMapsRollup()
		if err != nil {
			t.Fatal(err)
		}
		return use.Rss - use.Anonymous
	}
	for _, limit := range []int64{math.MaxInt64, marginBytes} {
		for _, span := range code() {
			for at := span[0]; at < span[1]; at += 4 << 10 {
				sum += **(**byte)(unsafe.Pointer(&at))
			}
		}
		before := fileBytes()
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 3*interval/2)
			defer cancel()
			Trim(ctx, limit)
		})
		if after := fileBytes(); after < before != (limit == marginBytes) {
			t.Errorf("with a limit of %d, %d bytes of code became %d", limit, before, after)
		}
	}
}
