package catalog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

const pageRecords = 5000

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

// readIf is read, and fails too if check does.
func (c *Catalog) readIf(ctx context.Context, name string, check func(*Subscription) error) (Standing, error) {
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
	if err := checkName(name); err != nil {
		return Standing{}, err
	}
	// Chunks go only with their head, so the same head without them twice is damage.
	var orphan int64
	for {
		cached := c.lookup(name)
		resp, err := c.getCurrent(ctx, subscriptionPrefix(name), clientv3.WithPrefix())
		if err == nil && cached.isAheadOf(resp.Kvs) {
			err = c.stopForRestore()
		} else if err == nil {
			err = c.applyRead(ctx, name, resp)
		}
		switch e := c.lookup(name); {
		case errors.Is(err, errShapeGone) && orphan != resp.Kvs[0].ModRevision:
			orphan = resp.Kvs[0].ModRevision
		case errors.Is(err, errShapeGone):
			return Standing{}, damaged(headKey(name))
		case err != nil:
			return Standing{}, err
		case e.Subscription == nil || len(resp.Kvs) == 0:
			return Standing{}, notFound(name)
		default:
			return e, nil
		}
	}
}

// isAheadOf reports whether e has a write that the same subscription's records lack, although they were read later.
func (e Standing) isAheadOf(records []*mvccpb.KeyValue) bool {
	if e.Subscription == nil || len(records) == 0 {
		return false
	}
	head := records[0].ModRevision
	read := map[string]int64{}
	for _, kv := range records {
		read[string(kv.Key)] = kv.ModRevision
	}
	for part, p := range e.Progress {
		if revision, found := read[partKey(e.Name, part)]; revision < p.revision && (found || head == e.revision) { // Only a later head deletes one.
			return true
		}
	}
	return head < e.revision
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
	revision, err := readAll(ctx, c.getCurrent, livePrefix, func(kv *mvccpb.KeyValue) error {
		u, err := c.decodeOrSkip(ctx, kv, onDamage)
		updates = append(updates, u)
		return err
	})
	if err == nil {
		c.replace(revision, updates)
	}
	return err
}

type getter func(context.Context, string, ...clientv3.OpOption) (*clientv3.GetResponse, error)

// readAll visits the records under prefix, as of the revision that it returns.
func readAll(ctx context.Context, get getter, prefix string, visit func(*mvccpb.KeyValue) error) (revision int64, _ error) {
	for from, more := prefix, true; more; {
		resp, err := get(ctx, from, clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefix)), clientv3.WithLimit(pageRecords), clientv3.WithRev(revision))
		for i := 0; err == nil && i < len(resp.Kvs); i++ {
			from, err = keys.Next(string(resp.Kvs[i].Key)), visit(resp.Kvs[i])
		}
		if err != nil {
			return 0, err
		}
		revision, more = cmp.Or(revision, resp.Header.Revision), resp.More
	}
	return revision, nil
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
	return u, unlessDeleted(err)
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
	for resp := range c.etcd.Client.Watch(ctx, livePrefix, clientv3.WithRange(keys.Next(metaKey)), clientv3.WithRev(c.Revision()+1)) {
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
				name, leaf := splitKey(string(event.Kv.Key))
				updates = append(updates, update{revision: revision, name: name, absent: leaf == "head"})
				continue
			}
			if string(event.Kv.Key) == metaKey {
				if err := c.recheckMeta(event.Kv.Value); err != nil {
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

func damaged(key string) error {
	var remedy string
	if name, _ := splitKey(key); name != "" {
		remedy = fmt.Sprintf("; delete subscription %q, and then import or create it again", name)
	} else if key == settingsKey {
		remedy = "; set the scan cap again"
	}
	return status.Errorf(codes.DataLoss, "the catalog's record %q in etcd is damaged%s", key, remedy)
}

// deleteDamaged removes the records of a subscription that cannot be read.
func (c *Catalog) deleteDamaged(ctx context.Context, name string) error {
	found, err := c.getCurrent(ctx, subscriptionPrefix(name), clientv3.WithPrefix())
	if err != nil {
		return err
	}
	if err := c.applyRead(ctx, name, found); status.Code(err) != codes.DataLoss && !errors.Is(err, errShapeGone) {
		return cmp.Or(err, ErrConflict)
	}
	ops := []clientv3.Op{clientv3.OpDelete(subscriptionPrefix(name), clientv3.WithPrefix())}
	first, head := found.Kvs[0], &catalogv1.Head{}
	if string(first.Key) == headKey(name) && proto.Unmarshal(bytes.TrimPrefix(first.Value, []byte(format2Mark)), head) == nil {
		ops = append(ops, clientv3.OpDelete(chunksPrefix(head.AcceptTs), clientv3.WithPrefix()), retireHoldOp(head.AcceptTs, head.AcceptTs))
	}
	return c.bury(ctx, name, new(catalogv1.Tombstone), revisionIs(string(first.Key), first.ModRevision), ops)
}
