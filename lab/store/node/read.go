package node

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/util/codec"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/store/internal/listen"
	"github.com/fairfeed/fairfeed/lab/store/internal/mvcc"
	"github.com/fairfeed/fairfeed/lab/store/internal/topology"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// reader reads one shard at one timestamp.
type reader struct {
	snapshot
	shard   *shard
	ts      uint64
	request *kvrpcpb.Context
	// deleted counts the deleted rows that a page has passed over.
	deleted int
}

// deletedRowBytes is what the step over a deleted row costs: about 1.5 µs at the default speed of a slot.
const deletedRowBytes = 32

// readPatience is how long a read waits for placement.
const readPatience = 2 * time.Second

// open waits until the node knows every write at or below ts, which also
// confirms that it still leads the shard, and takes a snapshot.
func (n *node) open(ctx context.Context, c *kvrpcpb.Context, ts uint64, keys ...[]byte) (*reader, *errorpb.Error) {
	if r, err := n.openAsFollower(ctx, c, ts, keys...); r != nil || err != nil {
		return r, err
	}
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	// The second tick from now was asked for after the request came, so it will do for any ts.
	for ticks := 0; ; ticks++ {
		n.mu.Lock()
		if !c.GetStaleRead() {
			n.maxTS = max(n.maxTS, ts)
		}
		s, err := n.leadForLocked(c, keys...)
		if err == nil {
			err = n.checkFlashbackLocked(s, ts)
		}
		var r *reader
		// As in TiKV, a leader serves a stale read above maxTS at once, and a commit can still come below that read.
		if err == nil && (n.tick.TS >= ts || ticks == 2 || ts > n.maxTS) {
			n.wakeLocked(s, listen.Index(ctx))
			r = &reader{snapshot: n.snapshotLocked(s), shard: s, ts: ts, request: c}
		}
		ticked := n.ticked
		n.unlock()
		if r != nil || err != nil {
			return r, err
		}
		select {
		case n.wantTick <- struct{}{}:
		default:
		}
		select {
		case <-ticked:
		case <-ctx.Done():
			return nil, notLeader(c.RegionId, topology.NoNode)
		}
	}
}

// read returns a key's value, or the lock in the way. What garbage collection took is simply missing.
func (r *reader) read(h history) (change, *kvrpcpb.KeyError) {
	lock, locked, latest := h.state()
	switch {
	case !lock.Writes() || lock.StartTS > r.ts || lock.MinCommitTS > r.ts:
	case slices.Contains(r.request.ResolvedLocks, lock.StartTS):
	case slices.Contains(r.request.CommittedLocks, lock.StartTS):
		return locked, nil
	default:
		return change{}, &kvrpcpb.KeyError{Locked: lock.Info(h.key())}
	}
	n := min(h.at(r.ts), latest)
	if r.lost(h, n) || r.ts < r.safePoint && (n < r.oldest(h) || r.ts < r.workload.BaseTS()) {
		return change{deletes: true}, nil
	}
	return h.value(n), nil
}

// page encodes up to limit of a range's values and locks as a ScanResponse, and returns the bytes read.
func (r *reader) page(keys keyRange, limit int, keyOnly bool) (page []byte, size int) {
	const maxReplyBytes, largestGuess = 1 << 31, 16 << 20
	rows := r.workload.RowsIn(keys.start, keys.end)
	if rows.Hi = min(rows.Hi, rows.Lo+workload.Row(limit)); !keyOnly {
		page = reserve(nil, int(min(1.1*r.workload.Bytes(rows), largestGuess)))
	}
	for h := range r.histories(keys) {
		if limit == 0 || size > maxReplyBytes {
			break
		}
		v, err := r.read(h)
		if err != nil {
			locked, _ := (&kvrpcpb.ScanResponse{Pairs: []*kvrpcpb.KvPair{{Error: err}}}).Marshal() // it cannot fail
			page, limit = append(reserve(page, len(locked)), locked...), limit-1
		} else if !v.deletes {
			if keyOnly {
				v.value = value{}
			}
			key := h.key()
			page, size, limit = appendPair(page, key, &v.value), size+len(key)+v.value.size(), limit-1
		} else if h.at(r.ts) > 0 { // GC does not spare the walk: the tombstone stays until a compaction.
			r.deleted++
		}
	}
	return page, size
}

