package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/fairfeed/fairfeed/internal/base/version"
)

var (
	errLeaseLost    = errors.New("this puller's lease lapsed")
	errAddressTaken = errors.New("another running puller advertises the address")
)

// mirror is a copy of the keys under rootPrefix.
type mirror map[string]*mvccpb.KeyValue

// snapshot is a decoded mirror. It is immutable.
type snapshot struct {
	view       *View
	state      state // zero if no layout is stored
	unreadable error // why the stored layout cannot be used
	// The revisions that last wrote the layout and this member; 0 for a missing key.
	layoutRevision, selfRevision int64
}

// session keeps the lease alive, the view current and a coordinator running,
// until etcd fails at any of it. A compacted watch counts as a failure.
func (m *Member) session(ctx context.Context) error {
	var coordinating sync.WaitGroup
	defer coordinating.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	renewals, err := m.cfg.Etcd.KeepAlive(ctx, m.lease)
	if err != nil {
		return err
	}
	stored, revision, err := m.load(ctx)
	if err != nil {
		return err
	}
	watch := m.cfg.Etcd.Watch(clientv3.WithRequireLeader(ctx), rootPrefix, clientv3.WithPrefix(), clientv3.WithRev(revision+1))
	coordinating.Go(func() { newCoordinator(m).run(ctx) })

	for draining := m.draining; stored[m.key()] != nil; {
		if err := m.defendAddress(ctx, stored[m.key()]); err != nil {
			return err
		}
		select {
		case _, ok := <-renewals:
			if !ok {
				return errLeaseLost
			}
		case <-draining:
			draining = nil
			if err := m.announce(ctx); err != nil {
				return err
			}
		case response, ok := <-watch:
			if !ok || response.Err() != nil {
				return cmp.Or(response.Err(), errors.New("the watch ended"))
			}
			stored.apply(response.Events)
			m.publish(stored)
		}
	}
	return errLeaseLost
}

// defendAddress answers another process that has registered under this member's address. That is how a
// restart replaces a dead predecessor, so only a live one objects: it takes the address back, and names the other.
func (m *Member) defendAddress(ctx context.Context, registration *mvccpb.KeyValue) error {
	var record memberRecord
	if json.Unmarshal(registration.Value, &record) != nil || record.Process == m.process || registration.ModRevision == m.defendedAt {
		return nil
	}
	if record.Evicts == m.process {
		return fmt.Errorf("%w %s; give each puller an --advertise-addr of its own", errAddressTaken, m.cfg.Self)
	}
	m.cfg.Logger.Error("another puller advertises this one's address; give each an --advertise-addr of its own", "address", m.cfg.Self)
	m.evicts, m.defendedAt = record.Process, registration.ModRevision
	return m.announce(ctx)
}

func (stored mirror) apply(events []*clientv3.Event) {
	for _, event := range events {
		if event.Type == clientv3.EventTypeDelete {
			delete(stored, string(event.Kv.Key))
		} else {
			stored[string(event.Kv.Key)] = event.Kv
		}
	}
}

func (m *Member) key() string { return memberPrefix + m.cfg.Self }

// register moves this member's key to a new lease. A key that still exists
// keeps its creation revision, and so the member its age.
func (m *Member) register(ctx context.Context) error {
	grantCtx, cancel := context.WithTimeout(ctx, m.cfg.timing.etcdCall)
	defer cancel()
	lease, err := m.cfg.Etcd.Grant(grantCtx, int64(m.cfg.timing.lease/time.Second))
	if err != nil {
		return fmt.Errorf("get a lease from etcd: %w", err)
	}
	m.lease = lease.ID
	return m.announce(ctx)
}

func (m *Member) announce(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, m.cfg.timing.etcdCall)
	defer cancel()
	value, err := json.Marshal(memberRecord{
		Format: format, Version: m.cfg.Version, Draining: m.info().Draining, Protocol: version.Protocol, Process: m.process, Evicts: m.evicts,
	})
	if err != nil {
		return err
	}
	if _, err := m.cfg.Etcd.Put(ctx, m.key(), string(value), clientv3.WithLease(m.lease)); err != nil {
		return fmt.Errorf("register in etcd: %w", err)
	}
	return nil
}

func (m *Member) info() Info {
	info := Info{Address: m.cfg.Self, Version: m.cfg.Version}
	select {
	case <-m.draining:
		info.Draining = true
	default:
	}
	return info
}

// leave gives back the lease. It is only a courtesy, so it gets the shorter timeout.
func (m *Member) leave(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, m.cfg.timing.peerCall)
	defer cancel()
	if _, err := m.cfg.Etcd.Revoke(ctx, m.lease); err != nil {
		m.cfg.Logger.Warn("could not give back the lease; it will lapse", "error", err)
	}
}

// load reads and publishes everything, and returns it with its revision.
func (m *Member) load(ctx context.Context) (mirror, int64, error) {
	ctx, cancel := context.WithTimeout(ctx, m.cfg.timing.etcdCall)
	defer cancel()
	response, err := m.cfg.Etcd.Get(ctx, rootPrefix, clientv3.WithPrefix())
	if err != nil {
		return nil, 0, fmt.Errorf("read %s from etcd: %w", rootPrefix, err)
	}
	stored := mirror{}
	for _, kv := range response.Kvs {
		stored[string(kv.Key)] = kv
	}
	m.publish(stored)
	return stored, response.Header.Revision, nil
}

// publish replaces the snapshot. The last good layout outlives a stored one
// that is missing or unreadable.
func (m *Member) publish(stored mirror) {
	last := m.View()
	next := &snapshot{view: &View{Layout: last.Layout, Provisional: last.Provisional, Members: stored.members()}}
	if self := stored[m.key()]; self != nil {
		next.selfRevision = self.ModRevision
	} else {
		next.view.Members = append(next.view.Members, m.info())
	}
	if kv := stored[layoutKey]; kv != nil {
		next.layoutRevision = kv.ModRevision
		if decoded, err := decodeState(kv.Value); err != nil {
			next.unreadable = fmt.Errorf("cannot use %s in etcd: %w", layoutKey, err)
		} else {
			next.state = decoded
			next.view.Layout = layoutProto(decoded.live, uint64(kv.ModRevision))
			next.view.Provisional, next.view.plan = len(decoded.seats) == 0, decoded.plan
		}
	}

	m.mu.Lock()
	defer m.mu.Unlock()
	m.mu.snapshot = next
	close(m.mu.changed)
	m.mu.changed = make(chan struct{})
}

// members returns the registered members, oldest first.
func (stored mirror) members() []Info {
	byAge := func(a, b *mvccpb.KeyValue) int { return cmp.Compare(a.CreateRevision, b.CreateRevision) }
	var members []Info
	for _, kv := range slices.SortedFunc(maps.Values(stored), byAge) {
		var record memberRecord
		if addr, ok := strings.CutPrefix(string(kv.Key), memberPrefix); ok && json.Unmarshal(kv.Value, &record) == nil {
			members = append(members, Info{Address: addr, Version: record.Version, Draining: record.Draining, Outdated: record.Protocol < version.Protocol})
		}
	}
	return members
}
