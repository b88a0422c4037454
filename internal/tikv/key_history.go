package tikv

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// recordBytes is the most that a record takes beside its key, with a short value.
	recordBytes = 300
	// A call ends after maxSearches scans that were all above the oldest changes, so that it keeps no slot for long.
	maxSearches = 16
	// maxValuesPerGet bounds what a node builds if a key's values suddenly grow.
	maxValuesPerGet = 256
)

// KeyCursor is what one call of KeyHistory learns for the next. It only saves work, and its zero value is ready.
type KeyCursor struct {
	// stops is descending timestamps that are one scan apart. Scans only go back in time, so the way to the oldest is noted once.
	stops []uint64
	// valueBytes follows the size of the key's long values.
	valueBytes int
}

// keyReader is one call of KeyHistory.
type keyReader struct {
	*versionReader
	*KeyCursor
	maxBytes, scanLimit int
}

// KeyHistory visits about maxBytes of the oldest changes of the one key in the request's span, oldest first, and returns
// the timestamp up to which that is all. A catch-up would first send all later ones, so each part would cost as much as the whole.
func (s *Store) KeyHistory(ctx context.Context, request HistoryRequest, cursor *KeyCursor, maxBytes int, visit func(*Row)) (upTo uint64, _ error) {
	versions, err := s.newVersionReader(ctx, request)
	if err != nil || request.From >= request.To {
		return request.To, err
	}
	r := keyReader{versions, cursor, maxBytes, min(max(maxBytes/(2*len(request.Span.Start)+recordBytes), 2), recordsPerScan)}
	r.stops = slices.DeleteFunc(r.stops, func(ts uint64) bool { return ts <= r.From || ts >= r.To })
	for range maxSearches {
		top := r.To
		if n := len(r.stops); n > 0 {
			top = r.stops[n-1]
		}
		records, last, err := r.scan(ctx, top)
		switch {
		case err != nil:
			return 0, err
		case last > r.From:
			r.stops = append(r.stops, last)
			continue
		}
		// Rollbacks may lie between the oldest change and the version that it replaced.
		replaced := func(v record) bool { return v.CommitTS <= r.From }
		for last > 0 && !slices.ContainsFunc(records, replaced) {
			var older []record
			if older, last, err = r.scan(ctx, last-1); err != nil {
				return 0, err
			}
			records = append(records, older...)
		}
		if i := slices.IndexFunc(records, replaced); i >= 0 {
			records = records[:i+1]
		}
		slices.Reverse(records)
		return r.visitRecords(ctx, records, top, visit)
	}
	return r.From, nil
}

// scan returns some puts and deletes from top down. If there may be more, it also returns the last timestamp that it came to.
func (r keyReader) scan(ctx context.Context, top uint64) (records []record, last uint64, _ error) {
	request := &kvrpcpb.RawScanRequest{Context: r.header, Cf: recordsFamily, Limit: uint32(r.scanLimit), StartKey: versionKey([]byte(r.Span.Start), top)}
	_, request.EndKey = encodeRange(r.Span)
	response, err := r.client.RawScan(ctx, request)
	if err := r.check(err, response.GetRegionError(), response.GetKvs()); err != nil {
		return nil, 0, err
	}
	for _, pair := range response.Kvs {
		v, err := decodeRecord(pair)
		if err != nil {
			return nil, 0, err
		}
		if last = v.CommitTS; v.Kind == Committed {
			records = append(records, v)
		}
	}
	if len(response.Kvs) < r.scanLimit {
		last = 0
	}
	return records, last, nil
}

// visitRecords takes the ascending records up to top, of which the first may be only a previous value.
func (r keyReader) visitRecords(ctx context.Context, records []record, top uint64, visit func(*Row)) (upTo uint64, _ error) {
	var previous []byte
	for bytes := 0; len(records) > 0; {
		if bytes >= r.maxBytes/2 {
			return upTo, nil
		}
		count, err := r.fillSome(ctx, records)
		if err != nil {
			return 0, err
		}
		for _, v := range records[:count] {
			if v.OldValue, previous = previous, v.Value; v.CommitTS > r.From {
				upTo, bytes = v.CommitTS, bytes+len(v.Key)+len(v.Value)
				visit(v.Row)
			}
		}
		records = slices.Delete(records, 0, count)
	}
	return top, nil
}

// fillSome reads the long values of the first records, and returns how many records are then whole.
// That is none if the reply was too large, and the next try asks for fewer.
func (r keyReader) fillSome(ctx context.Context, records []record) (count int, _ error) {
	most, limit := 1, maxMessageBytes
	if r.valueBytes > 0 && r.valueBytes < r.maxBytes/4 {
		most, limit = min(r.maxBytes/2/r.valueBytes+1, maxValuesPerGet), r.maxBytes
	}
	clear(r.unread)
	for ; count < len(records) && len(r.unread) < most; count++ {
		r.await(records[count])
	}
	values := len(r.unread)
	bytes, err := r.readValues(ctx, limit)
	if refused := overReceiveLimit(err, limit); refused > 0 && most > 1 {
		r.valueBytes = max(refused/values, 2*r.valueBytes)
		return 0, nil
	}
	if values > 0 {
		r.valueBytes = max(bytes/values, r.valueBytes/2)
	}
	return count, err
}

// maxGuessedBytes bounds the guess at the size of a compressed message.
const maxGuessedBytes = 32 << 20

// overReceiveLimit returns the size of a reply that this client refused, or 0. A node gives the same code for other reasons.
func overReceiveLimit(err error, limit int) (bytes int) {
	refusal := status.Convert(err)
	if refusal.Code() != codes.ResourceExhausted {
		return 0
	}
	if strings.HasPrefix(refusal.Message(), "grpc: received message after decompression larger than max") {
		return max(limit+1, min(2*limit, maxGuessedBytes))
	}
	_, _ = fmt.Sscanf(refusal.Message(), "grpc: received message larger than max (%d", &bytes) // leaves 0 for any other
	return bytes
}
