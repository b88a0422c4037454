package catalog

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

const (
	pageRecords  = 5000
	rewatchDelay = 500 * time.Millisecond
)

// Get returns the cached subscription, and asks etcd only if there is none.
func (c *Catalog) Get(ctx context.Context, name string) (*Subscription, error) {
	if sub := c.Cached(name); sub != nil {
		return sub, nil
	}
	return c.Refresh(ctx, name)
}

// Refresh is a linearizable Get. It brings the cached positions up to date too.
func (c *Catalog) Refresh(ctx context.Context, name string) (*Subscription, error) {
	if err := checkName(name); err != nil {
		return nil, err
	}
	// Chunks go only with their head, so the same head without them twice is damage.
	var orphan int64
	for {
		cached := c.entry(name)
		resp, err := c.getCurrent(ctx, subscriptionPrefix(name), clientv3.WithPrefix())
		if err == nil && cached.isAheadOf(resp.Kvs) {
			err = c.stopForRestore()
		}
		if err != nil {
			return nil, err
		}
		err = c.applyRead(ctx, name, resp)
		switch {
		case errors.Is(err, errShapeGone) && orphan != resp.Kvs[0].ModRevision:
			orphan = resp.Kvs[0].ModRevision
			continue
		case errors.Is(err, errShapeGone):
			return nil, damaged(headKey(name))
		case err != nil:
			return nil, err
		}
		if sub := c.Cached(name); sub != nil && len(resp.Kvs) > 0 {
			return sub, nil
		}
		return nil, notFound(name)
	}
}

// isAheadOf reports whether e has a write that the same subscription's records lack, although they were read later.
func (e entry) isAheadOf(records []*mvccpb.KeyValue) bool {
	if e.sub == nil || len(records) == 0 {
		return false
	}
	head := records[0].ModRevision
	read := map[string]int64{}
	for _, kv := range records {
		read[string(kv.Key)] = kv.ModRevision
	}
	for part, p := range e.progress {
		if revision, found := read[partKey(e.sub.Name, part)]; revision < p.revision && (found || head == e.sub.revision) { // Only a later head deletes one.
			return true
		}
	}
	return head < e.sub.revision
}

// refreshEntry is Refresh, with the positions that belong to the result.
func (c *Catalog) refreshEntry(ctx context.Context, name string) (entry, error) {
	if _, err := c.Refresh(ctx, name); err != nil {
		return entry{}, err
	}
	e := c.entry(name)
	if e.sub == nil {
		return e, notFound(name)
	}
	return e, nil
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
	var (
		updates  []update
		revision int64
	)
	end := clientv3.WithRange(clientv3.GetPrefixRangeEnd(livePrefix))
	for from, more := livePrefix, true; more; {
		resp, err := c.getCurrent(ctx, from, end, clientv3.WithLimit(pageRecords), clientv3.WithRev(revision))
		if err != nil {
			return err
		}
		if revision == 0 {
			revision = resp.Header.Revision
		}
		for _, kv := range resp.Kvs {
			u, err := c.decodeOrSkip(ctx, kv, onDamage)
			if err != nil {
				return err
			}
			updates = append(updates, u)
			from = keys.Next(string(kv.Key))
		}
		more = resp.More
	}
	c.replace(revision, updates)
	return nil
}

// decodeOrSkip is decode for bulk reads, where one record must not stop the rest.
func (c *Catalog) decodeOrSkip(ctx context.Context, kv *mvccpb.KeyValue, onDamage func(error) error) (update, error) {
	u, err := c.decode(ctx, kv)
	if errors.Is(err, errShapeGone) { // A later revision replaces this head, or else it is damaged.
		if _, err = c.Refresh(ctx, u.name); status.Code(err) == codes.NotFound {
			err = nil
		}
	}
	if status.Code(err) == codes.DataLoss {
		return u, onDamage(err)
	}
	return u, err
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
		for wait.Sleep(ctx, rewatchDelay) {
			if c.Sync(ctx) == nil {
				break
			}
		}
	}
}

func (c *Catalog) watch(ctx context.Context) error {
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	// The one watch has meta too, so that news of a later format comes before any record in it.
	for resp := range c.etcd.Watch(ctx, livePrefix, clientv3.WithRange(keys.Next(metaKey)), clientv3.WithRev(c.Revision()+1)) {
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
