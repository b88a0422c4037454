// Package rig runs a store and three pullers as processes, with a proxy on
// every link of a puller, and makes them fail by seed.
package rig

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/lab/history/record"
	"github.com/fairfeed/fairfeed/lab/pgserver"
	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/proxy"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store"
	"github.com/fairfeed/fairfeed/lab/store/control"
)

const (
	nodes   = 3
	pullers = 3
	// rowsPerShard is as in storeScenario.
	rowsPerShard = 16
	// Retention is how long the store keeps history that nobody holds.
	Retention = 8 * time.Second
)

// The store's own rows give shards somewhere to split. Only those of the first two shards can change.
const storeScenario = `
seed: %d
duration_s: 1
store:
  nodes: %d
  shards: %[3]d
  data: [{range: [0, %[3]d], rows_per_shard: 16, value_bytes: [[20, 0.8], [600, 0.2]]}]
  resolved_interval_ms: 100
  scan_slots_per_node: 4
  initial_setup_ms: 20
  catchup_setup_ms: 5
  history_retention_s: %g
  history_hold_s: %g
  handoff_ms: 30
  failover_s: 1.5
  routing_stale_ms: 150
  %s
subscriptions: [{id: unused, range: [0, 1]}]
pass: [{check: safety, basis: promise}]
`

const (
	busyWrites = "writes: [{id: busy, range: [0, 2], changes_per_s: 50, zipf_s: 0, txn_ms: 20}]\n"
	busyRows   = 2 * rowsPerShard
)

// Config describes a rig.
type Config struct {
	Seed uint64
	// Dir takes the processes' disks and logs.
	Dir string
	// The processes start as PullerBin, or as UpgradeFrom if that is set.
	PullerBin, UpgradeFrom string
	PullerFlags            []string
	Shards                 int
	// ClockOffset is how far the store's clock is ahead of the pullers'.
	ClockOffset time.Duration
	// Hold is the most history beyond Retention that the store keeps on request.
	Hold         time.Duration
	LongestFault time.Duration
	// RKeys has the keys of some whole shards, and of half a shard on either side, begin with r.
	RKeys bool
	// SinkDir, if set, lets file sinks write there, and adds processes that only run sinks.
	SinkDir string
	// Database adds a PostgreSQL server.
	Database bool
	// OwnEtcd keeps the subscriptions out of PD's etcd.
	OwnEtcd bool
	// KeepsHistory has the store collect nothing within a run, as with TiDB's default of ten minutes.
	KeepsHistory bool
	// Slow prepares for DisturbSlowly.
	Slow bool
	// Zones puts each node and each puller in one of three.
	Zones bool
}

// Zone returns the name of the nth, in turn, or "" if there are none.
func (c Config) Zone(n int) string {
	if !c.Zones {
		return ""
	}
	return scenario.ZoneName(n % nodes)
}

func (c Config) rRows() string {
	if !c.RKeys {
		return ""
	}
	first := c.Shards * 3 / 4
	return fmt.Sprintf("r_keys: [%d.5, %g]", first-1, min(float64(first+max(c.Shards/16, 1))+0.5, float64(c.Shards)))
}

// HoldsLapse reports whether a consumer can outlive its history within a run.
func (c Config) HoldsLapse() bool { return c.Hold < time.Hour }

// BusyRows is how many of its first rows the store keeps rewriting. Where holds lapse nobody could witness that.
func (c Config) BusyRows() int {
	if c.HoldsLapse() {
		return 0
	}
	return busyRows
}

// Rig is a running system. It must be closed.
type Rig struct {
	// Placement is the store's address for writers.
	Placement string
	// Pullers are the advertised addresses, which partitions cut; Uncut are the same pullers' own.
	Pullers, Uncut []string
	// Gateway is where RunGateway listens.
	Gateway string
	// Database is nil unless it was asked for.
	Database *pgserver.Server

	config    Config
	control   *control.Client
	network   *proxy.Network
	placement *member
	nodes     []*member
	pullers   []*member
	gateway   *member
	// etcd is nil unless the pullers have their own.
	etcd                  *member
	etcdAddress           string
	ledgerKept, disksKept bool
	// sinkRunners only run sinks, and listen on sinkAddresses.
	sinkRunners   []*member
	sinkAddresses []string
	closed        atomic.Bool
	// databaseUpSince is a record.Time, which lies in the far future while the database is down.
	databaseUpSince atomic.Int64
	// starting is held across a start, so that the first connection of a process is known for its own.
	starting sync.RWMutex

	mu      sync.Mutex
	mishaps []string
	outages []record.Period
}

// member is a process across its restarts.
type member struct {
	name, dir string
	// program is empty for the store's processes.
	program string
	command func() (*exec.Cmd, error)
	process atomic.Pointer[proc.Process]
	// mayExit is a process whose etcd has been taken from under it.
	mayExit atomic.Pointer[proc.Process]
	// faulty is held for the length of a fault.
	faulty sync.Mutex
	disk   proc.Disk
}

