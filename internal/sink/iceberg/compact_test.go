package iceberg

import (
	"fmt"
	"slices"
	"testing"
)

func TestFewerFilesAreReadSideBySideIfTheyAreWideOrLarge(t *testing.T) {
	for _, test := range []struct {
		bytes   int64
		columns int
		want    string
	}{{1 << 10, 10, "[16 4]"}, {30 << 20, 10, "[3 3 3 3 3 3 2]"}, {1 << 10, 800, "[2 2 2 2 2 2 2 2 2 2]"}} {
		var sizes []int
		for _, group := range inGroups(slices.Repeat([]*file{{Bytes: test.bytes}}, 20), test.columns, 16<<20) {
			sizes = append(sizes, len(group))
		}
		if fmt.Sprint(sizes) != test.want {
			t.Errorf("files of %d bytes and %d columns are read in groups of %v", test.bytes, test.columns, sizes)
		}
	}
}
