package backend

import (
	"fmt"
	"strconv"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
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
	// A rolling upgrade stays at ReleasedFormat until its last puller has been replaced: see RequireFormat.
	FormatVersion  = 5
	ReleasedFormat = 4

	RootPrefix          = "/fairfeed/catalog/"
	MetaKey             = RootPrefix + "meta"
	BeatKey             = RootPrefix + "beat"
	LivePrefix          = RootPrefix + "live/"
	SettingsKey         = LivePrefix + "settings"
	HoldKey             = LivePrefix + "hold"
	LatestHeadKey       = LivePrefix + "latest-head"
	SubscriptionsPrefix = LivePrefix + "subscriptions/"
	ShapesPrefix        = RootPrefix + "shapes/"
	UploadsPrefix       = RootPrefix + "uploads/"
	RetiredPrefix       = RootPrefix + "retired/"
	tombstonesPrefix    = RootPrefix + "tombstones/"
	LeftPrefix          = RootPrefix + "left/"
	MarkersPrefix       = RootPrefix + "markers/"
)

// SubscriptionPrefix begins the keys of a subscription's head and positions.
func SubscriptionPrefix(name string) string { return SubscriptionsPrefix + name + "/" }

// HeadKey is that of a subscription's head.
func HeadKey(name string) string { return SubscriptionPrefix(name) + "head" }

// PartsPrefix begins the keys of a subscription's positions.
func PartsPrefix(name string) string { return SubscriptionPrefix(name) + "part/" }

// PartKey is that of one part's position.
func PartKey(name string, part int) string { return PartsPrefix(name) + strconv.Itoa(part) }

// ChunksPrefix begins the keys of a large shape.
func ChunksPrefix(acceptTS uint64) string { return ShapesPrefix + Sortable(acceptTS) + "/" }

// UploadKey marks a GC hold and chunks that no head has taken yet.
func UploadKey(acceptTS uint64) string { return UploadsPrefix + Sortable(acceptTS) }

// TombstoneKey is that of a deleted subscription's tombstone.
func TombstoneKey(name string) string { return tombstonesPrefix + name }

// Sortable writes a timestamp so that keys sort by it.
func Sortable(ts uint64) string { return fmt.Sprintf("%020d", ts) }

// ChunkKey is that of one chunk of a large shape.
func ChunkKey(acceptTS uint64, chunk int) string {
	return ChunksPrefix(acceptTS) + strconv.Itoa(chunk)
}

// PutHeadOps stores a head, and leaves the mark by which Confirm tells that a cache has them all.
func PutHeadOps(name string, head *catalogv1.Head) []clientv3.Op {
	return []clientv3.Op{PutOp(HeadKey(name), head), clientv3.OpPut(LatestHeadKey, "")}
}

// RetireHoldOp records that a GC hold is to be released once more.
func RetireHoldOp(id, now uint64) clientv3.Op {
	return clientv3.OpPut(RetiredPrefix+Sortable(now)+"/"+Sortable(id), "")
}

// SplitKey returns the subscription that key belongs to, if any, and the rest of key.
func SplitKey(key string) (name, leaf string) {
	if rest, ok := strings.CutPrefix(key, SubscriptionsPrefix); ok {
		name, leaf, _ = strings.Cut(rest, "/")
	}
	return name, leaf
}

// Damaged is the error for a record that cannot be read, with its remedy.
func Damaged(key string) error {
	var remedy string
	if name, _ := SplitKey(key); name != "" {
		remedy = fmt.Sprintf("; delete subscription %q, and then import or create it again", name)
	} else if key == SettingsKey {
		remedy = "; set the scan cap again"
	}
	return status.Errorf(codes.DataLoss, "the catalog's record %q in etcd is damaged%s", key, remedy)
}