// Start returns once the store and every puller are ready.
func Start(ctx context.Context, config Config) (*Rig, error) {
	if config.SinkDir != "" {
		if err := os.Mkdir(config.SinkDir, 0o700); err != nil {
			return nil, err
		}
	}
	r := &Rig{config: config, network: proxy.NewNetwork(), Gateway: proc.NewAddress()}
	for _, step := range []func(context.Context) error{r.startDatabase, r.startEtcd, r.startStore, r.startSinkRunners, r.awaitPullers} {
		if err := step(ctx); err != nil {
			return nil, fmt.Errorf("%w; processes that failed: %q", err, r.Close())
		}
	}
	return r, nil
}

func (r *Rig) startStore(ctx context.Context) error {
	retention := Retention
	if r.config.KeepsHistory {
		retention = 10 * time.Minute
	}
	text := fmt.Sprintf(storeScenario, r.config.Seed, nodes, r.config.Shards, retention.Seconds(), r.config.Hold.Seconds(), r.config.rRows())
	if r.config.BusyRows() > 0 {
		text += busyWrites
	}
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		return err
	}
	if r.config.Zones { // Snapshots are short here, so followers are made to serve some pages of each and refuse others.
		s.Store.Zones, s.Store.SafeTSInterval = nodes, 0.5
	}
	placement := store.Config{Scenario: s, Dir: filepath.Join(r.config.Dir, "placement"), ClockOffset: r.config.ClockOffset}
	if placement.Endpoints, err = r.storeEndpoints(proxy.Endpoint{Kind: proxy.Placement}); err != nil {
		return err
	}
	r.Placement, r.placement = placement.Endpoints[0].Listen, r.startStoreProcess("placement", placement)
	r.placement.dir = filepath.Join(placement.Dir, "etcd")
	for i := range nodes {
		node := store.Config{Scenario: s, Node: i, Placement: r.Placement, Dir: filepath.Join(r.config.Dir, fmt.Sprint("node-", i))}
		if node.Endpoints, err = r.storeEndpoints(proxy.Endpoint{Kind: proxy.Node, Index: i}); err != nil {
			return err
		}
		r.nodes = append(r.nodes, r.startStoreProcess(fmt.Sprintf("node-%d", i), node))
	}
	if r.control, err = control.Dial(r.Placement); err != nil {
		return err
	}
	if _, err := r.control.WaitReady(ctx); err != nil {
		return fmt.Errorf("wait for the store: %w", err)
	}
	return r.startPullers(placement.Endpoints[1:])
}

func (r *Rig) storeEndpoints(server proxy.Endpoint) ([]store.Endpoint, error) {
	endpoints := []store.Endpoint{{Listen: proc.NewAddress()}}
	for i := range pullers {
		endpoint, err := r.proxied(server, func(net.Conn) proxy.Endpoint { return proxy.Endpoint{Kind: proxy.Puller, Index: i} })
		if err != nil {
			return nil, err
		}
		endpoints = append(endpoints, endpoint)
	}
	return endpoints, nil
}

func (r *Rig) proxied(server proxy.Endpoint, caller func(net.Conn) proxy.Endpoint) (store.Endpoint, error) {
	endpoint := store.Endpoint{Listen: proc.NewAddress(), Advertise: proc.NewAddress()}
	listener, err := net.Listen("tcp", endpoint.Advertise)
	if err == nil {
		r.network.Forward(listener, endpoint.Listen, server, caller)
	}
	return endpoint, err
}

func (r *Rig) startStoreProcess(name string, config store.Config) *member {
	m := &member{name: name, command: func() (*exec.Cmd, error) { return childCommand(child{Store: config}) }}
	r.start(m)
	return m
}

func (r *Rig) startPullers(placements []store.Endpoint) error {
	for i := range pullers {
		name := fmt.Sprintf("puller-%d", i)
		r.pullers = append(r.pullers, &member{name: name, dir: filepath.Join(r.config.Dir, name)})
	}
	for i, m := range r.pullers {
		endpoint, err := r.proxied(proxy.Endpoint{Kind: proxy.Puller, Index: i}, r.caller)
		if err != nil {
			return err
		}
		r.Pullers, r.Uncut = append(r.Pullers, endpoint.Advertise), append(r.Uncut, endpoint.Listen)
		args := []string{"serve", "--pd", placements[i].Advertise, "--listen", endpoint.Listen, "--advertise-addr", endpoint.Advertise, "--data-dir", m.dir, "--zone", r.config.Zone(i)}
		r.serve(m, append(args, r.config.PullerFlags...))
	}
	return nil
}

