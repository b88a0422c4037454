package puller

import (
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// hugePages is the first addresses of the heap, for which huge pages are asked. A
// puller touches its shards at random, and with small pages much of its time goes
// to address translation.
type hugePages struct {
	start, size uintptr
	// goal is the size to which the heap may grow before the next collection.
	goal uintptr
}

// preferHugePages allocates and frees that many bytes. The runtime has no such
// setting, but it keeps the advice on an allocation for whatever reuses its addresses.
func preferHugePages(bytes int64) *hugePages {
	// Unlike make, a Builder never zeroes its memory, which would make it all resident.
	var space strings.Builder
	space.Grow(int(bytes))
	space.WriteByte(0)
	h := &hugePages{start: uintptr(unsafe.Pointer(unsafe.StringData(space.String()))), size: uintptr(bytes)}
	h.advise(0, h.size, unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
	return h
}

// follow withdraws the advice from what the heap has shrunk out of. The runtime gives
// those pages back, and the kernel would fill them in again to make huge ones,
// unknown to it: resident memory would creep up to the heap's largest size ever.
func (h *hugePages) follow(goalBytes uint64) {
	goal := uintptr(min((goalBytes+hugePageBytes-1)&^(hugePageBytes-1), uint64(h.size)))
	switch {
	case goal > h.goal:
		h.advise(h.goal, goal, unix.MADV_HUGEPAGE)
	case goal < h.goal:
		h.advise(goal, h.goal, unix.MADV_NOHUGEPAGE)
	}
	h.goal = goal
}

func (h *hugePages) advise(from, to, advice uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, h.start+from, to-from, advice) // only advice
}
