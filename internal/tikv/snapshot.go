package tikv

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/base/bufpool"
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

// Page is the rows from the start of the span up to End.
type Page struct {
	Rows []*kvrpcpb.KvPair
	End  string
	// Locks, if any, begin at End, and must be resolved before reading on.
	Locks []*kvrpcpb.LockInfo

	space *pageSpace
}

// Recycle lets a later page use the memory of Rows. It is optional.
func (p Page) Recycle() {
	if p.space != nil {
		bufpool.Put(p.space.encoded)
		p.space.encoded = nil
		clear(p.space.pairs)
		sparePages.Put(p.space)
	}
}

// pageSpace is what a page's rows point into.
type pageSpace struct {
	encoded []byte
	pairs   []kvrpcpb.KvPair
	rows    []*kvrpcpb.KvPair
}

var sparePages = sync.Pool{New: func() any { return new(pageSpace) }}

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
	codec := new(pageCodec)
	response, err := scan(ctx, conn, request, r.Answering, grpc.MaxCallRecvMsgSize(r.MaxBytes), grpc.ForceCodecV2(codec))
	switch size := overReceiveLimit(err, r.MaxBytes); {
	case size > 0:
		return Page{}, &PageTooLargeError{Bytes: size}
	case status.Code(err) == codes.ResourceExhausted:
		return Page{}, &ShardError{Reason: Busy}
	case err != nil:
		return Page{}, err
	case response.RegionError != nil:
		return Page{}, regionError(response.RegionError)
	case response.Error != nil:
		return lockedPage(r.Span, []*kvrpcpb.KvPair{{Error: response.Error}})
	}
	pairs := response.Pairs
	if slices.ContainsFunc(pairs, isLocked) {
		return lockedPage(r.Span, pairs)
	}
	s.config.Room.Sweep(ctx, len(codec.space.encoded))
	page := Page{Rows: pairs, End: r.Span.End, space: codec.space}
	if len(pairs) >= r.MaxRows {
		page.End = keys.Next(string(pairs[len(pairs)-1].Key))
	}
	return page, nil
}

// scan calls KvScan as a stream, which shows when the reply's headers come. A node sends them with the finished page.
func scan(ctx context.Context, conn *grpc.ClientConn, request *kvrpcpb.ScanRequest, answering func(), options ...grpc.CallOption) (*kvrpcpb.ScanResponse, error) {
	stream, err := conn.NewStream(ctx, new(grpc.StreamDesc), "/tikvpb.Tikv/KvScan", options...)
	if err == nil {
		err = stream.SendMsg(request)
	}
	if err != nil {
		return nil, err
	}
	headers, _ := stream.Header() // RecvMsg gives any error
	if headers != nil && answering != nil {
		answering()
	}
	response := new(kvrpcpb.ScanResponse)
	return response, stream.RecvMsg(response)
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

func isLocked(pair *kvrpcpb.KvPair) bool { return pair.Error != nil }

// lockedPage keeps the rows before the first lock.
func lockedPage(span keys.Range, pairs []*kvrpcpb.KvPair) (Page, error) {
	first := slices.IndexFunc(pairs, isLocked)
	page := Page{Rows: pairs[:first], End: span.Start}
	if first > 0 {
		page.End = keys.Next(string(pairs[first-1].Key))
	}
	for _, pair := range pairs[first:] {
		switch {
		case pair.Error.GetLocked() != nil:
			page.Locks = append(page.Locks, pair.Error.Locked)
		case isLocked(pair):
			return Page{}, fmt.Errorf("the store refused a snapshot read: %s", pair.Error.GetAbort()+pair.Error.GetRetryable())
		}
	}
	return page, nil
}

// pageCodec decodes one page's rows in place. The generated code allocates three times for each.
type pageCodec struct {
	feedCodec
	space *pageSpace
}

func (c *pageCodec) Unmarshal(data mem.BufferSlice, v any) error {
	response, space := v.(*kvrpcpb.ScanResponse), sparePages.Get().(*pageSpace)
	c.space, space.encoded = space, bufpool.Get(data.Len())[:data.Len()]
	data.CopyTo(space.encoded)
	space.pairs, space.rows = space.pairs[:0], space.rows[:0]
	for at := 0; at < len(space.encoded); {
		var pair kvrpcpb.KvPair
		encoded, end := takeBytes(space.encoded, at, 2, nil)
		read := 0
		pair.Key, read = takeBytes(encoded, read, 2, nil)
		pair.Value, read = takeBytes(encoded, read, 3, nil)
		if end == at || read < len(encoded) {
			return response.Unmarshal(space.encoded) // it has an error, or something new
		}
		space.pairs, at = append(space.pairs, pair), end
	}
	for i := range space.pairs {
		space.rows = append(space.rows, &space.pairs[i])
	}
	response.Pairs = space.rows
	return nil
}

// Pair is a key and its value, as a scan returns them.
type Pair = kvrpcpb.KvPair

// Lock is a transaction's lock, as a scan reports it.
type Lock = kvrpcpb.LockInfo
