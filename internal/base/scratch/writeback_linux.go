package scratch

import (
	"cmp"
	"syscall"

	"golang.org/x/sys/unix"
)

// syncRange returns once the disk has those bytes of the file. Unlike fsync, it flushes neither metadata nor the disk's cache.
func syncRange(file syscall.Conn, offset, bytes int64) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) {
		err = unix.SyncFileRange(int(fd), offset, bytes, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	})
	return cmp.Or(closed, err)
}
