package feed

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const modelKeys, modelNodes = 24, 3

func modelKey(n int) string { return fmt.Sprintf("k%02d", n) }

// model is a tiny store with TiKV's freedoms: scans and live rows travel in
// separate queues, and a commit is applied some time after it gets its timestamp.
type model struct {
	random    *rand.Rand
	clock     uint64
	lastShard uint64
	shards    []tikv.Route
	// versions are Committed rows, oldest first. locks are Prewrite rows, with a CommitTS once that is decided.
	versions map[string][]tikv.Row
	locks    map[string]tikv.Row
	// lastStart keeps a key's transactions apart.
	lastStart map[string]uint64
	// lateLocks is when each transaction that wrote some time after its start did so.
	lateLocks        map[lockID]uint64
	nodes, highNodes [1 + modelNodes]modelStream
	// With rewrites, an open transaction may write a key again, or send a heartbeat that lacks its value.
	rewrites bool
}

type lockID struct {
	key     string
	startTS uint64
}

type modelStream struct {
	registrations []*modelRegistration
	inbox         []tikv.Request
	live          []tikv.Batch
}

type modelRegistration struct {
	tikv.Request
	// scan is the rows still to be sent, the last of which is Initialized.
	scan []tikv.Row
	// resolved never falls, not even for a lock that starts below it.
	resolved uint64
}

func newModel(random *rand.Rand) *model {
	return &model{
		random: random, lastShard: 1, shards: []tikv.Route{route(1, 1, 1, "", "q")},
		versions: make(map[string][]tikv.Row), locks: make(map[string]tikv.Row), lastStart: make(map[string]uint64),
		lateLocks: make(map[lockID]uint64),
	}
}

func (m *model) timestamp() uint64 {
	m.clock = max(m.clock+1, tso.FromTime(time.Now()))
	return m.clock
}

func (m *model) anyKey() string  { return modelKey(m.random.IntN(modelKeys)) }
func (m *model) anyNode() uint64 { return 1 + m.random.Uint64N(modelNodes) }

func (m *model) shardOf(key string) int {
	return slices.IndexFunc(m.shards, func(r tikv.Route) bool { return r.Range.Contains(key) })
}

// write takes the next step of a transaction on key.
func (m *model) write(key string) {
	lock, locked := m.locks[key]
	switch {
	case !locked:
		row := m.draw(key, m.startTS(key))
		if m.random.IntN(3) == 0 {
			row.Kind, row.CommitTS = tikv.Committed, m.timestamp()
			m.versions[key] = append(m.versions[key], row)
		} else {
			m.locks[key] = row
		}
		m.emit(row)
	case lock.CommitTS != 0:
		lock.Kind = tikv.Committed
		m.versions[key] = append(m.versions[key], lock)
		delete(m.locks, key)
		row := commit(key, lock.StartTS, lock.CommitTS)
		row.Delete, row.Value = lock.Delete, short(lock.Value)
		m.emit(row)
	case m.random.IntN(5) == 0:
		delete(m.locks, key)
		m.emit(rollback(key, lock.StartTS))
	case m.rewrites && m.random.IntN(2) == 0:
		m.locks[key] = m.draw(key, lock.StartTS)
		m.emit(m.locks[key])
	case m.random.IntN(3) == 0 && (m.rewrites || bytes.Equal(short(lock.Value), lock.Value)):
		lock.Value = short(lock.Value) // a heartbeat
		m.emit(lock)
	default:
		lock.CommitTS = m.timestamp()
		m.locks[key] = lock
	}
}

// startTS is now, or for a transaction that writes late, any time since the key's last change.
func (m *model) startTS(key string) uint64 {
	now, versions := m.timestamp(), m.versions[key]
	if len(versions) == 0 || m.random.IntN(2) == 0 {
		return now
	}
	earliest := max(versions[len(versions)-1].CommitTS, m.lastStart[key])
	startTS := now - m.random.Uint64N(now-earliest)
	m.lateLocks[lockID{key, startTS}] = now
	return startTS
}

// draw returns the prewrite of a delete, or of an empty, a short or a long value.
func (m *model) draw(key string, startTS uint64) tikv.Row {
	m.lastStart[key] = startTS
	value := []string{"", "", fmt.Sprint(m.random.IntN(100)), fmt.Sprint(m.timestamp()), fmt.Sprint(m.timestamp())}
	kind := m.random.IntN(len(value))
	row := prewrite(key, value[kind], startTS)
	row.Delete = kind == 0
	return row
}

// short returns what a lock or a commit record holds of a value.
func short(value []byte) []byte {
	if len(value) > 2 {
		return nil
	}
	return value
}

func (m *model) emit(row tikv.Row) {
	shard := m.shards[m.shardOf(string(row.Key))]
	for _, st := range m.streamsOf(shard.Node) {
		for _, reg := range st.registrations {
			if reg.Route.Shard == shard.Shard {
				st.live = append(st.live, tikv.Batch{Events: []tikv.Event{{Group: reg.Group, Shard: shard.Shard, Rows: []tikv.Row{row}}}})
			}
		}
	}
}

func (m *model) streamsOf(node uint64) []*modelStream {
	return []*modelStream{&m.nodes[node], &m.highNodes[node]}
}

func (m *model) stream(stream uint64) *modelStream {
	return m.streamsOf(stream &^ highStream)[stream/highStream]
}

func (st *modelStream) refuse(r tikv.Request, failure tikv.ShardError) {
	st.live = append(st.live, tikv.Batch{Events: []tikv.Event{{Group: r.Group, Shard: r.Route.Shard, Err: &failure}}})
}

