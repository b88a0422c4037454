package catalog

import (
	"bytes"
	"context"
	"errors"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/ownership"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
)

const (
	// inlineShapeBytes keeps a head small, since each takeover rewrites it.
	inlineShapeBytes = 2 << 10
	// format2Mark begins some of the heads that release c298870 stored. It says nothing, and no protobuf message begins so.
	format2Mark = "\x00\x02"
)

// errShapeGone means that a head's chunks were deleted after the head was read.
var errShapeGone = errors.New("the subscription's ranges are no longer in etcd")

// decode reads one record under live/. It ignores keys that it does not know.
func (c *Catalog) decode(ctx context.Context, kv *mvccpb.KeyValue) (update, error) {
	key := string(kv.Key)
	name, leaf := backend.SplitKey(key)
	u := update{revision: kv.ModRevision, name: name}
	var err error
	switch number, isPart := strings.CutPrefix(leaf, "part/"); {
	case key == backend.SettingsKey:
		u.settings = &catalogv1.Settings{}
		err = proto.Unmarshal(kv.Value, u.settings)
	case key == backend.LatestHeadKey:
		u.marksHead = true
	case key == backend.HoldKey:
		u.hold = backend.DecodeHold(kv.Value)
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
		return update{}, backend.Damaged(key)
	}
	return u, nil
}

func (c *Catalog) decodeHead(ctx context.Context, name string, kv *mvccpb.KeyValue) (*Subscription, error) {
	head := &catalogv1.Head{}
	if proto.Unmarshal(bytes.TrimPrefix(kv.Value, []byte(format2Mark)), head) != nil || head.Spec == nil {
		return nil, backend.Damaged(string(kv.Key))
	}
	var shape *subscription.Shape
	if cached := c.Cached(name); cached != nil && cached.Head.AcceptTs == head.AcceptTs {
		shape = cached.Shape
	} else if compressed, err := c.download(ctx, head); err != nil {
		return nil, err
	} else if shape, err = subscription.DecodeShape(compressed); err != nil {
		return nil, backend.Damaged(string(kv.Key))
	}
	if len(head.Sessions) != len(shape.Parts) {
		return nil, backend.Damaged(string(kv.Key))
	}
	if head.AcceptTs < c.Owner.Meta().GetFormerDefaultsUntilTs() && head.Spec.Sink != "" {
		head.FormerDefaults = true
	}
	subscription.ForgetGuess(head, shape, max(ownership.FirstID(c.Owner.Meta()), head.ImportTs))
	return subscription.New(name, head, shape, kv.ModRevision), nil
}

// download returns head's compressed shape.
func (c *Catalog) download(ctx context.Context, head *catalogv1.Head) ([]byte, error) {
	if head.ShapeChunks == 0 {
		return head.Shape, nil
	}
	var compressed []byte
	for chunk := range int(head.ShapeChunks) {
		resp, err := c.etcd.Get(ctx, backend.ChunkKey(head.AcceptTs, chunk))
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
