package printer

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

const tailChunkBytes = 64 << 10

// tornAfter is how long another writer has to end its line. A file grows page by page during one write.
const tornAfter = time.Second

var lineEndPolls = wait.Backoff{First: 200 * time.Microsecond, Max: 10 * time.Millisecond}

// lineFile is a regular file in which no line is glued to a torn one, which a full disk, a kill or a power loss may leave.
// Others may append to it at any moment, and take no lock. So it is never truncated, and their bytes are never changed.
type lineFile struct{ file }

func (f lineFile) Write(lines []byte) (int, error) {
	if f.endsTorn() {
		if _, err := io.WriteString(f.file, "\n"); err != nil {
			return 0, err
		}
	}
	n, err := f.file.Write(lines)
	if err != nil {
		f.blank(lines[bytes.LastIndexByte(lines[:n], '\n')+1 : n])
	}
	return n, err
}

// reopen is needed because the output is open for writing only, and perhaps only at its end.
func (f lineFile) reopen(flag int) (*os.File, error) {
	return os.OpenFile(fmt.Sprint("/dev/fd/", f.Fd()), flag, 0)
}

// endsTorn reports whether the last line lacks its end, and nobody supplies it. It is false for a file that cannot be read.
func (f lineFile) endsTorn() bool {
	contents, err := f.reopen(os.O_RDONLY)
	if err != nil {
		return false
	}
	defer contents.Close()
	ctx, cancel := context.WithTimeout(context.Background(), tornAfter)
	defer cancel()
	for polls := 1; endsInMidLine(contents); polls++ {
		if !lineEndPolls.Sleep(ctx, polls) {
			return true
		}
	}
	return false
}

// endsInMidLine reports whether anything but spaces follows the last newline.
func endsInMidLine(contents *os.File) bool {
	info, err := contents.Stat()
	if err != nil {
		return false
	}
	for end, step := info.Size(), int64(1); end > 0; end, step = end-step, tailChunkBytes {
		chunk := make([]byte, min(step, end))
		if _, err := contents.ReadAt(chunk, end-int64(len(chunk))); err != nil {
			return false
		}
		if chunk = bytes.TrimRight(chunk, " "); len(chunk) > 0 {
			return chunk[len(chunk)-1] != '\n'
		}
	}
	return false
}

// blank puts spaces over the piece of a line that a failed write has just left. If that fails, the next run ends the line.
func (f lineFile) blank(piece []byte) {
	contents, err := f.reopen(os.O_RDWR)
	if err != nil {
		return
	}
	defer contents.Close()
	end, err := f.Seek(0, io.SeekCurrent)
	if err != nil {
		return
	}
	// Another process that shares the descriptor may have moved its offset.
	start, found := end-int64(len(piece)), make([]byte, len(piece))
	if _, err := contents.ReadAt(found, start); err == nil && bytes.Equal(found, piece) {
		_, _ = contents.WriteAt(bytes.Repeat([]byte{' '}, len(piece)), start)
	}
}
