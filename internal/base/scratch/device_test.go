package scratch

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// hangingFile answers nothing until it is woken.
type hangingFile struct {
	osFile
	woken chan struct{}
}

func (f hangingFile) ReadAt(p []byte, offset int64) (int, error) {
	<-f.woken
	return f.osFile.ReadAt(p, offset)
}

func (f hangingFile) WriteAt(p []byte, offset int64) (int, error) {
	<-f.woken
	return f.osFile.WriteAt(p, offset)
}

func TestADiskThatHangsFailsUntilItAnswersAgain(t *testing.T) {
	for _, reading := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			disk := Open(t.TempDir(), 1<<20)
			file, extent := write(t, disk.Part(1<<20))
			woken, buffer := make(chan struct{}), make([]byte, 100)
			file.file = hangingFile{file.file, woken}
			time.AfterFunc(time.Hour, func() { close(woken) })

			var err error
			if reading {
				_, err = file.Read(buffer[:0], extent)
			} else {
				_, err = file.Append([]byte(content))
			}
			gaveUp := time.Now()
			_, next := disk.Create()
			file.Remove()
			if !errors.Is(err, ErrHung) || !errors.Is(next, ErrHung) || time.Since(gaveUp) > 0 {
				t.Errorf("the call that hung gave %v, and the next %v after %v", err, next, time.Since(gaveUp))
			}

			time.Sleep(2 * time.Hour)
			if left, _ := os.ReadDir(disk.dir); len(left) > 0 || disk.Used() != 0 || !bytes.Equal(buffer, make([]byte, 100)) {
				t.Errorf("%v and %d bytes are left, and the reader's memory has %q", left, disk.Used(), buffer)
			}
			write(t, disk)
		})
	}
}

func TestAFileIsOverdueWhileItWaitsForTheDevice(t *testing.T) {
	disk := Open(t.TempDir(), 1<<30)
	disk.device.writingBack.Lock()
	file, _ := write(t, disk)
	defer file.Remove()
	await := func(bytes int64) {
		for deadline := time.Now().Add(time.Minute); file.Overdue() != bytes; time.Sleep(20 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%d bytes are overdue, want %d", file.Overdue(), bytes)
			}
		}
	}
	await(file.length)
	disk.device.writingBack.Unlock()
	await(0)
}
