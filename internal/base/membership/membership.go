// Package membership keeps a list of living processes in etcd. Each process stores one
// record, as JSON, on a lease, so that its record goes when the process dies or is cut off.
package membership

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

// renewals is how many are sent in a lifetime.
const renewals = 5

// ErrLapsed says that this process's lease has ended, and its record with it.
var ErrLapsed = errors.New("this process's lease lapsed")

// List is one process's access to a list. It holds no state, so it is safe for concurrent use.
type List struct {
	Etcd *clientv3.Client
	// Prefix covers the keys that are read and watched, and Key is where this process's record lies.
	Prefix, Key string
	// Lifetime is how long a record outlives the last renewal of its lease, in whole seconds.
	Lifetime time.Duration
	// Timeout limits each call to etcd.
	Timeout time.Duration
}

// Renew extends *lease, and replaces it only if it is 0 or etcd no longer has it. It returns a recent revision.
//
// Each lease that ends costs etcd a commit of its own, where writes share theirs. So a process
// that took a new lease after each failure would turn a slow etcd into one that times out.
func (l List) Renew(ctx context.Context, lease *clientv3.LeaseID) (revision int64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, l.Timeout)
	defer cancel()
	if *lease != 0 {
		renewed, err := l.Etcd.KeepAliveOnce(ctx, *lease)
		if err == nil {
			return renewed.Revision, nil
		}
		if !errors.Is(err, rpctypes.ErrLeaseNotFound) {
			return 0, fmt.Errorf("renew a lease in etcd: %w", err)
		}
	}
	granted, err := l.Etcd.Grant(ctx, int64(l.Lifetime/time.Second))
	if err != nil {
		return 0, fmt.Errorf("get a lease from etcd: %w", err)
	}
	*lease = granted.ID
	return granted.Revision, nil
}

// Put stores this process's record on a lease, in the place of any that an earlier process at its address left.
func (l List) Put(ctx context.Context, lease clientv3.LeaseID, record any) error {
	value, err := json.Marshal(record)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, l.Timeout)
	defer cancel()
	if _, err := l.Etcd.Put(ctx, l.Key, string(value), clientv3.WithLease(lease)); err != nil {
		return fmt.Errorf("write %s to etcd: %w", l.Key, err)
	}
	return nil
}

// Keep renews a lease, and calls rewrite whenever changed is raised. It returns once ctx ends or either fails.
func (l List) Keep(ctx context.Context, lease clientv3.LeaseID, changed wait.Signal, rewrite func() error) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	go l.keepAlive(ctx, lease, end)
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-changed:
			if err := rewrite(); err != nil {
				return err
			}
		}
	}
}

// keepAlive sends each renewal without waiting for the last. etcd's client waits, and then rests for a third
// of the lifetime, so its leases lapse once answers take a little over half of that.
func (l List) keepAlive(ctx context.Context, lease clientv3.LeaseID, end context.CancelCauseFunc) {
	lapse := time.AfterFunc(l.Lifetime, func() { end(ErrLapsed) })
	defer lapse.Stop()
	for ok := true; ok; ok = wait.Sleep(ctx, l.Lifetime/renewals) {
		go func() {
			call, cancel := context.WithTimeout(ctx, l.Lifetime)
			defer cancel()
			if _, err := l.Etcd.KeepAliveOnce(call, lease); err == nil {
				lapse.Reset(l.Lifetime)
			} else if errors.Is(err, rpctypes.ErrLeaseNotFound) {
				end(ErrLapsed)
			}
		}()
	}
}

// Revoke ends a lease, even if ctx has ended. That only spares the others a wait, so callers give it little patience.
func (l List) Revoke(ctx context.Context, lease clientv3.LeaseID, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
	defer cancel()
	_, err := l.Etcd.Revoke(ctx, lease)
	return err
}

// Stored is a copy of the keys under a list's prefix.
type Stored map[string]*mvccpb.KeyValue

// Read asks etcd for the list.
func (l List) Read(ctx context.Context) (Stored, error) {
	stored, _, err := l.read(ctx)
	return stored, err
}

func (l List) read(ctx context.Context) (_ Stored, revision int64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, l.Timeout)
	defer cancel()
	response, err := l.Etcd.Get(ctx, l.Prefix, clientv3.WithPrefix())
	if err != nil {
		return nil, 0, fmt.Errorf("read %s from etcd: %w", l.Prefix, err)
	}
	stored := Stored{}
	for _, kv := range response.Kvs {
		stored[string(kv.Key)] = kv
	}
	return stored, response.Header.Revision, nil
}

// Watch calls see with the list, and again after each change. The map is valid only during the call.
// Watch returns once ctx ends, see fails, or etcd loses its leader or the watch.
func (l List) Watch(ctx context.Context, see func(Stored) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stored, revision, err := l.read(ctx)
	if err == nil {
		err = see(stored)
	}
	if err != nil {
		return err
	}
	for response := range l.Etcd.Watch(clientv3.WithRequireLeader(ctx), l.Prefix, clientv3.WithPrefix(), clientv3.WithRev(revision+1)) {
		if err := response.Err(); err != nil {
			return err
		}
		for _, event := range response.Events {
			if event.Type == clientv3.EventTypeDelete {
				delete(stored, string(event.Kv.Key))
			} else {
				stored[string(event.Kv.Key)] = event.Kv
			}
		}
		if err := see(stored); err != nil {
			return err
		}
	}
	return cmp.Or(ctx.Err(), errors.New("etcd closed the watch"))
}

// Entry is one process's record.
type Entry[Record any] struct {
	Address string
	Record  Record
	// Readable is false if the stored value is not a Record.
	Readable bool
	Lease    clientv3.LeaseID
	// Joined is the revision that created the key. A restart within the lease's lifetime does not change it.
	Joined int64
}

// Entries decodes the records whose keys are prefix and an address. They are sorted by address.
func Entries[Record any](stored Stored, prefix string) (entries []Entry[Record]) {
	for _, key := range slices.Sorted(maps.Keys(stored)) {
		if address, listed := strings.CutPrefix(key, prefix); listed {
			kv := stored[key]
			entry := Entry[Record]{Address: address, Lease: clientv3.LeaseID(kv.Lease), Joined: kv.CreateRevision}
			entry.Readable = json.Unmarshal(kv.Value, &entry.Record) == nil
			entries = append(entries, entry)
		}
	}
	return entries
}
