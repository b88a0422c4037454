package puller

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// preferHugePages asks for huge pages in the first bytes of the heap. A puller
// touches its shards at random, and with small pages most of its time goes to
// address translation. The runtime has no such setting, but it keeps the advice
// on an allocation for whatever reuses its addresses.
func preferHugePages(bytes int64) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // only advice
	debug.FreeOSMemory()
}
