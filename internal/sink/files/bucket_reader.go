package files

import (
	"context"
	"io"

	"github.com/minio/minio-go/v7"
)

// A Parquet file's columns are read side by side, so the blocks that are kept cover a row group.
const (
	blockBytes = 2 << 20
	keptBlocks = maxGroupBytes/blockBytes + 1
)

// object reads a file in a bucket, a block at a time.
type object struct {
	fetch  func(from int64) ([]byte, error)
	blocks [keptBlocks]struct {
		from int64
		data []byte
	}
}

func (b *bucket) Open(ctx context.Context, name string) (openFile, error) {
	var info minio.ObjectInfo
	err := b.call(ctx, "read", b.key(name), 0, func(ctx context.Context, _ progress) (err error) {
		info, err = b.client.StatObject(ctx, b.name, b.key(name), minio.StatObjectOptions{})
		return err
	})
	o := &object{fetch: func(from int64) ([]byte, error) {
		var options minio.GetObjectOptions
		if err := options.SetRange(from, from+blockBytes-1); err != nil {
			return nil, err
		}
		return b.get(ctx, name, options)
	}}
	return openFile{io.NewSectionReader(o, 0, info.Size), func() {}}, err
}

func (o *object) ReadAt(data []byte, offset int64) (n int, err error) {
	for n < len(data) {
		at := offset + int64(n)
		block, within := &o.blocks[at/blockBytes%keptBlocks], at%blockBytes
		if block.data == nil || block.from != at-within {
			block.from = at - within
			if block.data, err = o.fetch(block.from); err != nil {
				block.data = nil
				return n, err
			}
		}
		if within >= int64(len(block.data)) {
			return n, io.EOF
		}
		n += copy(data[n:], block.data[within:])
	}
	return n, nil
}
