package tikv

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// busyThreshold has a node refuse a page, as busy, while its reads queue for longer than this.
const busyThreshold = time.Second

// maxGuessedPageBytes keeps a guess at a page's size from passing for that of a row too large to deliver.
const maxGuessedPageBytes = 32 << 20

// PageTooLargeError means that a page of so many bytes exceeded its MaxBytes, and was not read. The size of a compressed one is a guess.
type PageTooLargeError struct{ Bytes int }

func (e *PageTooLargeError) Error() string {
	return fmt.Sprintf("a page of %d bytes is larger than the memory set aside for it", e.Bytes)
}

// PageRequest asks for the first rows of Span, which lies in one shard, as of TS.
type PageRequest struct {
	Route             Route
	Span              keys.Range
	TS                uint64
	MaxRows, MaxBytes int
	// KeyOnly leaves the values out.
	KeyOnly bool
	// Bypass is what ResolveForRead learned of earlier pages' locks.
	Bypass Bypass
	// Answering, if set, is called once the node has stopped reading. Most of the page has then yet to arrive.
	Answering func()
}

// ReadPage reads one page of a snapshot. It does not check the GC safepoint.
func (s *Store) ReadPage(ctx context.Context, r PageRequest) (Page, error) {
	conn, err := s.readConn(ctx, r.Route.Node)
	if err != nil {
		return Page{}, err
	}
	request := &kvrpcpb.ScanRequest{
		Context: s.header(r.Route), StartKey: []byte(r.Span.Start), EndKey: r.Span.EndBytes(),
		Limit: uint32(r.MaxRows), Version: r.TS, KeyOnly: r.KeyOnly,
	}
	if r.Route.RoundedEnd && r.Span.End == r.Route.Range.End {
		request.EndKey = nil // A node refuses an end past the shard's, and stops there by itself.
	}
	request.Context.ResolvedLocks, request.Context.CommittedLocks = r.Bypass.later, r.Bypass.committed
	s.giveWayToTransactions(request.Context)
	decoder := &pageDecoder{request: &r}
	err = scan(ctx, conn, request, decoder, r.Answering, grpc.MaxCallRecvMsgSize(r.MaxBytes), grpc.ForceCodecV2(pageCodec{}))
	switch size := overReceiveLimit(err, r.MaxBytes); {
	case size > 0:
		return Page{}, &PageTooLargeError{Bytes: size}
	case status.Code(err) == codes.ResourceExhausted:
		return Page{}, &ShardError{Reason: Busy}
	case err != nil:
		return Page{}, err
	}
	s.config.Room.Sweep(ctx, len(decoder.page.Changes)+len(decoder.held))
	return decoder.finish()
}

// scan calls KvScan as a stream, which shows when the reply's headers come. A node sends them with the finished page.
func scan(ctx context.Context, conn *grpc.ClientConn, request *kvrpcpb.ScanRequest, decoder *pageDecoder, answering func(), options ...grpc.CallOption) error {
	stream, err := conn.NewStream(ctx, new(grpc.StreamDesc), "/tikvpb.Tikv/KvScan", options...)
	if err == nil {
		err = stream.SendMsg(request)
	}
	if err != nil {
		return err
	}
	headers, _ := stream.Header() // RecvMsg gives any error
	if headers != nil && answering != nil {
		answering()
	}
	return stream.RecvMsg(decoder)
}

// giveWayToTransactions marks a read as bulk work, which the database's own reads go before.
func (s *Store) giveWayToTransactions(read *kvrpcpb.Context) {
	read.Priority, read.NotFillCache = kvrpcpb.CommandPri_Low, true
	read.BusyThresholdMs = uint32(busyThreshold.Milliseconds())
	if group := s.config.ResourceGroup; group != "" {
		read.ResourceControlContext = &kvrpcpb.ResourceControlContext{ResourceGroupName: group}
	}
}

// overReceiveLimit returns the size of a reply that this client refused, or 0. A node gives the same code for other reasons.
func overReceiveLimit(err error, limit int) (bytes int) {
	refusal := status.Convert(err)
	if refusal.Code() != codes.ResourceExhausted {
		return 0
	}
	if strings.HasPrefix(refusal.Message(), "grpc: received message after decompression larger than max") {
		return max(limit+1, min(2*limit, maxGuessedPageBytes))
	}
	_, _ = fmt.Sscanf(refusal.Message(), "grpc: received message larger than max (%d", &bytes) // leaves 0 for any other
	return bytes
}

// pageCodec hands a reply's buffers to a pageDecoder.
type pageCodec struct{ feedCodec }

func (pageCodec) Unmarshal(data mem.BufferSlice, v any) error {
	decoder := v.(*pageDecoder)
	decoder.Begin(data.Len())
	for _, buffer := range data {
		decoder.Take(buffer.ReadOnlyData())
	}
	return nil
}

// Lock is a transaction's lock, as a scan reports it.
type Lock = kvrpcpb.LockInfo
