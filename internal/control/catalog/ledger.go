package catalog

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
)

// The ledger is in PD's etcd, which every catalog of a store shares. Each of its records is a catalogv1.Claim:
//
//	names/NAME          who owns a name
//	places/HASH/NAME    the same claim, as of that name's last delivery to a topic or a receiver
//	takeovers/NAME      the last sessions of a name's consumers
//	markers/HASH        the highest number that a file sink's part has reserved
//	catalogs/ID         a catalog's last heartbeat, its GC holds and the safepoint
//	holds/ID            how far a catalog's GC hold may have risen; written before the hold moves
//	registered/ID       written before a catalog's first heartbeat, under its first id, and never removed
//	pullers/ADDRESS     a process's last heartbeat, and how much of the ledger it has heeded
//	rollback            when the ledger was last found to have gone back
//	checked             the term of etcd in which a roll call last ended
//	latest              a random text; written with every other
const (
	// ledgerPrefix is apart from the catalog's keys, which may be in the same etcd and be deleted together.
	ledgerPrefix  = "/claimed-by-fairfeed/"
	namesDir      = "names/"
	takeoversDir  = "takeovers/"
	markersDir    = "markers/"
	catalogsDir   = "catalogs/"
	holdsDir      = "holds/"
	registeredDir = "registered/"
	pullersDir    = "pullers/"
	rollbackKey   = "rollback"
	checkedKey    = "checked"
	latestKey     = "latest"

	ledgerName = "the ledger in PD's etcd"
)

var errLedgerMoved = errors.New("it must be read again")

// record has a nil Claim, and revision 0, if the ledger lacks its key. The Claim is never modified.
type record struct {
	*catalogv1.Claim
	key      string
	revision int64
}

func (r record) unchanged() clientv3.Cmp               { return revisionIs(ledgerPrefix+r.key, r.revision) }
func (r record) put(next *catalogv1.Claim) clientv3.Op { return putOp(ledgerPrefix+r.key, next) }
func (r record) isLive() bool                          { return r.Claim != nil && !r.Released }

func (r record) release(now uint64) clientv3.Op {
	released := proto.CloneOf(r.Claim)
	released.Released, released.ReleasedTs = true, now
	return r.put(released)
}

// ledger is a process's mirror of the ledger. All of it belongs to whoever is in withLedger.
type ledger struct {
	etcd *boundedEtcd
	turn chan struct{}
	// dirs has the records by the folder and the last element of their keys.
	dirs map[string]map[string]record
	// revision and latest are the revision and the value of latestKey. now is the store's time just before they were read, and term etcd's.
	revision  int64
	latest    string
	now, term uint64
	readAt    time.Time
	// claimsRevision is that of the last write which can change who owns what.
	claimsRevision int64
	// watch is read only when it is needed, and keeps its events until then. It is nil after an error.
	watch     clientv3.WatchChan
	stopWatch context.CancelFunc
	witness   witnessState
	pulse     pulse
	// lease is that of its own listing, and expired has those of others that have run out.
	lease   clientv3.LeaseID
	expired map[int64]bool
	// raiseSafepoint is Store.RaiseSafepoint.
	raiseSafepoint func(uint64)
	// assumedSafepoint is the highest that any catalog has assumed.
	assumedSafepoint atomic.Uint64
	// notedHeads is the revision of the catalog up to which the ledger has the takeovers.
	notedHeads int64
}

// withLedger calls do with a mirror that has every earlier write. Callers that wait together share one read.
func (c *Catalog) withLedger(ctx context.Context, do func(*ledger) error) error {
	return c.withLedgerUnless(ctx, ctx, do)
}

// withLedgerUnless gives up if patience ends before its turn has come.
func (c *Catalog) withLedgerUnless(ctx, patience context.Context, do func(*ledger) error) error {
	l, came := c.ledger, time.Now()
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
	case <-patience.Done():
		return status.FromContextError(patience.Err()).Err()
	}
	if began := time.Now(); l.watch == nil || !l.readAt.After(came) {
		l.readAt = time.Time{}
		if err := c.readLedger(ctx); err != nil {
			return err
		}
		l.readAt = began
	}
	return do(l)
}

func (c *Catalog) readLedger(ctx context.Context) (err error) {
	l := c.ledger
	if l.now, err = c.Now(ctx); err != nil {
		return err
	}
	resp, err := l.etcd.Txn(ctx, nil, clientv3.OpGet(ledgerPrefix+latestKey), clientv3.OpGet(l.witness.key()))
	if err != nil {
		return err
	}
	switch {
	case firstKV(resp, 1).Version < l.witness.count:
		err = c.repairLedger(ctx)
	case l.watch == nil || resp.Header.RaftTerm != l.term || l.catchUp(ctx, firstKV(resp, 0)) != nil:
		err = l.reload(ctx)
	}
	if err != nil {
		return err
	}
	l.term = resp.Header.RaftTerm
	c.callRoll(false)
	if err := c.timeRollCall(ctx); err != nil {
		return err
	}
	return l.findExpired(ctx)
}

