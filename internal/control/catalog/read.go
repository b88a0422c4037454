package catalog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/catalog/ownership"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// rewatch spaces out the full reads, which are the most that a puller ever asks of etcd.
var rewatch = wait.Backoff{First: 500 * time.Millisecond, Max: 2 * time.Second}

// Get returns the cached subscription, and asks etcd only if there is none.
func (c *Catalog) Get(ctx context.Context, name string) (*Subscription, error) {
	if sub := c.Cached(name); sub != nil {
		return sub, nil
	}
	return c.Refresh(ctx, name)
}

// Refresh is a linearizable Get. It brings the cached positions up to date too.
func (c *Catalog) Refresh(ctx context.Context, name string) (*Subscription, error) {
	e, err := c.read(ctx, name)
	return e.Subscription, err
}

// ReadIf is read, and fails too if check does.
func (c *Catalog) ReadIf(ctx context.Context, name string, check func(*Subscription) error) (Standing, error) {
	e, err := c.read(ctx, name)
	if err == nil {
		err = check(e.Subscription)
	}
	if err != nil {
		return Standing{}, err
	}
	return e, nil
}

// read is Refresh, with the positions that belong to the result.
func (c *Catalog) read(ctx context.Context, name string) (Standing, error) {
	if err := subscription.CheckName(name); err != nil {
		return Standing{}, err
	}
	// Chunks go only with their head, so the same head without them twice is damage.
	var orphan int64
	for {
		cached := c.Lookup(name)
		resp, err := c.getCurrent(ctx, backend.SubscriptionPrefix(name), clientv3.WithPrefix())
		if err == nil && isAheadOf(cached, resp.Kvs) {
			err = c.Owner.StopForRestore()
		} else if err == nil {
			err = c.applyRead(ctx, name, resp)
		}
		switch e := c.Lookup(name); {
		case errors.Is(err, errShapeGone) && orphan != resp.Kvs[0].ModRevision:
			orphan = resp.Kvs[0].ModRevision
		case errors.Is(err, errShapeGone):
			return Standing{}, backend.Damaged(backend.HeadKey(name))
		case err != nil:
			return Standing{}, err
		case e.Subscription == nil || len(resp.Kvs) == 0:
			return Standing{}, fail.NotFound(name)
		default:
			return e, nil
		}
	}
}

// isAheadOf reports whether e has a write that the same subscription's records lack, although they were read later.
func isAheadOf(e Standing, records []*mvccpb.KeyValue) bool {
	if e.Subscription == nil || len(records) == 0 {
		return false
	}
	head := records[0].ModRevision
	read := map[string]int64{}
	for _, kv := range records {
		read[string(kv.Key)] = kv.ModRevision
	}
	for part, p := range e.Progress {
		if revision, found := read[backend.PartKey(e.Name, part)]; revision < p.Revision && (found || head == e.Revision()) { // Only a later head deletes one.
			return true
		}
	}
	return head < e.Revision()
}

func (c *Catalog) applyRead(ctx context.Context, name string, resp *clientv3.GetResponse) error {
	var updates []update
	for _, kv := range resp.Kvs {
		u, err := c.decode(ctx, kv)
		if err != nil {
			return err
		}
		updates = append(updates, u)
	}
	// Names that were never cached leave no trace, however many are asked for.
	if len(updates) == 0 && c.Cached(name) != nil {
		updates = append(updates, update{revision: resp.Header.Revision, name: name, absent: true})
	}
	c.apply(updates...)
	return nil
}

// Sync reads the whole catalog, so that the cache reflects every write that came before.
func (c *Catalog) Sync(ctx context.Context) error { return c.sync(ctx, c.skipDamaged) }

// sync fails at a damaged record only if onDamage does.
func (c *Catalog) sync(ctx context.Context, onDamage func(error) error) error {
	var updates []update
	revision, err := backend.ReadAll(ctx, c.getCurrent, backend.LivePrefix, func(kv *mvccpb.KeyValue) error {
		u, err := c.decodeOrSkip(ctx, kv, onDamage)
		updates = append(updates, u)
		return err
	})
	if err == nil {
		c.replace(revision, updates)
	}
	return err
}

// decodeOrSkip is decode for bulk reads, where one record must not stop the rest.
func (c *Catalog) decodeOrSkip(ctx context.Context, kv *mvccpb.KeyValue, onDamage func(error) error) (update, error) {
	u, err := c.decode(ctx, kv)
	if errors.Is(err, errShapeGone) { // A later revision replaces this head, or else it is damaged.
		_, err = c.Refresh(ctx, u.name)
	}
	if status.Code(err) == codes.DataLoss {
		return u, onDamage(err)
	}
	return u, fail.UnlessDeleted(err)
}

func (c *Catalog) skipDamaged(err error) error {
	c.logger.Error("skipping a damaged catalog record", "error", err)
	return nil
}

