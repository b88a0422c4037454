package puller

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

// adviceAt returns the kernel's flag for an address: "hg" for huge pages, "nh" for none, or "".
func adviceAt(t *testing.T, address uintptr) string {
	mappings, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	inside := false
	for line := range strings.Lines(string(mappings)) {
		var from, to uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &from, &to); err == nil {
			inside = from <= address && address < to
		}
		for _, flag := range []string{"hg", "nh"} {
			if inside && strings.HasPrefix(line, "VmFlags:") && strings.Contains(line, " "+flag) {
				return flag
			}
		}
	}
	return ""
}

func TestHugePagesAreWithdrawnOnlyFromWhatTheHeapHasLeft(t *testing.T) {
	const mib = 1 << 20
	h := preferHugePages(64 * mib)
	if adviceAt(t, h.start) == "" {
		t.Skip("this kernel has no transparent huge pages")
	}
	for _, step := range []struct {
		goal uint64
		want string // at 4, 20, 36 and 52 MiB
	}{{40 * mib, "hg hg hg hg"}, {9 * mib, "hg nh nh hg"}, {24 * mib, "hg hg nh hg"}, {1 << 40, "hg hg hg hg"}, {0, "nh nh nh nh"}} {
		h.follow(step.goal)
		var got []string
		for offset := uintptr(4 * mib); offset < h.size; offset += 16 * mib {
			got = append(got, adviceAt(t, h.start+offset))
		}
		if strings.Join(got, " ") != step.want {
			t.Errorf("with a goal of %d bytes the advice is %v, want %s", step.goal, got, step.want)
		}
	}
}
