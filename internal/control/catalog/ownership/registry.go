package ownership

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
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
)

// The ownership registry is in PD's etcd, which every catalog of a store shares. Each of its records is a catalogv1.Claim:
//
//	names/NAME          who owns a name
//	places/HASH/NAME    the same claim, as of that name's last delivery to a topic or a receiver
//	takeovers/NAME      the last sessions of a name's consumers
//	markers/HASH        the highest number that a file sink's part has reserved
//	catalogs/ID         a catalog's last heartbeat, its GC holds and the safepoint
//	holds/ID            how far a catalog's GC hold may have risen; written before the hold moves
//	registered/ID       written before a catalog's first heartbeat, under its first id, and never removed
//	pullers/ADDRESS     a process's last heartbeat, and how much of the registry it has heeded
//	rollback            when the registry was last found to have gone back
//	checked             the term of etcd in which a wait for peers last ended
//	latest              a random text; written with every other
const (
	// Prefix is apart from the catalog's keys, which may be in the same etcd and be deleted together.
	Prefix        = "/claimed-by-fairfeed/"
	NamesDir      = "names/"
	TakeoversDir  = "takeovers/"
	markersDir    = "markers/"
	catalogsDir   = "catalogs/"
	holdsDir      = "holds/"
	registeredDir = "registered/"
	PullersDir    = "pullers/"
	RollbackKey   = "rollback"
	checkedKey    = "checked"
	latestKey     = "latest"

	RegistryName = "the ledger in PD's etcd"
)

var errRegistryMoved = errors.New("it must be read again")

// record has a nil Claim, and revision 0, if the registry lacks its key. The Claim is never modified.
type record struct {
	*catalogv1.Claim
	key      string
	revision int64
}

func (r record) unchanged() clientv3.Cmp               { return backend.RevisionIs(Prefix+r.key, r.revision) }
func (r record) put(next *catalogv1.Claim) clientv3.Op { return backend.PutOp(Prefix+r.key, next) }
func (r record) isLive() bool                          { return r.Claim != nil && !r.Released }

func (r record) release(now uint64) clientv3.Op {
	released := proto.CloneOf(r.Claim)
	released.Released, released.ReleasedTs = true, now
	return r.put(released)
}

// registry is a process's mirror of the registry. All of it belongs to whoever is in withRegistry.
type registry struct {
	etcd *backend.Etcd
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
	// events have been taken from the watch, and not yet applied.
	events []*clientv3.Event
	local  localCopy
	pulse  pulse
	// lease is that of its own listing, and expired has those of others that have run out.
	lease   clientv3.LeaseID
	expired map[int64]bool
	// expiredWait is the last lease of a wait for peers that has run out.
	expiredWait clientv3.LeaseID
	// conflicts counts the writes in a row whose conditions have failed.
	conflicts int
	// raiseSafepoint is Store.RaiseSafepoint.
	raiseSafepoint func(uint64)
	// assumedSafepoint is the highest that any catalog has assumed.
	assumedSafepoint atomic.Uint64
	// notedHeads is the revision of the catalog up to which the registry has the takeovers.
	notedHeads int64
}

// withRegistry calls do with a mirror that has every earlier write. Callers that wait together share one read.
func (o *Owner) withRegistry(ctx context.Context, do func(*registry) error) error {
	return o.withRegistryUnless(ctx, ctx, do)
}

// withRegistryUnless gives up if patience ends before its turn has come.
func (o *Owner) withRegistryUnless(ctx, patience context.Context, do func(*registry) error) error {
	reg, came := o.registry, time.Now()
	select {
	case reg.turn <- struct{}{}:
		defer func() { <-reg.turn }()
	case <-patience.Done():
		return status.FromContextError(patience.Err()).Err()
	}
	var err error
	if reg.watch == nil || !reg.readAt.After(came) {
		err = o.readRegistry(ctx)
	}
	if err == nil {
		err = do(reg)
	}
	if err != nil { // The mirror may lack some write.
		reg.readAt = time.Time{}
	}
	return err
}

func (o *Owner) readRegistry(ctx context.Context) (err error) {
	reg := o.registry
	reg.readAt = time.Now()
	if reg.now, err = o.pd.Now(ctx); err != nil {
		return err
	}
	resp, err := reg.etcd.Txn(ctx, nil, clientv3.OpGet(Prefix+latestKey), clientv3.OpGet(reg.local.key()))
	if err != nil {
		return err
	}
	switch {
	case backend.FirstKV(resp, 1).Version < reg.local.count:
		err = o.repairRegistry(ctx)
	case reg.watch == nil || resp.Header.RaftTerm != reg.term:
		err = reg.reload(ctx)
	default:
		if err = reg.catchUp(ctx, backend.FirstKV(resp, 0)); reg.watch == nil {
			err = reg.reload(ctx)
		}
	}
	if err != nil {
		return err
	}
	reg.term = resp.Header.RaftTerm
	if err := o.timeWait(ctx, *o.stepWait(false)); err != nil {
		return err
	}
	return reg.findExpired(ctx)
}

// commit runs ops if every condition holds. The mirror then has them, or else the write that came first.
func (reg *registry) commit(ctx context.Context, when []clientv3.Cmp, ops ...clientv3.Op) error {
	write := clientv3.OpTxn(when, append(ops, clientv3.OpPut(Prefix+latestKey, rand.Text())), nil)
	resp, err := reg.etcd.Txn(ctx, nil, write, clientv3.OpGet(Prefix+latestKey))
	if err != nil {
		return err
	}
	if reg.conflicts++; resp.Responses[0].GetResponseTxn().Succeeded {
		reg.conflicts = 0
	} else if reg.conflicts%backend.MaxConflicts == 0 {
		return fail.ErrContended
	}
	return reg.catchUp(ctx, backend.FirstKV(resp, 1))
}