// follow feeds the cache until ctx ends. It starts again from a full read
// whenever the watch breaks, since etcd may have compacted what it missed.
func (c *Catalog) follow(ctx context.Context) {
	for ctx.Err() == nil {
		if err := c.watch(ctx); ctx.Err() == nil {
			c.logger.Warn("the catalog's watch broke; reading it again", "error", err)
		}
		for failures := 1; rewatch.Sleep(ctx, failures) && c.Sync(ctx) != nil; {
			failures++
		}
	}
}

func (c *Catalog) watch(ctx context.Context) error {
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	// The one watch has meta too, so that news of a later format comes before any record in it.
	for resp := range c.etcd.Client.Watch(ctx, backend.LivePrefix, clientv3.WithRange(keys.Next(backend.MetaKey)), clientv3.WithRev(c.Revision()+1)) {
		if err := resp.Err(); err != nil {
			return err
		}
		var (
			updates  []update
			revision int64
		)
		for _, event := range resp.Events {
			revision = event.Kv.ModRevision
			if event.Type == clientv3.EventTypeDelete {
				name, leaf := backend.SplitKey(string(event.Kv.Key))
				updates = append(updates, update{revision: revision, name: name, absent: leaf == "head"})
				continue
			}
			if string(event.Kv.Key) == backend.MetaKey {
				if err := c.Owner.CheckMeta(event.Kv.Value); err != nil {
					return err
				}
			}
			u, err := c.decodeOrSkip(ctx, event.Kv, c.skipDamaged)
			if err != nil {
				return err
			}
			updates = append(updates, u)
		}
		c.advance(revision, updates)
	}
	return errors.New("etcd closed the watch")
}

// deleteDamaged removes the records of a subscription that cannot be read.
func (c *Catalog) deleteDamaged(ctx context.Context, name string) error {
	found, err := c.getCurrent(ctx, backend.SubscriptionPrefix(name), clientv3.WithPrefix())
	if err != nil {
		return err
	}
	if err := c.applyRead(ctx, name, found); status.Code(err) != codes.DataLoss && !errors.Is(err, errShapeGone) {
		return cmp.Or(err, fail.ErrConflict)
	}
	ops := []clientv3.Op{clientv3.OpDelete(backend.SubscriptionPrefix(name), clientv3.WithPrefix())}
	first, head := found.Kvs[0], &catalogv1.Head{}
	if string(first.Key) == backend.HeadKey(name) && proto.Unmarshal(bytes.TrimPrefix(first.Value, []byte(format2Mark)), head) == nil {
		ops = append(ops, clientv3.OpDelete(backend.ChunksPrefix(head.AcceptTs), clientv3.WithPrefix()), backend.RetireHoldOp(head.AcceptTs, head.AcceptTs))
	}
	return c.bury(ctx, name, new(catalogv1.Tombstone), backend.RevisionIs(string(first.Key), first.ModRevision), ops)
}

// getCurrent is a get for records that are to be decoded or acted on. It reads the catalog's format with them, since a
// puller that was paused may not have heard of an upgrade. It also notices an etcd that has lost its history.
func (c *Catalog) getCurrent(ctx context.Context, key string, opts ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	seen := c.Revision()
	resp, err := c.etcd.Txn(ctx, nil, clientv3.OpGet(key, opts...), clientv3.OpGet(backend.MetaKey))
	if err != nil {
		return nil, err
	}
	meta := backend.FirstKV(resp, 1)
	switch {
	case resp.Header.Revision < seen && meta.ModRevision != 0:
		return nil, c.Owner.StopForRestore()
	case resp.Header.Revision < seen:
		return nil, fail.Refused("etcd went back from revision %d to %d: if it was wiped or restored, restart the pullers", seen, resp.Header.Revision)
	case meta.ModRevision == 0: // Run goes on, since a restart would make an empty catalog, and so end the alert.
		return nil, fail.Unavailable(ownership.EmptiedMessage)
	}
	if err := c.Owner.CheckMeta(meta.Value); err != nil {
		return nil, err
	}
	records := (*clientv3.GetResponse)(resp.Responses[0].GetResponseRange())
	records.Header = resp.Header
	return records, nil
}

// watchPoll is how often a wait for the watch looks at the cache.
const watchPoll = 5 * time.Millisecond

// Confirm returns once the cache has every head that was stored before the call. It costs etcd one small read.
func (c *Catalog) Confirm(ctx context.Context) error {
	resp, err := c.getCurrent(ctx, backend.LatestHeadKey)
	if err != nil || len(resp.Kvs) == 0 {
		return err
	}
	return c.AwaitRevision(ctx, resp.Kvs[0].ModRevision)
}

// AwaitRevision waits for the watch to deliver a write under live/.
func (c *Catalog) AwaitRevision(ctx context.Context, revision int64) error {
	if backend.IsStepped(ctx) {
		return c.Sync(ctx)
	}
	_, err := backend.Call(ctx, "etcd's watch", func(ctx context.Context) (struct{}, error) {
		for c.Revision() < revision {
			if !wait.Sleep(ctx, watchPoll) {
				return struct{}{}, ctx.Err()
			}
		}
		return struct{}{}, nil
	})
	return err
}