// firstKV returns what a transaction's read of one key found, or an empty record.
func firstKV(resp *clientv3.TxnResponse, op int) *mvccpb.KeyValue {
	if found := resp.Responses[op].GetResponseRange().Kvs; len(found) > 0 {
		return found[0]
	}
	return new(mvccpb.KeyValue)
}

// commit runs ops if every condition holds. The mirror then has them, or else the write that came first.
func (l *ledger) commit(ctx context.Context, when []clientv3.Cmp, ops ...clientv3.Op) error {
	write := clientv3.OpTxn(when, append(ops, clientv3.OpPut(ledgerPrefix+latestKey, rand.Text())), nil)
	resp, err := l.etcd.Txn(ctx, nil, write, clientv3.OpGet(ledgerPrefix+latestKey))
	if err != nil {
		return err
	}
	return l.catchUp(ctx, firstKV(resp, 1))
}

// catchUp brings the mirror to a state of latestKey. A watch goes on across a restore as if nothing had happened, and
// revisions and versions then come twice. So its events count only if each write follows from the last, up to that state.
func (l *ledger) catchUp(ctx context.Context, goal *mvccpb.KeyValue) error {
	events, err := call(ctx, ledgerName, func(ctx context.Context) (events []*clientv3.Event, _ error) {
		latest, revision := l.latest, l.revision
		for reached := latest == string(goal.Value) && revision == goal.ModRevision; !reached; {
			if revision >= goal.ModRevision {
				return nil, errLedgerMoved
			}
			select {
			case <-ctx.Done():
				return nil, ctx.Err()
			case resp, open := <-l.watch:
				if !open || resp.Err() != nil {
					return nil, errLedgerMoved
				}
				for _, event := range resp.Events {
					if events = append(events, event); string(event.Kv.Key) != ledgerPrefix+latestKey {
						continue
					}
					if string(cmp.Or(event.PrevKv, new(mvccpb.KeyValue)).Value) != latest {
						return nil, errLedgerMoved
					}
					latest, revision = string(event.Kv.Value), event.Kv.ModRevision
					reached = reached || latest == string(goal.Value) && revision == goal.ModRevision
				}
			}
		}
		return events, nil
	})
	for _, event := range events {
		l.apply(event.Kv)
	}
	if err != nil {
		l.dropWatch()
	}
	return err
}

func (l *ledger) dropWatch() {
	if l.watch != nil {
		l.stopWatch()
		l.watch = nil
	}
}

// reload reads the whole ledger, and watches it from there.
func (l *ledger) reload(ctx context.Context) error {
	l.dropWatch()
	l.dirs, l.revision, l.latest = map[string]map[string]record{}, 0, ""
	revision, err := readAll(ctx, l.etcd.Get, ledgerPrefix, func(kv *mvccpb.KeyValue) error { l.apply(kv); return nil })
	if err != nil {
		return err
	}
	for _, note := range l.witness.seen {
		for key := range note {
			if l.get(key).Claim == nil {
				l.witness.forget(key)
			}
		}
	}
	l.claimsRevision, l.pulse.heeded = revision, min(l.pulse.heeded, l.revision)
	watching, stop := context.WithCancel(clientv3.WithRequireLeader(context.Background()))
	defer time.AfterFunc(callTimeout, stop).Stop() // Watch waits for a connection.
	l.watch, l.stopWatch = l.etcd.Client.Watch(watching, ledgerPrefix, clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithRev(revision+1)), stop
	return nil
}

// apply takes a damaged record for a missing one, which proves nothing.
func (l *ledger) apply(kv *mvccpb.KeyValue) {
	r := record{new(catalogv1.Claim), strings.TrimPrefix(string(kv.Key), ledgerPrefix), kv.ModRevision}
	if r.key == latestKey {
		l.revision, l.latest = kv.ModRevision, string(kv.Value)
		return
	}
	if proto.Unmarshal(kv.Value, r.Claim) != nil || r.Stamp == 0 {
		r.Claim = nil
	}
	dir, name := path.Split(r.key)
	if l.dirs[dir] == nil {
		l.dirs[dir] = map[string]record{}
	}
	if l.dirs[dir][name] = r; dir == namesDir || r.key == rollbackKey {
		l.claimsRevision = r.revision
	}
	if kv.Version == 0 { // It was deleted.
		if delete(l.dirs[dir], name); len(l.dirs[dir]) == 0 {
			delete(l.dirs, dir)
		}
		l.witness.forget(r.key)
	} else if r.Claim != nil {
		l.witness.see(r.key, r.Claim)
		l.raiseSafepoint(r.Safepoint)
		l.assumeSafepoint(r.AssumedSafepoint)
	}
}

func (l *ledger) get(key string) record {
	dir, name := path.Split(key)
	r := l.dirs[dir][name]
	r.key = key
	return r
}

func (l *ledger) rollbackTS() uint64 { return l.get(rollbackKey).GetStamp() }
