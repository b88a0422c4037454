package printer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

const tailChunkBytes, blockBytes = 64 << 10, 4 << 10

// textOpening is how a line of text begins, with a 0 for each digit.
const textOpening = "0000-00-00T00:00:00.000Z\t"

var anyDigit = regexp.MustCompile("[0-9]")

// tornAfter is how long another writer has to end its line. A file grows page by page during one write.
const tornAfter = time.Second

var lineEndPolls = wait.Backoff{First: 200 * time.Microsecond, Max: 10 * time.Millisecond}

// lineFile is a regular file in which no line is glued to a torn one, which a full disk, a kill or a power loss may leave.
// Others may append to it at any moment, and take no lock. So it is never truncated, and a piece of a line
// is overwritten only once something has been appended after it: by then the write that began it is over.
type lineFile struct{ file }

func (f lineFile) Write(lines []byte) (int, error) {
	readable, err := f.reopen(os.O_RDONLY)
	if err != nil {
		return f.file.Write(lines)
	}
	defer readable.Close()
	c := contents{readable}
	end, piece := c.awaitLineEnd()
	var lineEnd []byte
	if len(piece) > 0 { // Whoever follows the file has read the piece already, so it is ended even if it will be overwritten.
		lineEnd = []byte("\n")
		lines = slices.Concat(lineEnd, lines)
	}
	n, err := f.file.Write(lines)
	whole := lines[:bytes.LastIndexByte(lines[:n], '\n')+1]
	// Another process that shares the descriptor may have moved its offset, but then the piece is not found there.
	if offset, _ := f.Seek(0, io.SeekCurrent); err != nil && bytes.Equal(c.between(offset-int64(n-len(whole)), offset), lines[len(whole):n]) {
		_ = f.blank(offset, n-len(whole)) // If that fails, the next run tries.
	}
	if size := c.size(); len(whole) > len(lineEnd) && (len(piece) > 0 || size != end+int64(n)) {
		start := end + int64(max(bytes.LastIndex(c.between(end, size), whole), 0))
		if piece = c.pieceBefore(start); bytes.Equal(c.between(start, start+int64(len(whole))), whole) && isTorn(piece, start) {
			err = cmp.Or(err, f.blank(start+int64(len(lineEnd)), len(piece)+len(lineEnd)))
		}
	}
	return max(n-len(lineEnd), 0), err
}

// reopen is needed because the output is open for writing only, and perhaps only at its end.
func (f lineFile) reopen(flag int) (*os.File, error) {
	return os.OpenFile(fmt.Sprint("/dev/fd/", f.Fd()), flag, 0)
}

// blank puts spaces over the n bytes before end. Nobody has acknowledged a row whose line is torn, so it comes again.
func (f lineFile) blank(end int64, n int) error {
	writable, err := f.reopen(os.O_WRONLY)
	if err == nil {
		defer writable.Close()
		_, err = writable.WriteAt(bytes.Repeat([]byte{' '}, n), end-int64(n))
	}
	if err != nil {
		return fmt.Errorf("overwriting a torn line: %w", err)
	}
	return nil
}

// contents is a lineFile that is open for reading.
type contents struct{ *os.File }

func (c contents) size() int64 {
	size, _ := c.Seek(0, io.SeekEnd)
	return size
}

// between returns as much as it can read.
func (c contents) between(start, end int64) []byte {
	some := make([]byte, max(end-start, 0))
	n, _ := c.ReadAt(some, start)
	return some[:n]
}

// awaitLineEnd returns the file's size, and its last line if that has no end and is not given one in time.
func (c contents) awaitLineEnd() (size int64, piece []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), tornAfter)
	defer cancel()
	for polls := 1; ; polls++ {
		size = c.size()
		if piece = c.pieceBefore(size); len(piece) == 0 || !lineEndPolls.Sleep(ctx, polls) {
			return size, piece
		}
	}
}

// pieceBefore returns what lies between end and the newline before it, less the spaces that it begins with.
func (c contents) pieceBefore(end int64) []byte {
	for length := int64(1); ; length = max(tailChunkBytes, 4*length) {
		tail := c.between(max(end-length, 0), end)
		if newline := bytes.LastIndexByte(tail, '\n'); newline >= 0 || length >= end {
			return bytes.TrimLeft(tail[newline+1:], " ")
		}
	}
}

// isTorn tells a printer's unfinished line from another program's text, and from a whole row whose newline an editor has dropped.
// Text does not show whether its last field is whole, but a kill or a power loss ends a file where a block ends.
func isTorn(piece []byte, end int64) bool {
	if len(piece) == 0 {
		return false
	}
	piece = bytes.TrimRight(piece, "\x00") // what a power loss makes of blocks that were not written
	beginning := anyDigit.ReplaceAll(piece[:min(len(piece), len(textOpening))], []byte("0"))
	if bytes.HasPrefix([]byte(textOpening), beginning) {
		return len(piece) == 0 || end%blockBytes == 0
	}
	return bytes.HasPrefix([]byte(jsonOpening), piece[:min(len(piece), len(jsonOpening))]) && !json.Valid(piece)
}
