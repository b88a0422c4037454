package puller

import (
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// preferHugePages asks for huge pages in the first bytes of the heap. A puller
// touches its shards at random, and with small pages much of its time goes to
// address translation. The runtime has no such setting, but it keeps the advice
// on an allocation for whatever reuses its addresses.
func preferHugePages(bytes int64) {
	// Unlike make, a Builder never zeroes its memory, which would make it all resident.
	var space strings.Builder
	space.Grow(int(bytes))
	space.WriteByte(0)
	_ = unix.Madvise(unsafe.Slice(unsafe.StringData(space.String()), bytes), unix.MADV_HUGEPAGE) // only advice
	debug.FreeOSMemory()
}