// end fails the registrations that match.
func (st *modelStream) end(failure tikv.ShardError, match func(tikv.Request) bool) {
	st.registrations = slices.DeleteFunc(st.registrations, func(reg *modelRegistration) bool {
		if match(reg.Request) {
			st.refuse(reg.Request, failure)
		}
		return match(reg.Request)
	})
}

// fail ends a shard's registrations, sometimes without saying why.
func (m *model) fail(shard tikv.Route, failure tikv.ShardError) {
	if m.random.IntN(3) == 0 {
		failure = tikv.ShardError{Reason: tikv.ShardNotFound}
	}
	for _, st := range m.streamsOf(shard.Node) {
		st.end(failure, func(r tikv.Request) bool { return r.Route.Shard == shard.Shard })
	}
}

func (m *model) split(key string) {
	i := m.shardOf(key)
	old := m.shards[i]
	if old.Range.Start == key {
		return
	}
	m.lastShard++
	children := []tikv.Route{
		route(m.lastShard, old.Version+1, old.Node, old.Range.Start, key), route(old.Shard, old.Version+1, old.Node, key, old.Range.End),
	}
	m.shards = slices.Replace(m.shards, i, i+1, children...)
	m.fail(old, outdated(children...))
}

func (m *model) merge(key string) {
	i := m.shardOf(key)
	if i == 0 {
		return
	}
	left, right, merged := m.shards[i-1], m.shards[i], m.shards[i-m.random.IntN(2)]
	merged.Range, merged.Version = keys.Range{Start: left.Range.Start, End: right.Range.End}, max(left.Version, right.Version)+1
	m.shards = slices.Replace(m.shards, i-1, i+1, merged)
	m.fail(left, outdated())
	m.fail(right, outdated())
}

func (m *model) moveLeader(key string, node uint64) {
	shard := &m.shards[m.shardOf(key)]
	m.fail(*shard, tikv.ShardError{Reason: tikv.NotLeader, LeaderNode: node})
	shard.Node = node
}

// serve handles a node's oldest request.
func (m *model) serve(node uint64) {
	st := m.stream(node)
	r := st.inbox[0]
	st.inbox = st.inbox[1:]
	sameName := func(other tikv.Request) bool { return other.Group == r.Group && other.Route.Shard == r.Route.Shard }
	i := slices.IndexFunc(m.shards, func(s tikv.Route) bool { return s.Shard == r.Route.Shard })
	switch {
	case r.Deregister:
		st.end(tikv.ShardError{Reason: tikv.ShardNotFound}, sameName)
	case slices.ContainsFunc(st.registrations, func(reg *modelRegistration) bool { return sameName(reg.Request) }):
		st.refuse(r, tikv.ShardError{Reason: tikv.Duplicate})
	case i < 0:
		st.refuse(r, tikv.ShardError{Reason: tikv.ShardNotFound})
	case m.shards[i].Node != node&^highStream:
		st.refuse(r, tikv.ShardError{Reason: tikv.NotLeader, LeaderNode: m.shards[i].Node * m.random.Uint64N(2)})
	case m.shards[i].Version != r.Route.Version:
		st.refuse(r, outdated(m.shards[i]))
	default:
		st.registrations = append(st.registrations, &modelRegistration{Request: r, scan: m.scan(r)})
	}
}

func (m *model) scan(r tikv.Request) (rows []tikv.Row) {
	for n := range modelKeys {
		key := modelKey(n)
		if !r.Route.Range.Contains(key) {
			continue
		}
		if lock, locked := m.locks[key]; locked {
			lock.CommitTS = 0
			rows = append(rows, lock)
		}
		for _, row := range slices.Backward(m.versions[key]) {
			if row.CommitTS > r.Checkpoint {
				rows = append(rows, row)
			}
		}
	}
	return append(rows, initialized)
}

// publishResolved gives each group of a node the minimum of its initialized registrations.
func (m *model) publishResolved(node uint64) {
	st, now := m.stream(node), m.timestamp()
	groups := make(map[uint64]tikv.Resolved)
	for _, reg := range st.registrations {
		if len(reg.scan) > 0 {
			continue
		}
		group, known := groups[reg.Group]
		if !known {
			group = tikv.Resolved{Group: reg.Group, TS: now}
		}
		resolved := now
		for key, lock := range m.locks {
			if reg.Route.Range.Contains(key) {
				resolved = min(resolved, lock.StartTS)
			}
		}
		reg.resolved = max(reg.resolved, resolved)
		group.TS = min(group.TS, reg.resolved)
		group.Shards = append(group.Shards, reg.Route.Shard)
		groups[reg.Group] = group
	}
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		st.live = append(st.live, tikv.Batch{Resolved: groups[name]})
	}
}

// next takes a message from a scan or from the live queue.
func (m *model) next(node uint64) (batch tikv.Batch, ok bool) {
	st := m.stream(node)
	i := slices.IndexFunc(st.registrations, func(reg *modelRegistration) bool { return len(reg.scan) > 0 })
	switch {
	case i >= 0 && (len(st.live) == 0 || m.random.IntN(2) == 0):
		reg := st.registrations[i]
		n := 1 + m.random.IntN(len(reg.scan))
		batch.Events, reg.scan = []tikv.Event{{Group: reg.Group, Shard: reg.Route.Shard, Rows: reg.scan[:n]}}, reg.scan[n:]
	case len(st.live) > 0:
		batch, st.live = st.live[0], st.live[1:]
	default:
		return batch, false
	}
	return batch, true
}
