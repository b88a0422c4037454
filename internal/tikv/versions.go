package tikv

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/tikv/client-go/v2/util/codec"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// TiKV keeps a record of each commit and rollback under the encoded key and the inverted timestamp. It has a
// type, the start timestamp, and a short value. A long value is kept apart, under the key and the start timestamp.
const (
	recordsFamily, valuesFamily           = "write", "default"
	putRecord, deleteRecord, shortValueIs = 'P', 'D', 'v'
)

// valuesPerGet is few, since a long value may be megabytes.
const valuesPerGet = 8

// recordsPerGlance is about one block of the store's files.
const recordsPerGlance = 256

// ErrVersionsHidden means that the store does not show its versions to raw reads, as under API v2.
var ErrVersionsHidden = errors.New("the store refused a read of versions")

var errBadRecord = errors.New("the store holds a version that cannot be decoded")

// versionReader reads a shard's history as it is stored, through the raw API. No write can end that, as
// one to an unfed key ends a catch-up. But it fetches every record of the span, so it is the last resort.
type versionReader struct {
	HistoryRequest
	client tikvpb.TikvClient
	header *kvrpcpb.Context
	visit  func(*Row) bool
	ended  bool

	// wanted is the changes that were not visited yet, each followed by the version that it replaced, if any.
	wanted []*Row
	// unread is those of them whose values are long, by where those are kept.
	unread map[string]*Row
}

func (s *Store) newVersionReader(ctx context.Context, request HistoryRequest) (*versionReader, error) {
	conn, err := s.readConn(ctx, request.Route.Node)
	if err != nil {
		return nil, err
	}
	r := &versionReader{HistoryRequest: request, client: tikvpb.NewTikvClient(conn), header: s.header(request.Route), unread: map[string]*Row{}}
	s.giveWayToTransactions(r.header)
	return r, nil
}

// readVersions is History for the request's keys from start on.
func (s *Store) readVersions(ctx context.Context, request HistoryRequest, start string, visit func(*Row) bool) error {
	r, err := s.newVersionReader(ctx, request)
	if err != nil {
		return err
	}
	r.visit = visit
	scan := &kvrpcpb.RawScanRequest{Context: r.header, Cf: recordsFamily, Limit: recordsPerScan}
	scan.StartKey, scan.EndKey = encodeRange(keys.Range{Start: start, End: request.Span.End})
	for !r.ended {
		response, err := r.client.RawScan(ctx, scan)
		err = r.check(err, response.GetRegionError(), response.GetKvs())
		for i := 0; err == nil && !r.ended && i < len(response.Kvs); i++ {
			err = r.take(response.Kvs[i])
			if err == nil && len(r.unread) == valuesPerGet {
				err = r.flush(ctx)
			}
		}
		if err != nil {
			return err
		}
		if len(response.Kvs) < recordsPerScan {
			r.wanted = append(r.wanted, new(Row)) // so that the last change is not kept waiting for an older version
			return r.flush(ctx)
		}
		if key, _, _ := splitVersionKey(response.Kvs[recordsPerScan-1].Key); request.pageEnded != nil {
			request.pageEnded(key)
		}
		scan.StartKey = append(response.Kvs[recordsPerScan-1].Key, 0)
		if err := r.flush(ctx); err != nil {
			return err
		}
	}
	return nil
}

// Unchanged reports whether a glance at the stored versions of route's keys proves that none is above from and at or below to.
// That costs the node far less than a catch-up. It proves nothing if there are many versions, or if the node refuses it.
func (s *Store) Unchanged(ctx context.Context, route Route, from, to uint64) bool {
	conn, err := s.readConn(ctx, route.Node)
	if err != nil {
		return false
	}
	scan := &kvrpcpb.RawScanRequest{Context: s.header(route), Cf: recordsFamily, Limit: recordsPerGlance, KeyOnly: true}
	scan.StartKey, scan.EndKey = encodeRange(route.Range)
	response, err := tikvpb.NewTikvClient(conn).RawScan(ctx, scan)
	if err != nil || response.RegionError != nil || len(response.Kvs) >= recordsPerGlance {
		return false
	}
	return !slices.ContainsFunc(response.Kvs, func(pair *kvrpcpb.KvPair) bool {
		_, ts, err := splitVersionKey(pair.Key)
		return pair.Error != nil || err != nil || from < ts && ts <= to
	})
}

