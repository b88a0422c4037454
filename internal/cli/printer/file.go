package printer

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"syscall"
)

const tailChunkBytes = 64 << 10

// These begin the lines of the two formats, with 0 for any digit.
const jsonStart, textStart = `{"type":"`, "0000-00-00T00:00:00.000Z\t"

var digit = regexp.MustCompile(`[0-9]`)

// lineFile is a regular file that never gains a line behind a torn one, which a full disk, a kill or a power loss may leave.
// A torn line was not acknowledged, so its row comes again.
type lineFile struct{ file }

// Write holds a lock, since the consumers of several parts may append to one file.
func (f lineFile) Write(lines []byte) (n int, err error) {
	// The output is open for writing only.
	contents, err := os.Open(fmt.Sprint("/dev/fd/", f.Fd()))
	if err != nil {
		return f.file.Write(lines)
	}
	defer contents.Close()
	_ = syscall.Flock(int(contents.Fd()), syscall.LOCK_EX) // Some file systems have no locks.
	if err := f.mend(contents); err != nil {
		return 0, err
	}
	if n, err = f.file.Write(lines); err != nil {
		_ = f.mend(contents) // Or else the next run does.
	}
	return n, err
}

// mend cuts a torn last line off. One that is whole, or that some other program wrote, is only ended.
func (f lineFile) mend(contents *os.File) error {
	size, err := contents.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	start, err := lastLineStart(contents, size)
	if err != nil || start == size {
		return err
	}
	if !isTorn(io.NewSectionReader(contents, start, size-start)) {
		_, err := io.WriteString(f.file, "\n")
		return err
	}
	err = f.Truncate(start)
	_, seekErr := f.Seek(0, io.SeekEnd)
	return cmp.Or(err, seekErr)
}

// lastLineStart returns the offset after the last newline.
func lastLineStart(contents io.ReaderAt, size int64) (int64, error) {
	for end, step := size, int64(1); end > 0; end, step = end-step, tailChunkBytes {
		chunk := make([]byte, min(step, end))
		start := end - int64(len(chunk))
		if _, err := contents.ReadAt(chunk, start); err != nil {
			return 0, err
		}
		if i := bytes.LastIndexByte(chunk, '\n'); i >= 0 {
			return start + int64(i) + 1, nil
		}
	}
	return 0, nil
}

// isTorn allows for the zeros that a power loss leaves, and for an editor that drops the last newline.
func isTorn(line *io.SectionReader) bool {
	head := make([]byte, len(textStart))
	n, _ := line.ReadAt(head, 0) // It may be shorter.
	shape := digit.ReplaceAllString(string(bytes.TrimRight(head[:n], "\x00")), "0")
	if strings.HasPrefix(shape, jsonStart) {
		return json.NewDecoder(line).Decode(new(json.RawMessage)) != nil
	}
	return strings.HasPrefix(jsonStart, shape) || strings.HasPrefix(textStart, shape)
}
