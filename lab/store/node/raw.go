package node

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/util/codec"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/lab/store/internal/mvcc"
)

// With API version 1, TiKV's raw reads can see how transactions are stored. The column family "write" has a record
// under each key and inverted commit timestamp, and "default" a long value under its key and inverted start timestamp.

var errRawRead = status.Error(codes.Unimplemented, `the lab's store serves only forward raw scans of "write" and raw gets of "default", by encoded keys`)

// splitVersionKey returns the highest timestamp for a key that has none.
func splitVersionKey(encoded []byte) (key []byte, ts uint64, _ error) {
	suffix, key, err := codec.DecodeBytes(encoded, nil)
	if len(suffix) < 8 {
		return key, math.MaxUint64, err
	}
	return key, ^binary.BigEndian.Uint64(suffix), err
}

// takeRawSlot waits for a slot. A raw read stands in for a catch-up, and is counted as one, but has no setup time.
func (k *kv) takeRawSlot(ctx context.Context) (_ *ticket, release func(), _ error) {
	started := make(chan struct{})
	slot := &ticket{start: func() { close(started) }}
	k.mu.Lock()
	k.slots.request(slot)
	k.unlock()
	release = func() {
		k.mu.Lock()
		defer k.unlock()
		k.slots.release(slot)
	}
	select {
	case <-started:
		return slot, release, nil
	case <-ctx.Done():
		release()
		return nil, nil, status.FromContextError(ctx.Err()).Err()
	}
}

// RawScan takes a slot, and reads no faster than a page.
func (k *kv) RawScan(ctx context.Context, request *kvrpcpb.RawScanRequest) (*kvrpcpb.RawScanResponse, error) {
	start, startTS, err := splitVersionKey(request.StartKey)
	var end []byte
	if err == nil && len(request.EndKey) > 0 {
		end, _, err = splitVersionKey(request.EndKey)
	}
	if err != nil || request.Cf != "write" || request.Reverse || k.config.APIVersion != 1 {
		return nil, errRawRead
	}
	slot, release, err := k.takeRawSlot(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	r, regionErr := k.open(ctx, request.Context, math.MaxUint64, start)
	if regionErr != nil {
		return &kvrpcpb.RawScanResponse{RegionError: regionErr}, nil
	}
	reply, pace, size := &kvrpcpb.RawScanResponse{}, k.pace(0), 0
	keys := k.bounds(r.shard).intersect(keyRange{start, end})
	for h := range r.histories(keys) {
		from := uint64(math.MaxUint64)
		if bytes.Equal(h.key(), start) {
			from = startTS
		}
		for ts, record := range r.records(h, from) {
			pair := &kvrpcpb.KvPair{Key: binary.BigEndian.AppendUint64(codec.EncodeBytes(nil, h.key()), ^ts)}
			if bytes.Compare(pair.Key, request.StartKey) < 0 {
				continue
			}
			if len(reply.Kvs) == int(request.Limit) {
				break
			}
			if !request.KeyOnly {
				pair.Value = record
			}
			reply.Kvs, size = append(reply.Kvs, pair), size+len(pair.Key)+len(record)
		}
		if len(reply.Kvs) == int(request.Limit) {
			break
		}
	}
	k.charge(ctx, pageUsage(request.Context, size))
	slot.readBytes.Add(int64(size))
	if !pace.read(ctx, size) {
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	return reply, nil
}

// records yields a key's records at or below ts, newest first. Only a stored key has those of rollbacks and of lock-only commits.
func (r *reader) records(h history, ts uint64) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		var traces []mvcc.Version
		at := func(v mvcc.Version) uint64 { return cmp.Or(v.CommitTS, v.StartTS) }
		if stored, ok := h.(*storedKey); ok {
			traces = slices.DeleteFunc(slices.Clone(stored.Traces), func(v mvcc.Version) bool { return at(v) > ts })
			slices.SortFunc(traces, func(a, b mvcc.Version) int { return cmp.Compare(at(b), at(a)) })
		}
		tracesAbove := func(ts uint64) bool {
			for ; len(traces) > 0 && at(traces[0]) > ts; traces = traces[1:] {
				kind := byte('L')
				if traces[0].CommitTS == 0 {
					kind = 'R'
				}
				if !yield(at(traces[0]), binary.AppendUvarint([]byte{kind}, traces[0].StartTS)) {
					return false
				}
			}
			return true
		}
		_, _, latest := h.state()
		if ts < math.MaxUint64 {
			latest = min(latest, h.at(ts))
		}
		for n, oldest := latest, r.oldest(h); n >= oldest; n-- {
			v := h.version(n)
			if v.commitTS > ts {
				continue
			}
			if !tracesAbove(v.commitTS) || !yield(v.commitTS, encodeRecord(v)) {
				return
			}
		}
		tracesAbove(0)
	}
}

func encodeRecord(v change) []byte {
	if v.deletes {
		return binary.AppendUvarint([]byte{'D'}, v.startTS)
	}
	record := binary.AppendUvarint([]byte{'P'}, v.startTS)
	if v.value.size() > maxShortValue {
		return record
	}
	return v.value.appendTo(append(record, 'v', byte(v.value.size())))
}

// RawBatchGet returns the long values of commits. It takes a slot.
func (k *kv) RawBatchGet(ctx context.Context, request *kvrpcpb.RawBatchGetRequest) (*kvrpcpb.RawBatchGetResponse, error) {
	keys, starts := make([][]byte, len(request.Keys)), make([]uint64, len(request.Keys))
	for i, encoded := range request.Keys {
		var err error
		keys[i], starts[i], err = splitVersionKey(encoded)
		if err != nil || request.Cf != "default" || k.config.APIVersion != 1 {
			return nil, errRawRead
		}
	}
	_, release, err := k.takeRawSlot(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	r, regionErr := k.open(ctx, request.Context, 0, keys...)
	reply := &kvrpcpb.RawBatchGetResponse{RegionError: regionErr}
	for i := 0; regionErr == nil && i < len(keys); i++ {
		for h := range r.histories(only(keys[i])) {
			_, _, latest := h.state()
			// A version commits after its start, unless it is the initial row. A pessimistic one need not be the first to.
			for n := max(h.at(starts[i]), r.oldest(h)); n <= latest; n++ {
				if v := h.version(n); v.startTS == starts[i] && !v.deletes && v.value.size() > maxShortValue {
					reply.Pairs = append(reply.Pairs, &kvrpcpb.KvPair{Key: request.Keys[i], Value: v.value.appendTo(nil)})
					break
				}
			}
		}
	}
	return reply, nil
}