// check returns the error of a raw read, wherever that is.
func (r *versionReader) check(err error, refusal *errorpb.Error, pairs []*kvrpcpb.KvPair) error {
	failed := slices.IndexFunc(pairs, func(pair *kvrpcpb.KvPair) bool { return pair.Error != nil })
	switch {
	case status.Code(err) == codes.Unimplemented:
		return fmt.Errorf("%w: %w", ErrVersionsHidden, err)
	case err != nil:
		return err
	case refusal != nil:
		return regionError(refusal)
	case failed >= 0:
		return fmt.Errorf("%w: %w", ErrVersionsHidden, keyError(pairs[failed].Error))
	}
	r.Heard()
	return nil
}

// record is a stored version. Its Kind is Committed if it is a put or a delete. A long value is still to be read.
type record struct {
	*Row
	long bool
}

func decodeRecord(pair *kvrpcpb.KvPair) (record, error) {
	key, ts, err := splitVersionKey(pair.Key)
	if err != nil || len(pair.Value) == 0 {
		return record{}, errBadRecord
	}
	kind, v := pair.Value[0], record{Row: &Row{Key: key, CommitTS: ts}}
	if kind != putRecord && kind != deleteRecord {
		return v, nil
	}
	startTS, n := binary.Uvarint(pair.Value[1:])
	if n <= 0 {
		return record{}, errBadRecord
	}
	v.Kind, v.Delete, v.StartTS = Committed, kind == deleteRecord, startTS
	switch rest := pair.Value[1+n:]; {
	case v.Delete:
	case len(rest) == 0 || rest[0] != shortValueIs:
		v.long = true
	case len(rest) < 2 || len(rest) < 2+int(rest[1]):
		return record{}, errBadRecord
	default:
		v.Value = rest[2 : 2+int(rest[1])]
	}
	return v, nil
}

// await has the next readValues bring v's value, if that is long.
func (r *versionReader) await(v record) {
	if v.long {
		r.unread[string(versionKey(v.Key, v.StartTS))] = v.Row
	}
}

// take keeps the next record if it is wanted.
func (r *versionReader) take(pair *kvrpcpb.KvPair) error {
	v, err := decodeRecord(pair)
	if err != nil {
		return err
	}
	last := len(r.wanted) - 1
	replaced := last >= 0 && r.wanted[last].CommitTS > r.From && bytes.Equal(r.wanted[last].Key, v.Key)
	if v.Kind == Committed && v.CommitTS <= r.To && (v.CommitTS > r.From || replaced) {
		r.await(v)
		r.wanted = append(r.wanted, v.Row)
	}
	return nil
}

// flush visits all that is wanted but the last, whose previous value may be still to come.
func (r *versionReader) flush(ctx context.Context) error {
	if _, err := r.readValues(ctx, maxMessageBytes); err != nil {
		return err
	}
	for ; len(r.wanted) > 1 && !r.ended; r.wanted = r.wanted[1:] {
		row, next := r.wanted[0], r.wanted[1]
		if bytes.Equal(row.Key, next.Key) {
			row.OldValue = next.Value
		}
		r.ended = row.CommitTS > r.From && !r.visit(row)
	}
	return nil
}

// readValues refuses a reply of over maxBytes, and returns its size.
func (r *versionReader) readValues(ctx context.Context, maxBytes int) (int, error) {
	if len(r.unread) == 0 {
		return 0, nil
	}
	request := &kvrpcpb.RawBatchGetRequest{Context: r.header, Cf: valuesFamily}
	for at := range r.unread {
		request.Keys = append(request.Keys, []byte(at))
	}
	response, err := r.client.RawBatchGet(ctx, request, grpc.MaxCallRecvMsgSize(maxBytes))
	if err := r.check(err, response.GetRegionError(), response.GetPairs()); err != nil {
		return 0, err
	}
	for _, pair := range response.Pairs {
		if row := r.unread[string(pair.Key)]; row != nil {
			row.Value = pair.Value
			delete(r.unread, string(pair.Key))
		}
	}
	if len(r.unread) > 0 {
		return 0, fmt.Errorf("the store lacks the values of %d commits", len(r.unread))
	}
	return response.Size(), nil
}

func versionKey(key []byte, ts uint64) []byte {
	return binary.BigEndian.AppendUint64(codec.EncodeBytes(nil, key), ^ts)
}

func splitVersionKey(encoded []byte) (key []byte, ts uint64, _ error) {
	suffix, key, err := codec.DecodeBytes(encoded, nil)
	if err != nil || len(suffix) != 8 {
		return nil, 0, errBadRecord
	}
	return key, ^binary.BigEndian.Uint64(suffix), nil
}
