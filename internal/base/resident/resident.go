// Package resident keeps the program's own code from taking a process past its limit on resident memory.
//
// The kernel maps the neighbours of every page that is touched, and keeps them mapped. So about 45 MiB of the program
// become resident, of which a busy process uses a fraction. See journal/bugs/small-rows-pass-128-mib.md.
package resident

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

// The heap can grow by marginBytes between two looks.
const marginBytes, interval = 24 << 20, 50 * time.Millisecond

// mapping matches one of a file that cannot be written, with the pages of it that were changed before that.
var mapping = regexp.MustCompile(`(?ms)^([0-9a-f]+-[0-9a-f]+) r-.p \S+ \S+ [1-9].*?^Anonymous: +(\d+)`)

// Trim unmaps the program's pages whenever the process is near limit, until ctx ends.
// They stay in the kernel's cache, and those in use are mapped again at once. It does nothing but on Linux.
func Trim(ctx context.Context, limit int64) {
	self, err := procfs.Self()
	if err != nil {
		return
	}
	for wait.Sleep(ctx, interval) {
		if use, err := self.Statm(); err == nil && int64(use.ResidentBytes()) > limit-marginBytes {
			unmapCode()
		}
	}
}

func unmapCode() {
	for _, span := range code() {
		unmap(span[0], span[1]-span[0])
	}
}

// code lists the mappings that their files can restore.
var code = sync.OnceValue(func() (spans [][2]uintptr) {
	mappings, _ := os.ReadFile("/proc/self/smaps") // Without it, all pages stay.
	for _, found := range mapping.FindAllStringSubmatch(string(mappings), -1) {
		var span [2]uintptr
		if _, err := fmt.Sscanf(found[1], "%x-%x", &span[0], &span[1]); err == nil && found[2] == "0" {
			spans = append(spans, span)
		}
	}
	return spans
})