func (r *Rig) serve(m *member, args []string) {
	if r.config.SinkDir != "" {
		args = append(args, "--sink-dir", r.config.SinkDir)
	}
	if r.etcd != nil {
		args = append(args, "--etcd", r.etcdAddress)
	}
	m.program = cmp.Or(r.config.UpgradeFrom, r.config.PullerBin)
	r.run(m, args...)
}

func (r *Rig) run(m *member, args ...string) {
	m.command = func() (*exec.Cmd, error) {
		cmd := exec.Command(m.program, args...)
		// A puller built with -race then exits at a race, which is reported like any crash.
		cmd.Env = []string{"GOMAXPROCS=2", "GORACE=halt_on_error=1", proc.CrashAtPanic}
		return cmd, nil
	}
	r.start(m)
}

// caller tells a puller's connection to a peer from a consumer's.
func (r *Rig) caller(conn net.Conn) proxy.Endpoint {
	var processes []*proc.Process
	r.starting.RLock()
	for _, m := range r.pullers {
		processes = append(processes, m.process.Load())
	}
	r.starting.RUnlock()
	if i := proc.Caller(conn, processes); i >= 0 {
		return proxy.Endpoint{Kind: proxy.Puller, Index: i}
	}
	return proxy.Endpoint{Kind: proxy.Consumer}
}

func (r *Rig) awaitPullers(ctx context.Context) error {
	for _, address := range slices.Concat(r.Uncut, r.sinkAddresses) {
		if err := r.awaitReady(ctx, address); err != nil {
			return err
		}
	}
	return nil
}

func (r *Rig) awaitReady(ctx context.Context, address string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/readyz", nil)
	if err != nil {
		return err
	}
	for !succeeds(request) {
		if ctx.Err() != nil || len(r.mishapsSoFar()) > 0 {
			return fmt.Errorf("the puller at %s did not become ready", address)
		}
		time.Sleep(50 * time.Millisecond)
	}
	return nil
}

func succeeds(request *http.Request) bool {
	response, err := new(http.Transport).RoundTrip(request)
	if err != nil {
		return false
	}
	_ = response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func (r *Rig) start(m *member) {
	r.starting.Lock()
	defer r.starting.Unlock()
	cmd, err := m.command()
	var p *proc.Process
	var confinements []proc.Confinement
	if r.config.Slow && m.program == "" {
		confinements = append(confinements, m.disk.Attach)
	}
	if err == nil {
		p, err = proc.StartLogged(cmd, r.logOf(m), confinements...)
	}
	if err != nil {
		r.mishap(fmt.Errorf("start %s: %w", m.name, err))
		return
	}
	m.process.Store(p)
	go r.supervise(m, p)
}

// supervise reports an exit that nobody asked for, and restarts the process so that the rest is still checked.
func (r *Rig) supervise(m *member, p *proc.Process) {
	<-p.Done()
	err := p.Unprompted()
	if err == nil || m.mayExit.Load() == p {
		return
	}
	r.mishap(fmt.Errorf("%s exited unasked (%w); see its log before %s", m.name, err, time.Now().Format(time.TimeOnly)))
	time.Sleep(2 * time.Second)
	m.faulty.Lock()
	defer m.faulty.Unlock()
	if !r.closed.Load() && m.process.Load() == p {
		r.start(m)
	}
}

func (r *Rig) mishap(err error) {
	if err != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.mishaps = append(r.mishaps, err.Error())
	}
}

func (r *Rig) mishapsSoFar() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.mishaps)
}

// SafePoint returns the timestamp before which the store's history is gone.
func (r *Rig) SafePoint(ctx context.Context) (uint64, error) {
	status, err := r.control.Status(ctx)
	return status.SafePoint, err
}

// auditLog reports a puller that found its own scheduler at fault.
func (r *Rig) auditLog(m *member) error {
	const complaint = "scheduler invariant violated"
	text, err := os.ReadFile(r.logOf(m))
	if err == nil && bytes.Contains(text, []byte(complaint)) {
		err = fmt.Errorf("%s logged %q", m.name, complaint)
	}
	return err
}

func (r *Rig) logOf(m *member) string { return filepath.Join(r.config.Dir, m.name+".log") }

// Close kills every process, and lists those that failed to start, exited unasked or fail auditLog.
func (r *Rig) Close() []string {
	r.closed.Store(true)
	for _, m := range slices.Concat(r.sinkRunners, r.pullers, r.nodes, []*member{r.gateway, r.placement, r.etcd}) {
		if m == nil {
			continue
		}
		m.faulty.Lock()
		if p := m.process.Load(); p != nil {
			p.Kill()
			r.mishap(r.auditLog(m))
		}
		m.faulty.Unlock()
	}
	r.network.Close()
	if r.Database != nil {
		r.Database.Close()
	}
	if r.control != nil {
		_ = r.control.Close()
	}
	return r.mishapsSoFar()
}
