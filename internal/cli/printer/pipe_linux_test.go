package printer

import (
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestSyncWaitsForTheReaderOfASocket(t *testing.T) {
	for reads, want := range map[bool]error{true: nil, false: unix.EPIPE} {
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			t.Fatal(err)
		}
		reader, out := os.NewFile(uintptr(pair[0]), "reader"), os.NewFile(uintptr(pair[1]), "out")
		p := New(out, Format{Encoding: Text})
		p.Marker("opened", 1)
		if err := p.Flush(); err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(100*time.Millisecond, func() {
			if reads {
				_, _ = io.ReadFull(reader, make([]byte, len(openedLine)))
			}
			_ = reader.Close()
		})
		if err := p.Sync(t.Context()); !errors.Is(err, want) {
			t.Errorf("the reader reads: %t; Sync: %v", reads, err)
		}
		_ = out.Close()
	}
}
