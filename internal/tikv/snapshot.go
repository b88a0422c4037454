package tikv

import (
	"context"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv/unary"
)

// busyThreshold has a node refuse a page, as busy, while its reads queue for longer than this.
const busyThreshold = time.Second

// PageTooLargeError means that a page exceeded its MaxBytes, and was not read.
type PageTooLargeError = unary.TooLargeError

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
	// Answering, if set, is called once the node has stopped reading. Most of the page has then yet to arrive. It must not wait.
	Answering func()
}

// ReadPage reads one page of a snapshot. It does not check the GC safepoint.
func (s *Store) ReadPage(ctx context.Context, r PageRequest) (Page, error) {
	conn, err := s.pageConn(ctx, r.Route.Node)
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
	err = conn.Do(ctx, unary.Call{Method: "/tikvpb.Tikv/KvScan", Request: request, Reply: decoder, MaxReplyBytes: r.MaxBytes, Answering: r.Answering})
	switch {
	case status.Code(err) == codes.ResourceExhausted:
		return Page{}, &ShardError{Reason: Busy}
	case err != nil:
		return Page{}, err
	}
	s.config.Room.Sweep(ctx, len(decoder.page.Changes)+len(decoder.held))
	return decoder.finish()
}

// giveWayToTransactions marks a read as bulk work, which the database's own reads go before.
func (s *Store) giveWayToTransactions(read *kvrpcpb.Context) {
	read.Priority, read.NotFillCache = kvrpcpb.CommandPri_Low, true
	read.BusyThresholdMs = uint32(busyThreshold.Milliseconds())
	if group := s.config.ResourceGroup; group != "" {
		read.ResourceControlContext = &kvrpcpb.ResourceControlContext{ResourceGroupName: group}
	}
}

// Lock is a transaction's lock, as a scan reports it.
type Lock = kvrpcpb.LockInfo
