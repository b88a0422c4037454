package scratch

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

const content = "some changes"

func write(t *testing.T, disk *Disk) (*File, Extent) {
	t.Helper()
	file, err := disk.Create()
	if err != nil {
		t.Fatal(err)
	}
	extent, err := file.Append([]byte(content))
	if err != nil {
		t.Fatal(err)
	}
	if data, err := file.Read(nil, extent); err != nil || string(data) != content {
		t.Fatalf("read back %q, %v", data, err)
	}
	return file, extent
}

func TestLimitIsSharedAndReturned(t *testing.T) {
	disk := Open(filepath.Join(t.TempDir(), "not", "made", "yet"), blockBytes)
	file, _ := write(t, disk)
	if _, err := file.Append(make([]byte, blockBytes-len(header)-len(content)+1)); !errors.Is(err, ErrFull) {
		t.Errorf("writing past the limit: %v", err)
	}
	if _, err := disk.Create(); !errors.Is(err, ErrFull) {
		t.Errorf("creating past the limit: %v", err)
	}
	file.Remove()
	if left, _ := os.ReadDir(disk.dir); len(left) > 0 || disk.space.Used() != 0 {
		t.Errorf("%v and %d bytes are left", left, disk.space.Used())
	}
}

func TestAPartCountsAgainstTheWhole(t *testing.T) {
	whole := Open(t.TempDir(), 2*blockBytes)
	small, large := whole.Part(blockBytes), whole.Part(2*blockBytes)
	first, _ := write(t, small)
	if _, err := small.Create(); !errors.Is(err, ErrFull) {
		t.Errorf("creating past the part's limit: %v", err)
	}
	second, _ := write(t, large)
	if _, err := large.Create(); !errors.Is(err, ErrFull) {
		t.Errorf("creating past the whole's limit: %v", err)
	}
	first.Remove()
	second.Remove()
	if used := whole.Used() + small.Used() + large.Used(); used != 0 {
		t.Errorf("%d bytes are left", used)
	}
}

func TestDamageIsNoticed(t *testing.T) {
	for want, damage := range map[error]func(*os.File) error{
		ErrCorrupt: func(f *os.File) error {
			_, err := f.WriteAt([]byte{0}, int64(len(header)+1))
			return err
		},
		io.EOF:       func(f *os.File) error { return f.Truncate(int64(len(header) + 1)) },
		os.ErrClosed: (*os.File).Close,
	} {
		file, extent := write(t, Open(t.TempDir(), 1<<20))
		if err := damage(file.file.(*os.File)); err != nil {
			t.Fatal(err)
		}
		if data, err := file.Read(nil, extent); !errors.Is(err, want) || data != nil {
			t.Errorf("read %q, %v; want %v", data, err, want)
		}
		file.Remove()
	}
}

// fullOnce writes half of what it is first given.
type fullOnce struct {
	osFile
	failed bool
}

func (f *fullOnce) WriteAt(data []byte, offset int64) (int, error) {
	if f.failed {
		return f.osFile.WriteAt(data, offset)
	}
	f.failed = true
	n, _ := f.osFile.WriteAt(data[:len(data)/2], offset)
	return n, syscall.ENOSPC
}

func TestAFailedWriteLeavesNoHole(t *testing.T) {
	disk := Open(t.TempDir(), 1<<20).Part(1 << 20)
	file, first := write(t, disk)
	defer file.Remove()
	file.file = &fullOnce{osFile: file.file}
	more := strings.Repeat("more", blockBytes)
	if _, err := file.Append([]byte(more)); !NoSpace(err) || disk.Used() != blockBytes || disk.whole.Used() != blockBytes {
		t.Errorf("the write gave %v, and %d and %d bytes are used", err, disk.Used(), disk.whole.Used())
	}
	second, err := file.Append([]byte(more))
	if data, readErr := file.Read(nil, first, second); err != nil || string(data) != content+more {
		t.Errorf("read back %d bytes of %d: %v, %v", len(data), len(content+more), err, readErr)
	}
	third, _ := file.Append([]byte(content))
	if data, err := file.Read(nil, first, third); !errors.Is(err, ErrCorrupt) {
		t.Errorf("a read gave %d bytes, though it checked only %d: %v", len(data), 2*len(content), err)
	}
}

func TestOpenRemovesOnlyAnEarlierRunsFiles(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "glob[*")
	earlier, _ := write(t, Open(dir, 1<<20))
	defer earlier.Remove()
	if err := os.WriteFile(filepath.Join(dir, "notes.txt"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	Open(dir, 1<<20)
	if left, _ := os.ReadDir(dir); len(left) != 1 || left[0].Name() != "notes.txt" {
		t.Errorf("%v are left", left)
	}
}

func TestUnusableDirectory(t *testing.T) {
	disk := Open(filepath.Join(os.DevNull, "data"), 1<<20)
	if _, err := disk.Create(); err == nil || disk.space.Used() != 0 {
		t.Errorf("Create gave %v and took %d bytes", err, disk.space.Used())
	}
}
