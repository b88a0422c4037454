package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/klauspost/compress/zstd"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// The keys in etcd, with their messages from fairfeed.catalog.v1:
//
//	meta                                Meta
//	beat                                in decimal, the time of the last heartbeat
//	live/settings                       Settings
//	live/hold                           Hold
//	live/latest-head                    empty; written with every Head
//	live/subscriptions/NAME/head        Head
//	live/subscriptions/NAME/part/N      Progress; absent until the first acknowledgement
//	shapes/ACCEPT_TS/N                  a chunk of a large Shape
//	uploads/ACCEPT_TS                   this GC hold and these chunks have no Head yet
//	retired/RETIRE_TS/ACCEPT_TS         this GC hold is to be released once more
//	tombstones/NAME                     Tombstone
//	left/HASH                           empty; such a name was used, and the ledger may not say so
//	markers/ID-HASH/N                   in decimal, the highest number that a file sink's part may have used at that place, or a replica's last step
//
// Pullers watch live/ and meta. A head sorts before its parts, and is written before them.
const (
	// Each format only adds to the last, so an earlier one is raised as it is opened.
	// A rolling upgrade stays at releasedFormat until its last puller has been replaced: see RequireFormat.
	formatVersion, releasedFormat = 4, 3
	// format2Mark begins some of the heads that release c298870 stored. It says nothing, and no protobuf message begins so.
	format2Mark = "\x00\x02"

	rootPrefix          = "/fairfeed/catalog/"
	metaKey             = rootPrefix + "meta"
	beatKey             = rootPrefix + "beat"
	livePrefix          = rootPrefix + "live/"
	settingsKey         = livePrefix + "settings"
	holdKey             = livePrefix + "hold"
	latestHeadKey       = livePrefix + "latest-head"
	subscriptionsPrefix = livePrefix + "subscriptions/"
	shapesPrefix        = rootPrefix + "shapes/"
	uploadsPrefix       = rootPrefix + "uploads/"
	retiredPrefix       = rootPrefix + "retired/"
	tombstonesPrefix    = rootPrefix + "tombstones/"
	leftPrefix          = rootPrefix + "left/"
	markersPrefix       = rootPrefix + "markers/"

	// inlineShapeBytes keeps a head small, since each takeover rewrites it.
	inlineShapeBytes = 2 << 10
	// chunkBytes stays well under etcd's 1.5 MiB for a request.
	chunkBytes = 1 << 20
)

func subscriptionPrefix(name string) string { return subscriptionsPrefix + name + "/" }
func headKey(name string) string            { return subscriptionPrefix(name) + "head" }
func partsPrefix(name string) string        { return subscriptionPrefix(name) + "part/" }
func partKey(name string, part int) string  { return partsPrefix(name) + strconv.Itoa(part) }
func chunksPrefix(acceptTS uint64) string   { return shapesPrefix + sortable(acceptTS) + "/" }
func uploadKey(acceptTS uint64) string      { return uploadsPrefix + sortable(acceptTS) }
func tombstoneKey(name string) string       { return tombstonesPrefix + name }
func sortable(ts uint64) string             { return fmt.Sprintf("%020d", ts) }

func chunkKey(acceptTS uint64, chunk int) string {
	return chunksPrefix(acceptTS) + strconv.Itoa(chunk)
}

// With valid options these constructors cannot fail.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(4*MaxRangeBytes))
)

// errShapeGone means that a head's chunks were deleted after the head was read.
var errShapeGone = errors.New("the subscription's ranges are no longer in etcd")

func marshal(m proto.Message) []byte {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(m)
	if err != nil {
		panic(err) // Only invalid UTF-8 can cause this, and the catalog stores none.
	}
	return data
}

func putOp(key string, m proto.Message) clientv3.Op { return clientv3.OpPut(key, string(marshal(m))) }

// putHeadOps stores a head, and leaves the mark by which Confirm tells that a cache has them all.
func putHeadOps(name string, head *catalogv1.Head) []clientv3.Op {
	return []clientv3.Op{putOp(headKey(name), head), clientv3.OpPut(latestHeadKey, "")}
}

func (s *shape) encode() []byte {
	stored := &catalogv1.Shape{
		Ranges: s.ranges.Proto(), FormerKeys: s.editions.former.Proto(), ChangesOnlyKeys: s.editions.changesOnly.Proto(),
		Census: &catalogv1.Census{Shards: s.census.Shards, ShardsByNode: s.census.ByNode},
	}
	stored.BaseEdition, stored.ForgottenDivision, stored.Edits = s.editions.base, s.editions.forgottenDivision(), s.editions.proto()
	if cuts, contiguous := s.division.Cuts(); contiguous {
		stored.Cuts = each(cuts, func(cut string) []byte { return []byte(cut) })
	} else {
		stored.Territories = each(s.division, func(spans keys.Set) *catalogv1.Shape_Territory {
			return &catalogv1.Shape_Territory{Spans: spans.Proto()}
		})
	}
	for _, mark := range s.census.Marks {
		stored.Census.Marks = append(stored.Census.Marks, &catalogv1.Census_Mark{Key: []byte(mark.Key), ShardsBefore: mark.Before})
	}
	for _, section := range s.census.Sections {
		stored.Census.Sections = append(stored.Census.Sections, &catalogv1.Census_Section{Shards: section.Shards, Rows: section.Rows, Bytes: section.Bytes})
	}
	return compressor.EncodeAll(marshal(stored), nil)
}

