package splits

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

const (
	// A page is stored under prefix and its first key, and reaches to the next page. So news of a few keys is a small write.
	prefix = "/fairfeed/splits"
	// A page that outgrows pageBytes is cut into half-full ones.
	pageBytes, rangeOverheadBytes = 16 << 10, 8
)

var errOvertaken = errors.New("another puller has written the page")

type page struct {
	start string
	// revision is 0 if it is not stored.
	revision int64
	keys     keys.Set
}

// pages is the record as it was last read, in order. The first begins at the empty key.
type pages []page

// read fetches only the pages that have changed.
func (p *pages) read(ctx context.Context, etcd *clientv3.Client) error {
	list, err := etcd.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithKeysOnly())
	if err != nil {
		return fmt.Errorf("list %s in etcd: %w", prefix, err)
	}
	var next pages
	for _, kv := range list.Kvs {
		listed := page{start: strings.TrimPrefix(string(kv.Key), prefix), revision: kv.ModRevision}
		i, known := slices.BinarySearchFunc(*p, listed, func(a, b page) int { return strings.Compare(a.start, b.start) })
		if known && (*p)[i].revision == listed.revision {
			listed = (*p)[i]
		} else if listed.keys, err = fetch(ctx, etcd, string(kv.Key), list.Header.Revision); err != nil {
			return err
		}
		next = append(next, listed)
	}
	if len(next) == 0 || next[0].start != "" {
		next = slices.Insert(next, 0, page{})
	}
	*p = next
	return nil
}

func fetch(ctx context.Context, etcd *clientv3.Client, key string, revision int64) (keys.Set, error) {
	response, err := etcd.Get(ctx, key, clientv3.WithRev(revision))
	if err != nil {
		return nil, fmt.Errorf("read %q from etcd: %w", key, err)
	}
	stored := new(fairfeedv1.Keys)
	if len(response.Kvs) > 0 && proto.Unmarshal(response.Kvs[0].Value, stored) != nil {
		stored.Reset() // It is learned again.
	}
	return keys.SetFromProto(stored.Ranges), nil
}

func (p pages) keys() keys.Set {
	var all []keys.Range
	for _, page := range p {
		all = append(all, page.keys...)
	}
	return keys.NewSet(all...)
}

// write makes the record hold set.
func (p pages) write(ctx context.Context, etcd *clientv3.Client, set keys.Set) (bytes int, _ error) {
	for i, page := range p {
		span := keys.Range{Start: page.start, End: keys.Infinity}
		if i+1 < len(p) {
			span.End = p[i+1].start
		}
		written, err := page.replace(ctx, etcd, set.Clip(span))
		if bytes += written; err != nil {
			return bytes, err
		}
	}
	return bytes, nil
}

// replace stores set in p's place. New pages come off its end one by one, and p keeps what it had of the rest meanwhile.
func (p page) replace(ctx context.Context, etcd *clientv3.Client, set keys.Set) (bytes int, _ error) {
	for !slices.Equal(set, p.keys) {
		var ops []clientv3.Op
		if cut := cutOf(set); cut == 0 {
			p.keys = set
		} else {
			last := page{start: set[cut].Start, keys: set[cut:]}
			set, p.keys, ops = set[:cut], p.keys.Clip(keys.Range{End: last.start}), append(ops, last.store())
		}
		ops = append(ops, p.store())
		response, err := etcd.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(prefix+p.start), "=", p.revision)).Then(ops...).Commit()
		if err != nil {
			return bytes, fmt.Errorf("write %s to etcd: %w", prefix, err)
		}
		if !response.Succeeded {
			return bytes, errOvertaken
		}
		if p.revision = response.Header.Revision; p.isNeedless() {
			p.revision = 0
		}
		for _, op := range ops {
			bytes += len(op.KeyBytes()) + len(op.ValueBytes())
		}
	}
	return bytes, nil
}

func (p page) isNeedless() bool { return len(p.keys) == 0 && p.start != "" }

func (p page) store() clientv3.Op {
	if p.isNeedless() {
		return clientv3.OpDelete(prefix + p.start)
	}
	value, _ := proto.Marshal(&fairfeedv1.Keys{Ranges: p.keys.Proto()}) // It has no string, and so cannot fail.
	return clientv3.OpPut(prefix+p.start, string(value))
}

// cutOf returns where the last half page of set begins, or 0 if set fits in one page.
func cutOf(set keys.Set) (cut int) {
	size := 0
	for i, r := range slices.Backward(set) {
		if size < pageBytes/2 {
			cut = i
		}
		if size += len(r.Start) + len(r.EndBytes()) + rangeOverheadBytes; size > pageBytes {
			return cut
		}
	}
	return 0
}
