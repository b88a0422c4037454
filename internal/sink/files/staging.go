package files

import (
	"bytes"
	"context"
	"errors"
	"os"

	"github.com/minio/minio-go/v7"
)

// stagedInMemoryBytes is where a file ends that the disk has failed to take.
const stagedInMemoryBytes = 1 << 20

// stagedFile gathers a file for a bucket. What the disk does not take stays in memory.
type stagedFile struct {
	bucket *bucket
	name   string
	// head has the first headBytes. It has no name, so that a crash leaves nothing, and is nil if it could not be made.
	head      *os.File
	headBytes int64
	tail      []byte
}

func (b *bucket) Begin(name string) (upload, error) {
	f := &stagedFile{bucket: b, name: name}
	_ = os.MkdirAll(b.tempDir, 0o700)
	if head, err := os.CreateTemp(b.tempDir, "upload-"); err == nil {
		_ = os.Remove(head.Name())
		f.head = head
	}
	return f, nil
}

func (f *stagedFile) Write(data []byte) (int, error) {
	written := 0
	if f.head != nil && len(f.tail) == 0 {
		written, _ = f.head.Write(data)
		f.headBytes += int64(written)
	}
	f.tail = append(f.tail, data[written:]...)
	return len(data), nil
}

func (f *stagedFile) Full() bool { return len(f.tail) >= stagedInMemoryBytes }

func (f *stagedFile) ReadAt(into []byte, offset int64) (n int, err error) {
	if offset < f.headBytes {
		if n, err = f.head.ReadAt(into[:min(int64(len(into)), f.headBytes-offset)], offset); err != nil || n == len(into) {
			return n, err
		}
	}
	more, err := bytes.NewReader(f.tail).ReadAt(into[n:], offset+int64(n)-f.headBytes)
	return n + more, err
}

func (f *stagedFile) Finish(ctx context.Context) error {
	size := f.headBytes + int64(len(f.tail))
	err := f.bucket.call(ctx, "write", f.bucket.key(f.name), size, func(ctx context.Context, _ progress) error {
		return f.bucket.put(ctx, f.name, f, size, minio.PutObjectOptions{})
	})
	if !errors.Is(err, errUnavailable) {
		f.Abandon()
	}
	return err
}

func (f *stagedFile) Abandon() {
	if f.head != nil {
		_ = f.head.Close()
	}
}