func decodeShape(compressed []byte) (*shape, error) {
	data, err := decompressor.DecodeAll(compressed, nil)
	if err != nil {
		return nil, err
	}
	var stored catalogv1.Shape
	if err := proto.Unmarshal(data, &stored); err != nil {
		return nil, err
	}
	division := admission.Contiguous(each(stored.Cuts, func(cut []byte) string { return string(cut) }))
	if len(stored.Territories) > 0 {
		division = each(stored.Territories, func(t *catalogv1.Shape_Territory) keys.Set { return keys.SetFromProto(t.Spans) })
	}
	census := admission.Census{Shards: stored.Census.GetShards(), ByNode: stored.Census.GetShardsByNode()}
	for _, mark := range stored.Census.GetMarks() {
		census.Marks = append(census.Marks, admission.Mark{Key: string(mark.Key), Before: mark.ShardsBefore})
	}
	for _, section := range stored.Census.GetSections() {
		census.Sections = append(census.Sections, admission.Section{Shards: section.Shards, Rows: section.Rows, Bytes: section.Bytes})
	}
	shape := newShape(keys.SetFromProto(stored.Ranges), division, census)
	shape.editions = editionsFromProto(&stored)
	return shape, nil
}

// decode reads one record under live/. It ignores keys that it does not know.
func (c *Catalog) decode(ctx context.Context, kv *mvccpb.KeyValue) (update, error) {
	key := string(kv.Key)
	name, leaf := splitKey(key)
	u := update{revision: kv.ModRevision, name: name}
	var err error
	switch number, isPart := strings.CutPrefix(leaf, "part/"); {
	case key == settingsKey:
		u.settings = &catalogv1.Settings{}
		err = proto.Unmarshal(kv.Value, u.settings)
	case key == latestHeadKey:
		u.marksHead = true
	case key == holdKey:
		u.hold = decodeHold(kv.Value)
	case leaf == "head":
		u.sub, err = c.decodeHead(ctx, name, kv)
		return u, err
	case isPart:
		u.progress = &catalogv1.Progress{}
		if u.part, err = strconv.Atoi(number); err == nil {
			err = proto.Unmarshal(kv.Value, u.progress)
		}
	}
	if err != nil {
		return update{}, damaged(key)
	}
	return u, nil
}

// splitKey returns the subscription that key belongs to, if any, and the rest of key.
func splitKey(key string) (name, leaf string) {
	if rest, ok := strings.CutPrefix(key, subscriptionsPrefix); ok {
		name, leaf, _ = strings.Cut(rest, "/")
	}
	return name, leaf
}

func (c *Catalog) decodeHead(ctx context.Context, name string, kv *mvccpb.KeyValue) (*Subscription, error) {
	head := &catalogv1.Head{}
	if proto.Unmarshal(bytes.TrimPrefix(kv.Value, []byte(format2Mark)), head) != nil || head.Spec == nil {
		return nil, damaged(string(kv.Key))
	}
	var shape *shape
	if cached := c.Cached(name); cached != nil && cached.head.AcceptTs == head.AcceptTs {
		shape = cached.shape
	} else if compressed, err := c.download(ctx, head); err != nil {
		return nil, err
	} else if shape, err = decodeShape(compressed); err != nil {
		return nil, damaged(string(kv.Key))
	}
	if len(head.Sessions) != len(shape.parts) {
		return nil, damaged(string(kv.Key))
	}
	c.forgetStoredGuess(head, shape)
	return newSubscription(name, head, shape, kv.ModRevision), nil
}

// download returns head's compressed shape.
func (c *Catalog) download(ctx context.Context, head *catalogv1.Head) ([]byte, error) {
	if head.ShapeChunks == 0 {
		return head.Shape, nil
	}
	var compressed []byte
	for chunk := range int(head.ShapeChunks) {
		resp, err := c.etcd.Get(ctx, chunkKey(head.AcceptTs, chunk))
		if err != nil {
			return nil, err
		}
		if len(resp.Kvs) == 0 {
			return nil, errShapeGone
		}
		compressed = append(compressed, resp.Kvs[0].Value...)
	}
	return compressed, nil
}
