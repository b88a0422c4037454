package printer

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

const wholeRow, openedLine = `{"type":"put","key":"a"}`, "1970-01-01T00:00:00.000Z\t1\topened\n"

// sharedFile is a file that several writers append to.
type sharedFile struct {
	t    *testing.T
	path string
}

func newSharedFile(t *testing.T, contents string) sharedFile {
	f := sharedFile{t, filepath.Join(t.TempDir(), "out")}
	f.append(contents)
	return f
}

func (f sharedFile) open() *os.File {
	out, err := os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { _ = out.Close() })
	return out
}

func (f sharedFile) append(text string) {
	if _, err := f.open().WriteString(text); err != nil {
		f.t.Fatal(err)
	}
}

func (f sharedFile) contents() string {
	contents, err := os.ReadFile(f.path)
	if err != nil {
		f.t.Fatal(err)
	}
	return string(contents)
}

func (f sharedFile) want(want string) {
	f.t.Helper()
	if got := f.contents(); got != want {
		f.t.Errorf("the file has %.200q, want %.200q", got, want)
	}
}

// printOpened prints openedLine.
func (f sharedFile) printOpened() {
	p := New(f.open(), Format{Encoding: Text})
	p.Marker("opened", 1)
	if err := p.Sync(f.t.Context()); err != nil {
		f.t.Fatal(err)
	}
}

func TestNoLineIsGluedToATornOne(t *testing.T) {
	spaces := strings.Repeat(" ", 3*tailChunkBytes)
	for before, added := range map[string]string{
		"":                           "",
		wholeRow + "\n":              "",
		wholeRow + "\n" + spaces:     "",
		openedLine + openedLine[:28]: "\n",
		openedLine[:30] + spaces:     "\n",
		wholeRow:                     "\n",
		"a heading":                  "\n",
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newSharedFile(t, before)
			f.printOpened()
			f.want(before + added + openedLine)
		})
	}
}

func TestALineThatAnotherWriterHasBegunIsLeftToIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSharedFile(t, wholeRow[:20])
		other := f.open()
		time.AfterFunc(tornAfter/2, func() { _, _ = other.WriteString(wholeRow[20:] + "\n") })
		f.printOpened()
		f.want(wholeRow + "\n" + openedLine)
	})
}

// fullFile takes only room bytes of a write, and calls meanwhile before it says so.
type fullFile struct {
	*os.File
	room      int
	meanwhile func()
}

func (f fullFile) Write(lines []byte) (int, error) {
	n, _ := f.File.Write(lines[:f.room])
	f.meanwhile()
	return n, syscall.ENOSPC
}

func TestAFailedWriteTakesBackOnlyItsOwnPieceOfALine(t *testing.T) {
	const piece = 10
	for _, others := range []string{"", wholeRow + "\n"} {
		f := newSharedFile(t, "")
		p := New(fullFile{f.open(), len(openedLine) + piece, func() { f.append(others) }}, Format{Encoding: Text})
		p.Marker("opened", 1)
		p.Marker("opened", 1)
		if err := p.Flush(); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("Flush: %v", err)
		}
		f.printOpened()
		f.want(openedLine + strings.Repeat(" ", piece) + others + openedLine)
	}
}

func TestALockOnTheFileStopsNoWrite(t *testing.T) {
	f := newSharedFile(t, "")
	locked := f.open()
	if err := syscall.Flock(int(locked.Fd()), syscall.LOCK_EX); err != nil {
		t.Fatal(err)
	}
	unlock := time.AfterFunc(time.Minute, func() { _ = locked.Close() })
	f.printOpened()
	if !unlock.Stop() {
		t.Error("the write waited for the lock")
	}
	f.want(openedLine)
}

// interruptedFile has another writer append just before each write.
type interruptedFile struct {
	*os.File
	other func()
}

func (f interruptedFile) Write(lines []byte) (int, error) {
	f.other()
	return f.File.Write(lines)
}

// followedFile keeps what `tail -f` would print.
type followedFile struct {
	*os.File
	appended *string
}

func (f followedFile) Write(lines []byte) (int, error) {
	*f.appended += string(lines)
	return f.File.Write(lines)
}

func TestAKillInMidWriteLeavesOnlyWholeLines(t *testing.T) {
	const before = wholeRow + "\n"
	text := strings.TrimSpace(openedLine) + "\t"
	text += strings.Repeat("v", blockBytes-len(before)-len(text))
	for _, torn := range []string{wholeRow[:20], wholeRow[:3], "\x00\x00", wholeRow[:20] + "\x00", wholeRow[:20] + strings.Repeat("a", 3*tailChunkBytes), text} {
		spaces := strings.Repeat(" ", len(torn))
		synctest.Test(t, func(t *testing.T) {
			f := newSharedFile(t, before+torn)
			var followed string
			p := New(followedFile{f.open(), &followed}, Format{Encoding: Text})
			p.Marker("opened", 1)
			if err := p.Flush(); err != nil || followed != "\n"+openedLine {
				t.Errorf("after the piece, whoever follows the file gets %q; error %v", followed, err)
			}
			f.want(before + spaces + " " + openedLine)
		})

		// The other writer begins after this one has found the file whole.
		f := newSharedFile(t, before)
		p := New(interruptedFile{f.open(), func() { f.append(torn) }}, Format{Encoding: Text})
		p.Marker("opened", 1)
		if err := p.Flush(); err != nil {
			t.Fatal(err)
		}
		f.want(before + spaces + openedLine)
	}
}
