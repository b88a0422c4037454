package proc

import (
	"reflect"
	"runtime/debug"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const hugePage = 2 << 20

// AdviseHugePages asks for huge pages under a large slice that has not been touched yet.
// On a virtual machine, translating the address is most of what a scattered read costs.
func AdviseHugePages[T any](s []T) {
	if size := len(s) * int(unsafe.Sizeof(s[0])); size >= hugePage {
		_ = unix.Madvise(unsafe.Slice((*byte)(unsafe.Pointer(&s[0])), size), unix.MADV_HUGEPAGE) // it is only advice
	}
}

// AdviseHugeHeap does the same for the next bytes of this process's heap, since the advice outlasts the slice.
func AdviseHugeHeap(bytes int) {
	AdviseHugePages(make([]byte, bytes))
	debug.FreeOSMemory()
}

// MoveToHugePages is for this process's code, and for the heap that its packages have set up.
// A node that wakes for a moment among hundreds finds none of those addresses translated.
func MoveToHugePages() {
	self, err := procfs.Self()
	if err != nil {
		return
	}
	program, _ := self.Executable()
	mappings, _ := self.ProcMaps()
	inHeap := reflect.ValueOf(mappings).Pointer()
	for _, m := range mappings {
		start, end := (m.StartAddr+hugePage-1)&^(hugePage-1), m.EndAddr&^(hugePage-1)
		if start < end && (m.Pathname == program && !m.Perms.Write || m.StartAddr <= inHeap && inHeap < m.EndAddr) {
			for _, advice := range []uintptr{unix.MADV_HUGEPAGE, unix.MADV_COLLAPSE} {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, advice)
			}
		}
	}
}
