package placement

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
)

// journal is a sequence of gob files, one for each run of the process. An
// entry survives a kill once appended, and a loss of power once synced.
type journal struct {
	file    *os.File
	encoder *gob.Encoder

	appended atomic.Uint64
	syncing  sync.Mutex
	synced   uint64
}

// segmentName carries the format's version.
const segmentName = "v1-%06d.gob"

func openJournal(dir string, replay func(*entry) error) (*journal, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	segments, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for i := range segments {
		if err := replaySegment(filepath.Join(dir, fmt.Sprintf(segmentName, i)), replay); err != nil {
			return nil, err
		}
	}
	file, err := os.OpenFile(filepath.Join(dir, fmt.Sprintf(segmentName, len(segments))), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	return &journal{file: file, encoder: gob.NewEncoder(file)}, nil
}

func replaySegment(path string, replay func(*entry) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := gob.NewDecoder(bufio.NewReader(file))
	for {
		var e entry
		err := decoder.Decode(&e)
		// A torn last entry was never acted on.
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		}
		if err == nil {
			err = replay(&e)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", filepath.Base(path), err)
		}
	}
}

// append must not be called concurrently with itself.
func (j *journal) append(e *entry) error {
	defer j.appended.Add(1)
	return j.encoder.Encode(e)
}

// sync waits until all that was appended is on the disk. Concurrent callers share one fsync.
func (j *journal) sync() error {
	want := j.appended.Load()
	j.syncing.Lock()
	defer j.syncing.Unlock()
	if j.synced >= want {
		return nil
	}
	covered := j.appended.Load()
	if err := j.file.Sync(); err != nil {
		return err
	}
	j.synced = covered
	return nil
}

func (j *journal) close() { _ = j.file.Close() }
