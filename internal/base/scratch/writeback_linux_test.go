package scratch

import (
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestFilesLeaveNoDirtyPagesToTheKernel(t *testing.T) {
	file, _ := write(t, Open(t.TempDir(), 1<<30))
	defer file.Remove()
	dirtyPages := func() uint64 {
		var stat unix.Cachestat_t
		if err := unix.Cachestat(uint(file.file.(*os.File).Fd()), new(unix.CachestatRange), &stat, 0); err != nil {
			t.Skip("this kernel does not count a file's dirty pages:", err)
		}
		return stat.Dirty
	}
	for range 2 {
		if _, err := file.Append(make([]byte, 2*writeBackBytes+1)); err != nil {
			t.Fatal(err)
		}
		// By default the kernel leaves them for 30 s.
		for deadline := time.Now().Add(28 * time.Second); dirtyPages() > 0; time.Sleep(20 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%d pages are still dirty", dirtyPages())
			}
		}
	}
}
