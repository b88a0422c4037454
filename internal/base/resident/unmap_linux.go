package resident

import "golang.org/x/sys/unix"

func unmap(start, bytes uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, bytes, unix.MADV_DONTNEED) // only advice
}