// catchUp brings the mirror to a state of latestKey. A watch goes on across a restore as if nothing had happened, and
// revisions and versions then come twice. So its events count only if each write follows from the last, up to that state.
// A caller that gives up leaves the events to the next. A reload is the most that can be asked of a slow etcd.
func (reg *registry) catchUp(ctx context.Context, goal *mvccpb.KeyValue) error {
	_, err := backend.Call(ctx, RegistryName, func(ctx context.Context) (none struct{}, _ error) {
		latest, revision, reached := reg.latest, reg.revision, false
		for next := 0; ; next++ {
			if reached = reached || latest == string(goal.Value) && revision == goal.ModRevision; next == len(reg.events) {
				if reached {
					return none, nil
				} else if revision >= goal.ModRevision {
					return none, errRegistryMoved
				} else if err := reg.awaitEvents(ctx); err != nil {
					return none, err
				}
			}
			if event := reg.events[next]; string(event.Kv.Key) == Prefix+latestKey {
				if string(cmp.Or(event.PrevKv, new(mvccpb.KeyValue)).Value) != latest {
					return none, errRegistryMoved
				}
				latest, revision = string(event.Kv.Value), event.Kv.ModRevision
			}
		}
	})
	if err == nil {
		for _, event := range reg.events {
			reg.apply(event.Kv)
		}
		reg.events = nil
	} else if ctx.Err() == nil {
		reg.dropWatch()
	}
	return err
}

// awaitEvents adds at least one to reg.events.
func (reg *registry) awaitEvents(ctx context.Context) error {
	for had := len(reg.events); len(reg.events) == had; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case resp, open := <-reg.watch:
			if !open || resp.Err() != nil {
				return errRegistryMoved
			}
			reg.events = append(reg.events, resp.Events...)
		}
	}
	return nil
}

func (reg *registry) dropWatch() {
	if reg.watch != nil {
		reg.stopWatch()
		reg.watch, reg.events = nil, nil
	}
}

// reload reads the whole registry, and watches it from there.
func (reg *registry) reload(ctx context.Context) error {
	reg.dropWatch()
	reg.dirs, reg.revision, reg.latest = map[string]map[string]record{}, 0, ""
	revision, err := backend.ReadAll(ctx, reg.etcd.Get, Prefix, func(kv *mvccpb.KeyValue) error { reg.apply(kv); return nil })
	if err != nil {
		return err
	}
	for _, note := range reg.local.seen {
		for key := range note {
			if reg.get(key).Claim == nil {
				reg.local.forget(key)
			}
		}
	}
	reg.claimsRevision, reg.pulse.heeded = revision, min(reg.pulse.heeded, reg.revision)
	watching, stop := context.WithCancel(clientv3.WithRequireLeader(context.Background()))
	defer time.AfterFunc(backend.Timeout, stop).Stop() // Watch waits for a connection.
	reg.watch, reg.stopWatch = reg.etcd.Client.Watch(watching, Prefix, clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithRev(revision+1)), stop
	return nil
}

// apply takes a damaged record for a missing one, which proves nothing.
func (reg *registry) apply(kv *mvccpb.KeyValue) {
	r := record{new(catalogv1.Claim), strings.TrimPrefix(string(kv.Key), Prefix), kv.ModRevision}
	if r.key == latestKey {
		reg.revision, reg.latest = kv.ModRevision, string(kv.Value)
		return
	}
	if proto.Unmarshal(kv.Value, r.Claim) != nil || r.Stamp == 0 {
		r.Claim = nil
	}
	dir, name := path.Split(r.key)
	if reg.dirs[dir] == nil {
		reg.dirs[dir] = map[string]record{}
	}
	if reg.dirs[dir][name] = r; dir == NamesDir || r.key == RollbackKey {
		reg.claimsRevision = r.revision
	}
	if kv.Version == 0 { // It was deleted.
		if delete(reg.dirs[dir], name); len(reg.dirs[dir]) == 0 {
			delete(reg.dirs, dir)
		}
		reg.local.forget(r.key)
	} else if r.Claim != nil {
		reg.local.see(r.key, r.Claim)
		reg.raiseSafepoint(r.Safepoint)
		reg.assumeSafepoint(r.AssumedSafepoint)
	}
}

func (reg *registry) get(key string) record {
	dir, name := path.Split(key)
	r := reg.dirs[dir][name]
	r.key = key
	return r
}

func (reg *registry) rollbackTS() uint64 { return reg.get(RollbackKey).GetStamp() }

// writeBatch is one transaction of the registry, which fails if any of its records has changed.
type writeBatch struct {
	when  []clientv3.Cmp
	ops   []clientv3.Op
	bytes int
	// places has those that it takes keys at. If it displaces a sink there, it does nothing else.
	places    []string
	displaces bool
}

func (b *writeBatch) add(r record, op clientv3.Op) {
	b.when, b.ops, b.bytes = append(b.when, r.unchanged()), append(b.ops, op), b.bytes+len(op.ValueBytes())
}

func (b *writeBatch) release(now uint64, records ...record) {
	for _, r := range records {
		if r.isLive() {
			b.add(r, r.release(now))
		}
	}
}

func (b *writeBatch) isFull() bool {
	return b.displaces || len(b.when) >= backend.BatchWrites-10 || b.bytes >= subscription.ChunkBytes/2
}
