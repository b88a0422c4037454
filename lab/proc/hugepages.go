package proc

import (
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

// AdviseHugePages asks for huge pages under a large slice that has not been touched yet.
// On a virtual machine, translating the address is most of what a scattered read costs.
func AdviseHugePages[T any](s []T) {
	const hugePage = 2 << 20
	if size := len(s) * int(unsafe.Sizeof(s[0])); size >= hugePage {
		_ = unix.Madvise(unsafe.Slice((*byte)(unsafe.Pointer(&s[0])), size), unix.MADV_HUGEPAGE) // it is only advice
	}
}

// AdviseHugeHeap does the same for the next bytes of this process's heap, since the advice outlasts the slice.
func AdviseHugeHeap(bytes int) {
	AdviseHugePages(make([]byte, bytes))
	debug.FreeOSMemory()
}
