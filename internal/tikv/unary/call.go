package unary

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/base/bufpool"
	"github.com/fairfeed/fairfeed/internal/tikv/headers"
)

var errNotOneMessage = status.Error(codes.Internal, "the server's reply is not one whole message")

// TooLargeError means that a reply of at least so many bytes was refused.
type TooLargeError struct{ Bytes int }

func (e *TooLargeError) Error() string {
	return fmt.Sprintf("a reply of %d bytes is larger than the memory set aside for it", e.Bytes)
}

// Call describes one.
type Call struct {
	// Method is a path, such as "/package.Service/Method".
	Method  string
	Request interface {
		Size() int
		MarshalTo([]byte) (int, error)
	}
	// Reply may be nil.
	Reply         Decoder
	MaxReplyBytes int
	// Answering, if set, is called at the reply's headers, as Decoder's methods are.
	Answering func()
}

// Decoder takes a reply. Its methods hold up the whole connection, so they must not wait. None is called once Do has returned.
type Decoder interface {
	// Begin takes the reply's size.
	Begin(size int)
	// Take gets the next bytes, and may not keep them.
	Take(data []byte)
}

type call struct {
	Call
	outcome chan error

	// Conn.mu guards these. window is relative to the server's initial one.
	id       uint32
	unsent   []byte
	window   int
	finished bool

	in struct {
		sync.Mutex
		abandoned   bool
		compression string
		prefix      []byte
		// left is what is to come of the message, once its prefix has.
		left int
		// compressed is set if the message is. The caller then decodes it, so that it delays no other.
		compressed []byte
	}
}

// Do makes a call. Its error is a gRPC status or a *TooLargeError.
func (c *Conn) Do(ctx context.Context, described Call) error {
	if err := ctx.Err(); err != nil {
		return status.FromContextError(err).Err()
	}
	size := described.Request.Size()
	k := &call{Call: described, outcome: make(chan error, 1), unsent: make([]byte, prefixBytes+size)}
	binary.BigEndian.PutUint32(k.unsent[1:], uint32(size))
	if _, err := k.Request.MarshalTo(k.unsent[prefixBytes:]); err != nil {
		return status.Errorf(codes.Internal, "encoding a request: %v", err)
	}
	c.update(func() {
		if c.mu.unsent = append(c.mu.unsent, k); c.mu.err != nil {
			c.finishLocked(k, c.mu.err)
		}
	})
	var err error
	select {
	case err = <-k.outcome:
	case <-ctx.Done():
		err = status.FromContextError(ctx.Err()).Err()
		c.cancel(k, err)
	}
	k.in.Lock()
	defer k.in.Unlock()
	if k.in.abandoned = true; err != nil || k.in.compressed == nil {
		return err
	}
	return k.decompress()
}

// begin takes the reply's headers.
func (k *call) begin(compression string) {
	k.in.Lock()
	defer k.in.Unlock()
	if k.in.compression = compression; k.Answering != nil && !k.in.abandoned {
		k.Answering()
	}
}

// take gets the next bytes of the reply, and returns how many it knows to follow.
func (k *call) take(data []byte) (left int, _ error) {
	in := &k.in
	in.Lock()
	defer in.Unlock()
	if in.abandoned {
		return 0, nil
	}
	if n := min(prefixBytes-len(in.prefix), len(data)); n > 0 {
		if in.prefix, data = append(in.prefix, data[:n]...), data[n:]; len(in.prefix) < prefixBytes {
			return 0, nil
		}
		switch in.left = int(binary.BigEndian.Uint32(in.prefix[1:])); {
		case k.Reply == nil:
		case in.left > k.MaxReplyBytes:
			return 0, &TooLargeError{in.left}
		case in.prefix[0] != 0:
			in.compressed = bufpool.Get(in.left)
		default:
			k.Reply.Begin(in.left)
		}
	}
	switch in.left -= len(data); {
	case in.left < 0:
		return 0, errNotOneMessage
	case in.compressed != nil:
		in.compressed = append(in.compressed, data...)
	case k.Reply != nil && len(data) > 0:
		k.Reply.Take(data)
	}
	return in.left, nil
}

// checkWhole follows a status that says that all is well.
func (k *call) checkWhole() error {
	k.in.Lock()
	defer k.in.Unlock()
	if len(k.in.prefix) < prefixBytes || k.in.left != 0 {
		return errNotOneMessage
	}
	return nil
}

// decompress serves a node whose server.grpc-compression-type is set.
func (k *call) decompress() error {
	whole := bytes.NewBuffer(bufpool.Get(min(4*len(k.in.compressed), k.MaxReplyBytes) + bytes.MinRead))
	defer func() { bufpool.Put(whole.Bytes()); bufpool.Put(k.in.compressed) }()
	var excess int64
	reader, err := headers.Decompress(k.in.compression, bytes.NewReader(k.in.compressed))
	if err == nil {
		_, err = whole.ReadFrom(io.LimitReader(reader, int64(k.MaxReplyBytes)+1))
	}
	if err == nil && whole.Len() > k.MaxReplyBytes {
		excess, err = io.Copy(io.Discard, io.LimitReader(reader, math.MaxInt32))
	}
	switch {
	case err != nil:
		return status.Errorf(codes.Internal, "decompressing a reply: %v", err)
	case whole.Len() > k.MaxReplyBytes:
		return &TooLargeError{whole.Len() + int(excess)}
	}
	k.Reply.Begin(whole.Len())
	k.Reply.Take(whole.Bytes())
	return nil
}