func (k *kv) KvGet(ctx context.Context, request *kvrpcpb.GetRequest) (*kvrpcpb.GetResponse, error) {
	if err := k.checkAPIVersion(request.Context, "get", only(request.Key)); err != nil {
		return &kvrpcpb.GetResponse{Error: err}, nil
	}
	k.awaitReadThread(ctx)
	r, err := k.open(ctx, request.Context, request.Version, request.Key)
	if err != nil {
		return &kvrpcpb.GetResponse{RegionError: err}, nil
	}
	for _, pair := range r.get(request.Key, request.NeedCommitTs) {
		return &kvrpcpb.GetResponse{Error: pair.Error, Value: pair.Value, CommitTs: pair.CommitTs}, nil
	}
	return &kvrpcpb.GetResponse{NotFound: true}, nil
}

func (k *kv) KvBatchGet(ctx context.Context, request *kvrpcpb.BatchGetRequest) (*kvrpcpb.BatchGetResponse, error) {
	k.awaitReadThread(ctx)
	r, err := k.open(ctx, request.Context, request.Version, request.Keys...)
	reply := &kvrpcpb.BatchGetResponse{RegionError: err}
	if err == nil {
		for _, key := range request.Keys {
			reply.Pairs = append(reply.Pairs, r.get(key, request.NeedCommitTs)...)
		}
	}
	return reply, nil
}

// KvBufferBatchGet reads what a pipelined transaction has flushed. A delete has an empty value.
func (k *kv) KvBufferBatchGet(ctx context.Context, request *kvrpcpb.BufferBatchGetRequest) (*kvrpcpb.BufferBatchGetResponse, error) {
	r, err := k.open(ctx, request.Context, request.Version, request.Keys...)
	reply := &kvrpcpb.BufferBatchGetResponse{RegionError: err}
	if err != nil {
		return reply, nil
	}
	for _, key := range request.Keys {
		if e := r.data.Get(key); e.LockedBy(request.Version) && e.Lock.Writes() {
			reply.Pairs = append(reply.Pairs, &kvrpcpb.KvPair{Key: key, Value: e.Lock.Value})
		}
	}
	return reply, nil
}

// get returns one pair or none.
func (r *reader) get(key []byte, needCommitTS bool) []*kvrpcpb.KvPair {
	for h := range r.histories(only(key)) {
		v, err := r.read(h)
		if err != nil {
			return []*kvrpcpb.KvPair{{Error: err}}
		}
		if v.deletes {
			continue
		}
		pair := &kvrpcpb.KvPair{Key: key, Value: v.value.appendTo(nil)}
		if needCommitTS {
			pair.CommitTs = h.version(h.at(min(r.ts, r.frontier))).commitTS
		}
		return []*kvrpcpb.KvPair{pair}
	}
	return nil
}

func (k *kv) KvScanLock(ctx context.Context, request *kvrpcpb.ScanLockRequest) (*kvrpcpb.ScanLockResponse, error) {
	if err := k.checkAPIVersion(request.Context, "scan_lock", keyRange{request.StartKey, request.EndKey}); err != nil {
		return &kvrpcpb.ScanLockResponse{Error: err}, nil
	}
	if request.MaxVersion != math.MaxUint64 {
		k.charge(ctx, control.Usage{FreshLockScans: 1})
	}
	r, err := k.open(ctx, request.Context, request.MaxVersion)
	reply := &kvrpcpb.ScanLockResponse{RegionError: err}
	if err != nil {
		return reply, nil
	}
	keys := k.bounds(r.shard).intersect(keyRange{request.StartKey, request.EndKey})
	wanted := func(l *mvcc.Lock) bool { return l != nil && l.StartTS <= request.MaxVersion }
	// As in TiKV, each holder of a shared lock counts towards the limit, though the key has one entry.
	room := int(cmp.Or(request.Limit, math.MaxInt32))
	for h := range r.historiesSince(keys, r.frontier) {
		lock, _, _ := h.state()
		if lock != nil && len(lock.Holders) > 0 {
			lock = lock.Among(wanted, room)
		}
		if wanted(lock) {
			reply.Locks = append(reply.Locks, lock.Info(h.key()))
			if room -= max(len(lock.Holders), 1); room == 0 {
				break
			}
		}
	}
	return reply, nil
}

