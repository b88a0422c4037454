package source

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/keys"
)

// ErrPageTooLarge means that a page exceeded its MaxBytes and was not read.
var ErrPageTooLarge = errors.New("the page is larger than the memory set aside for it")

// PageRequest asks for the first rows of Span, which lies in one shard, as of TS.
type PageRequest struct {
	Route             Route
	Span              keys.Range
	TS                uint64
	MaxRows, MaxBytes int
	// Bypass is what ResolveForRead learned of earlier pages' locks.
	Bypass Bypass
	// Via, if not nil, carries the call instead of a connection to the node.
	Via grpc.ClientConnInterface
}

// Page is the rows from the start of the span up to End.
type Page struct {
	Rows []*kvrpcpb.KvPair
	End  string
	// Locks, if any, begin at End, and must be resolved before reading on.
	Locks []*kvrpcpb.LockInfo
}

// ReadPage reads one page of a snapshot. It does not check the GC safepoint.
func (s *Store) ReadPage(ctx context.Context, r PageRequest) (Page, error) {
	conn := r.Via
	if conn == nil {
		var err error
		if conn, err = s.readConn(ctx, r.Route.Node); err != nil {
			return Page{}, err
		}
	}
	request := &kvrpcpb.ScanRequest{
		Context: r.Route.context(), StartKey: []byte(r.Span.Start), EndKey: r.Span.EndBytes(),
		Limit: uint32(r.MaxRows), Version: r.TS,
	}
	request.Context.ResolvedLocks, request.Context.CommittedLocks = r.Bypass.later, r.Bypass.committed
	request.Context.NotFillCache = true
	response := new(kvrpcpb.ScanResponse)
	err := conn.Invoke(ctx, "/tikvpb.Tikv/KvScan", request, response, grpc.MaxCallRecvMsgSize(r.MaxBytes), grpc.ForceCodecV2(pageCodec{}))
	switch {
	case status.Code(err) == codes.ResourceExhausted:
		return Page{}, ErrPageTooLarge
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
	if len(pairs) < r.MaxRows {
		return Page{Rows: pairs, End: r.Span.End}, nil
	}
	return Page{Rows: pairs, End: keys.Next(string(pairs[len(pairs)-1].Key))}, nil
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

// pageCodec decodes a page's rows in place. The generated code allocates three times for each.
type pageCodec struct{ feedCodec }

func (pageCodec) Unmarshal(data mem.BufferSlice, v any) error {
	response := v.(*kvrpcpb.ScanResponse)
	encoded := data.Materialize()
	count := 0
	for f := (fields{rest: encoded}); f.next(); count++ {
		if f.number != 2 {
			return response.Unmarshal(encoded) // it has an error
		}
	}
	pairs := make([]kvrpcpb.KvPair, count)
	response.Pairs = make([]*kvrpcpb.KvPair, 0, count)
	f := fields{rest: encoded}
	for f.next() {
		pair := &pairs[len(response.Pairs)]
		response.Pairs = append(response.Pairs, pair)
		f.check(decodePair(pair, f.bytes))
	}
	return f.err
}

func decodePair(pair *kvrpcpb.KvPair, encoded []byte) error {
	f := fields{rest: encoded}
	for f.next() {
		switch f.number {
		case 1:
			*pair = kvrpcpb.KvPair{}
			return pair.Unmarshal(encoded) // it has an error
		case 2:
			pair.Key = f.bytes
		case 3:
			pair.Value = f.bytes
		}
	}
	return f.err
}

// Conn returns the connection on which a node's pages are read.
func (s *Store) Conn(ctx context.Context, node uint64) (*grpc.ClientConn, error) {
	return s.readConn(ctx, node)
}
