package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/internal/base/membership"
	"github.com/fairfeed/fairfeed/internal/base/version"
)

var errAddressTaken = errors.New("another running puller advertises the address")

// snapshot is what was last read under rootPrefix, decoded. It is immutable.
type snapshot struct {
	view       *View
	state      state // zero if no layout is stored
	unreadable error // set if the stored layout is of a later format
	// The revisions that last wrote the layout and this member; 0 for a missing key.
	layoutRevision, selfRevision int64
}

// session keeps the lease alive, the view current and a coordinator running,
// until etcd fails at any of it. A compacted watch counts as a failure.
func (m *Member) session(ctx context.Context) error {
	work, ctx := errgroup.WithContext(ctx)
	work.Go(func() error {
		return m.list.Keep(ctx, m.lease, m.recordChanged, func() error { return m.announce(ctx) })
	})
	work.Go(func() error {
		coordinating := false
		return m.list.Watch(ctx, func(stored membership.Stored) error {
			m.publish(stored)
			own := stored[m.list.Key]
			if own == nil {
				return membership.ErrLapsed
			}
			// The coordinator starts only now, so that it never acts on the view from before an outage.
			if !coordinating {
				coordinating = true
				work.Go(func() error {
					newCoordinator(m).run(ctx)
					return nil
				})
			}
			return m.defendAddress(own)
		})
	})
	return work.Wait()
}

// defendAddress answers another process that has registered under this member's address. That is how a
// restart replaces a dead predecessor, so only a live one objects: it takes the address back, and names the other.
func (m *Member) defendAddress(registration *mvccpb.KeyValue) error {
	var record memberRecord
	if json.Unmarshal(registration.Value, &record) != nil || record.Process == m.process || registration.ModRevision == m.defendedAt {
		return nil
	}
	if record.Evicts == m.process {
		return fmt.Errorf("%w %s; give each puller an --advertise-addr of its own", errAddressTaken, m.cfg.Self)
	}
	m.cfg.Logger.Error("another puller advertises this one's address; give each an --advertise-addr of its own", "address", m.cfg.Self)
	m.defendedAt = registration.ModRevision
	m.mu.Lock()
	defer m.mu.Unlock()
	m.mu.evicts = record.Process
	m.recordChanged.Raise()
	return nil
}

// register puts this member's key on its lease. A key that still exists
// keeps its creation revision, and so the member its age.
func (m *Member) register(ctx context.Context) error {
	if _, err := m.list.Renew(ctx, &m.lease); err != nil {
		return err
	}
	return m.announce(ctx)
}

func (m *Member) announce(ctx context.Context) error { return m.list.Put(ctx, m.lease, m.record()) }

func (m *Member) record() memberRecord {
	m.mu.Lock()
	defer m.mu.Unlock()
	return memberRecord{
		Format: format, Version: m.cfg.Version, Draining: m.draining.Load(), Protocol: version.Protocol, Process: m.process, Evicts: m.mu.evicts,
		MemoryLimit: m.cfg.MemoryLimit, Zone: m.cfg.Zone, Slow: m.slow.Load(),
	}
}

func (m *Member) leave(ctx context.Context) {
	if err := m.list.Revoke(ctx, m.lease, m.cfg.timing.peerCall); err != nil {
		m.cfg.Logger.Warn("could not give back the lease; it will lapse", "error", err)
	}
}

// load reads and publishes everything.
func (m *Member) load(ctx context.Context) error {
	stored, err := m.list.Read(ctx)
	if err == nil {
		m.publish(stored)
	}
	return err
}

// publish replaces the snapshot. The last good layout outlives a stored one
// that is missing or unreadable.
func (m *Member) publish(stored membership.Stored) {
	last := m.View()
	next := &snapshot{view: &View{Layout: last.Layout, Provisional: last.Provisional, Members: membersOf(stored)}}
	if self := stored[m.list.Key]; self != nil {
		next.selfRevision = self.ModRevision
	} else {
		next.view.Members = append(next.view.Members, m.record().info(m.cfg.Self))
	}
	if kv := stored[layoutKey]; kv != nil {
		next.layoutRevision = kv.ModRevision
		switch decoded, err := decodeState(kv.Value); {
		case errors.Is(err, errDamagedLayout): // A layout can be computed again, so this one counts as none.
			m.cfg.Logger.Warn("the coordinator will replace the layout in etcd", "key", layoutKey, "error", err)
		case err != nil:
			next.unreadable = fmt.Errorf("cannot use %s in etcd: %w", layoutKey, err)
		default:
			next.state = decoded
			next.view.Layout = layoutProto(decoded.live, uint64(kv.ModRevision))
			next.view.Layout.Zones = zonesProto(decoded.zones)
			next.view.Provisional, next.view.plan, next.view.seats = len(decoded.seats) == 0, decoded.plan, decoded.seats
		}
	}

	m.mu.Lock()
	defer m.mu.Unlock()
	m.mu.snapshot = next
	close(m.mu.changed)
	m.mu.changed = make(chan struct{})
}

// membersOf returns the registered members, oldest first.
func membersOf(stored membership.Stored) (members []Info) {
	entries := membership.Entries[memberRecord](stored, memberPrefix)
	slices.SortFunc(entries, func(a, b membership.Entry[memberRecord]) int { return cmp.Compare(a.Joined, b.Joined) })
	for _, entry := range entries {
		if entry.Readable {
			members = append(members, entry.Record.info(entry.Address))
		}
	}
	return members
}

// MembersBefore returns the addresses of the registered pullers that speak an earlier protocol than one.
func MembersBefore(ctx context.Context, etcd *clientv3.Client, protocol int) (addresses []string, _ error) {
	stored, err := membership.List{Etcd: etcd, Prefix: memberPrefix, Timeout: 5 * time.Second}.Read(ctx)
	for _, member := range membersOf(stored) {
		if member.Protocol < protocol {
			addresses = append(addresses, member.Address)
		}
	}
	return addresses, err
}