// KvScan serves a snapshot page, which takes a slot.
func (k *kv) KvScan(ctx context.Context, request *kvrpcpb.ScanRequest) (*kvrpcpb.ScanResponse, error) {
	if request.Reverse {
		return nil, status.Error(codes.Unimplemented, "the lab's store scans forward only")
	}
	if err := k.checkAPIVersion(request.Context, "scan", keyRange{request.StartKey, request.EndKey}); err != nil {
		return &kvrpcpb.ScanResponse{Error: err}, nil
	}
	started := make(chan pace, 1)
	slot := &ticket{page: true, start: func() { started <- k.pace(k.config.InitialSetup.Duration()) }}
	r, err := k.queuePage(ctx, request, slot)
	if err != nil {
		return &kvrpcpb.ScanResponse{RegionError: err}, nil
	}
	served := -1 // or the page's bytes
	defer func() {
		k.mu.Lock()
		defer k.unlock()
		if k.slots.release(slot); served >= 0 {
			k.servedLocked(listen.Index(ctx), int64(served))
		}
	}()
	var pace pace
	select {
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	case pace = <-started:
	}
	if r == nil {
		if r, err = k.open(ctx, request.Context, request.Version); err != nil {
			return &kvrpcpb.ScanResponse{RegionError: err}, nil
		}
	}
	if k.endsPast(r.shard, request.EndKey) {
		return &kvrpcpb.ScanResponse{Error: &kvrpcpb.KeyError{Abort: "the request's range exceeds the region"}}, nil
	}
	k.mu.Lock()
	r.safePoint = k.tick.SafePoint // A follower opened its reader before the wait for a slot.
	if r.shard.firstPage(r.ts) {
		k.recorder.firstPage(r.ts, control.Page{Span: r.shard.Span, At: k.clock.now()})
	}
	k.unlock()
	keys := k.bounds(r.shard).intersect(keyRange{request.StartKey, request.EndKey})
	page, size := r.page(keys, int(request.Limit), request.KeyOnly)
	usage := pageUsage(request.Context, size)
	usage.DeletedRowsWalked = int64(r.deleted)
	k.charge(ctx, usage)
	size += r.deleted * deletedRowBytes
	slot.readBytes.Add(int64(size))
	if !pace.read(ctx, size) {
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	served = len(page)
	if k.config.CompressPages {
		_ = grpc.SetSendCompressor(ctx, gzip.Name) // unless the client does not accept it
	}
	return &kvrpcpb.ScanResponse{XXX_unrecognized: page}, nil
}

// sendPagesAsBuilt spares a page the copy that generated code would make of it.
func sendPagesAsBuilt(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	reply, err := handle(ctx, request)
	if scan, _ := reply.(*kvrpcpb.ScanResponse); scan != nil && scan.XXX_unrecognized != nil {
		return handOver(scan.XXX_unrecognized), nil
	}
	return reply, err
}

// endsPast compares encoded keys, as TiKV does, so it holds for the very key that an unencoded boundary stands before.
func (n *node) endsPast(s *shard, endKey []byte) bool {
	_, end := n.layout.Bounds(s.Span)
	return end != nil && len(endKey) > 0 && bytes.Compare(codec.EncodeBytes(nil, endKey), n.layout.AppendBoundary(nil, s.Span.Hi)) > 0
}

// queuePage also returns the reader, if the node serves the page as a follower.
func (n *node) queuePage(ctx context.Context, request *kvrpcpb.ScanRequest, slot *ticket) (*reader, *errorpb.Error) {
	r, err := n.openAsFollower(ctx, request.Context, request.Version, request.StartKey)
	n.mu.Lock()
	defer n.unlock()
	if r == nil && err == nil {
		_, err = n.leadForLocked(request.Context, request.StartKey)
	}
	if err == nil && n.slots.full() {
		err = serverIsBusy()
	}
	if err != nil {
		n.rejectedLocked(request.Context.GetRegionId(), listen.Index(ctx))
		return nil, err
	}
	n.slots.request(slot)
	return r, nil
}
