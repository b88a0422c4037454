package memory

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

const (
	// windowBytes is what a caller may send on a stream before it is asked for more. It is the least that gRPC allows.
	windowBytes = 64 << 10
	// maxStepBytes is the most of a request that is asked for at once. Each step takes a round trip.
	maxStepBytes = 1 << 20
	// maxRequestBytes has room for a create or an import of a million ranges.
	maxRequestBytes = 64 << 20
	unknownLength   = -1
)

// upload is a request that is arriving. One that is larger than a window is read only once
// there is room for all of it, so that no two are ever stuck halfway waiting for each other.
type upload struct {
	ctx    context.Context
	conn   *conn
	caller *caller
	limit  int64
	// held is its part of the budget for uploads.
	held int64
}

func (u *upload) end() {
	u.conn.guard.uploads.Add(-u.held)
	u.caller.uploading.Add(-u.held)
}

// read returns all of r, which has that length unless it is unknownLength.
func (u *upload) read(r io.Reader, length int64) ([]byte, error) {
	if length > u.limit {
		return nil, errTooLarge(u.limit)
	}
	if length != unknownLength {
		body, err := u.grow(nil, length, length)
		if err != nil {
			return nil, err
		}
		_, err = io.ReadFull(watchedReader{r, u}, body[:length])
		return body[:length], err
	}
	body, err := io.ReadAll(io.LimitReader(r, windowBytes))
	if len(body) < windowBytes {
		return body, err
	}
	for err == nil && int64(len(body)) <= u.limit {
		if len(body) == cap(body) || u.held == 0 {
			if body, err = u.grow(body, min(2*int64(len(body)), u.limit+1), u.limit); err != nil {
				return nil, err
			}
		}
		var n int
		n, err = watchedReader{r, u}.Read(body[len(body):cap(body)])
		body = body[:len(body)+n]
	}
	switch {
	case int64(len(body)) > u.limit:
		return nil, errTooLarge(u.limit)
	case errors.Is(err, io.EOF):
		return body, nil
	}
	return nil, err
}

// grow returns body with a capacity of size, for a request that may come to most bytes.
func (u *upload) grow(body []byte, size, most int64) ([]byte, error) {
	if err := u.reserve(most); err != nil {
		return nil, err
	}
	done, err := u.conn.guard.promise(u.ctx, size, 0)
	if err != nil {
		return nil, err
	}
	defer done()
	return append(make([]byte, 0, size), body...), nil
}

// reserve waits in no line, so that a large request does not hold up a smaller one. A caller never has the whole budget.
func (u *upload) reserve(bytes int64) error {
	g := u.conn.guard
	if bytes <= windowBytes || u.held > 0 {
		return nil
	}
	defer g.uploadsWaiting.Add(-1)
	crowded := g.uploadsWaiting.Add(1)*windowBytes > g.transitBytes/2
	for deadline := time.Now().Add(requestPatience); ; {
		if u.caller.uploading.Add(bytes) <= g.MaxRequestBytes() && g.uploads.TryTake(bytes) {
			u.held = bytes
			return nil
		}
		u.caller.uploading.Add(-bytes)
		if crowded || time.Now().After(deadline) {
			g.refusals.WithLabelValues(refusedRequest).Inc()
			return status.Error(codes.Unavailable, "more large requests are arriving at this puller than its --memory-limit allows; try again, or at another puller")
		}
		if !wait.Sleep(u.ctx, retryInterval) {
			return status.FromContextError(u.ctx.Err()).Err()
		}
	}
}

func errTooLarge(limit int64) error {
	if limit < maxRequestBytes {
		return status.Errorf(codes.ResourceExhausted, "the request is over the %d MiB that this puller's --memory-limit allows", limit>>20)
	}
	return status.Errorf(codes.ResourceExhausted, "the request is over the limit of %d MiB", limit>>20)
}

// watchedReader closes the connection of a request that stops halfway with some of the budget. Nothing else would end the read.
type watchedReader struct {
	io.Reader
	upload *upload
}

func (r watchedReader) Read(p []byte) (int, error) {
	if c := r.upload.conn; r.upload.held > 0 {
		defer time.AfterFunc(requestPatience, func() { c.guard.evict(c, "closed a connection on which a request had stopped arriving") }).Stop()
	}
	return r.Reader.Read(p)
}

// wireStream is gRPC's own end of a call. RecvMsg would have a request in memory, and decompressed, before it told its size.
type wireStream interface {
	ReadMessageHeader(header []byte) error
	Read(n int) (mem.BufferSlice, error)
	RecvCompress() string
	SendCompress() string
}

// readMessage returns the call's next request, still encoded, or io.EOF.
func (u *upload) readMessage() ([]byte, error) {
	stream := grpc.ServerTransportStreamFromContext(u.ctx).(wireStream)
	var header [5]byte // whether it is compressed, and its length
	if err := stream.ReadMessageHeader(header[:]); err != nil {
		return nil, wireError(err)
	}
	compressed, length := header[0] != 0, int64(binary.BigEndian.Uint32(header[1:]))
	if compressed && stream.RecvCompress() != "gzip" {
		return nil, status.Errorf(codes.Unimplemented, "a request cannot be compressed as %.40q", stream.RecvCompress())
	}
	if compressed && windowBytes < length && length <= u.limit {
		if err := u.reserve(u.limit); err != nil {
			return nil, err
		}
	}
	encoded, err := u.read(&stepReader{stream, windowBytes}, length)
	if err != nil || !compressed {
		return encoded, err
	}
	inflated, err := gzip.NewReader(bytes.NewReader(encoded))
	if err == nil {
		encoded, err = u.read(inflated, unknownLength)
	}
	if _, isStatus := status.FromError(err); !isStatus {
		return nil, status.Errorf(codes.InvalidArgument, "the request is not valid gzip: %v", err)
	}
	return encoded, err
}

// stepReader asks for more at a time while the steps come quickly.
type stepReader struct {
	stream wireStream
	step   int
}

func (r *stepReader) Read(p []byte) (int, error) {
	began := time.Now()
	data, err := r.stream.Read(min(len(p), r.step))
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return 0, wireError(err)
	}
	defer data.Free()
	if time.Since(began) < maxPatience {
		r.step = min(2*r.step, maxStepBytes)
	}
	return data.CopyTo(p), nil
}

func wireError(err error) error {
	if _, isStatus := status.FromError(err); isStatus || errors.Is(err, io.EOF) {
		return err
	}
	return status.Errorf(codes.Unavailable, "the stream broke: %v", err)
}
