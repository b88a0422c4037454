package run

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/fairfeed/fairfeed/lab/clock"
	"github.com/fairfeed/fairfeed/lab/judge"
	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/proxy"
	"github.com/fairfeed/fairfeed/lab/scenario"
)

const (
	usageGap   = 500 * time.Millisecond
	runtimeGap = 2 * time.Second
	// leaveLimit is how long a puller may take to obey SIGTERM.
	leaveLimit = time.Minute
)

// pullerRole runs every Of-th puller.
type pullerRole struct {
	*machine
	// pullers is by number, and nil for those of other machines.
	pullers []*puller
	// adding holds back the proxies' callers until pullers is complete.
	adding sync.RWMutex
	// machineAt holds the number of the other puller machine, or the link, that has an IP address.
	machineAt map[string]int
}

type puller struct {
	*service
	// address is the advertised one, and direct bypasses any proxy.
	address, direct string
	dataDir         string
	// link is nil unless the scenario has links.
	link *link
	// cores is empty unless it is confined, and rivals holds one of the lasting busy processes on each, if there are any.
	cores  []int
	rivals []*service

	noting   sync.Mutex // guards measured.Exits and Quotas
	measured judge.Puller
	// demand adds up the growth of the kernel's total, which was lastDemand at the last sample.
	demand, lastDemand time.Duration
}

func (r *pullerRole) mine() []*puller {
	return slices.DeleteFunc(slices.Clone(r.pullers), func(p *puller) bool { return p == nil })
}

func (r *pullerRole) start(ctx context.Context) error {
	if err := r.connect(ctx); err != nil {
		return err
	}
	if err := r.findMachines(ctx); err != nil {
		return err
	}
	addresses, err := r.addAll()
	if err != nil {
		return err
	}
	for _, p := range r.mine() {
		if err := r.confine(ctx, p); err != nil {
			return err
		}
	}
	first := slices.DeleteFunc(r.mine(), func(p *puller) bool { return p.measured.Index >= r.scenario.Pullers.Count })
	for _, p := range first {
		if err := p.start(ctx); err != nil {
			return err
		}
	}
	var serving []string
	for _, p := range first {
		if err := p.awaitReady(ctx); err != nil {
			return err
		}
		serving = append(serving, p.address)
	}
	if r.Ready != nil {
		r.Ready(r.PD, serving)
	}
	return post(ctx, r.machine, topicAddresses, Puller, addresses)
}

func (r *pullerRole) findMachines(ctx context.Context) error {
	r.machineAt = map[string]int{}
	if r.Of == 1 {
		return nil
	}
	if err := post(ctx, r.machine, topicHost, Puller, r.Host); err != nil {
		return err
	}
	hosts, err := gather[string](ctx, r.machine, topicHost, Puller)
	if err != nil {
		return err
	}
	for i, host := range hosts {
		if i == r.Index {
			continue
		}
		ips, err := net.DefaultResolver.LookupHost(ctx, host)
		if err != nil {
			return err
		}
		for _, ip := range ips {
			r.machineAt[ip] = i
		}
	}
	return nil
}

// addAll returns the addresses of this machine's pullers, by number.
func (r *pullerRole) addAll() (map[int]string, error) {
	r.adding.Lock()
	defer r.adding.Unlock()
	r.pullers = make([]*puller, r.scenario.MaxPullers())
	addresses := map[int]string{}
	for i := r.Index; i < len(r.pullers); i += r.Of {
		if err := r.add(i); err != nil {
			return nil, err
		}
		addresses[i] = r.pullers[i].address
	}
	return addresses, nil
}

func (r *pullerRole) add(index int) error {
	address, err := r.ports.puller(index)
	if err != nil {
		return err
	}
	pd, err := r.ports.placement(1 + index)
	if err != nil {
		return err
	}
	clients := []proxy.Endpoint{{Kind: proxy.Consumer}}
	for i := range r.pullers {
		clients = append(clients, proxy.Endpoint{Kind: proxy.Puller, Index: i})
	}
	name, limits := fmt.Sprint("puller-", index), r.scenario.Pullers
	p := &puller{address: address, dataDir: filepath.Join(r.dataDir, name)}
	var listen string
	if server := (proxy.Endpoint{Kind: proxy.Puller, Index: index}); r.Hub != nil {
		listen, err = r.putBehindLink(p, server, clients)
	} else {
		listen, err = r.expose(address, server, r.caller, clients...)
		p.direct = strings.Replace(listen, "0.0.0.0", loopback, 1)
	}
	if err != nil {
		return err
	}
	p.measured = judge.Puller{Index: index, Address: p.address}
	if p.link != nil {
		p.measured.Host = p.link.Host
	}
	args := []string{"serve", "--pd", pd, "--listen", listen, "--advertise-addr", p.address, "--data-dir", p.dataDir}
	// As variables, these give way to the scenario's own flags.
	settings := []string{
		fmt.Sprint("FAIRFEED_SCAN_CAP=", r.scenario.Store.ScanSlotsPerNode),
		fmt.Sprintf("FAIRFEED_MEMORY_LIMIT=%.0fMiB", limits.MemoryGiB*1024), fmt.Sprintf("FAIRFEED_DISK_LIMIT=%.0fKiB", limits.DiskGiB*(1<<20)),
	}
	if limits.Zones > 0 {
		args = append(args, "--zone", fmt.Sprint("zone-", index%limits.Zones))
	}
	if !isLoopback(r.Host) {
		args = append(args, "--insecure", "--allow-host", r.Host)
	}
	p.service = r.newService(name, func() *exec.Cmd {
		cmd := withCores(limits.Cores, r.PullerBin, slices.Concat(args, limits.Flags)...)
		cmd.Env = append(cmd.Environ(), settings...)
		return cmd
	})
	p.crashed = func(err error) {
		r.printf("%v", err)
		p.noting.Lock()
		defer p.noting.Unlock()
		p.measured.Exits = append(p.measured.Exits, strings.SplitN(err.Error(), ";", 2)[0])
	}
	r.pullers[index] = p
	return nil
}

// caller tells another puller from a consumer.
func (r *pullerRole) caller(conn net.Conn) proxy.Endpoint {
	r.adding.RLock()
	defer r.adding.RUnlock()
	processes := make([]*proc.Process, len(r.pullers))
	for _, p := range r.mine() {
		processes[p.measured.Index] = p.process()
	}
	if i := proc.Caller(conn, processes); i >= 0 {
		return proxy.Endpoint{Kind: proxy.Puller, Index: i}
	}
	if i, ok := r.machineAt[conn.RemoteAddr().(*net.TCPAddr).IP.String()]; ok {
		return proxy.Endpoint{Kind: proxy.Puller, Index: i}
	}
	return proxy.Endpoint{Kind: proxy.Consumer}
}

func (p *puller) awaitReady(ctx context.Context) (err error) {
	_ = clock.Until(ctx, func() bool {
		_, err = fetch(ctx, p.direct, "/readyz")
		return err == nil || !p.running()
	})
	if err != nil {
		return fmt.Errorf("%s did not become ready (%w)", p.name, err)
	}
	return nil
}

// pullerAddresses waits for those of all pullers, by number, including any that are yet to be added.
func (m *machine) pullerAddresses(ctx context.Context) ([]string, error) {
	shares, err := gather[map[int]string](ctx, m, topicAddresses, Puller)
	addresses := make([]string, m.scenario.MaxPullers())
	for _, share := range shares {
		for i, address := range share {
			addresses[i] = address
		}
	}
	return addresses, err
}

func (r *pullerRole) plan(e scenario.Event) {
	for i, number := range e.Pullers {
		p := r.pullers[number]
		if p == nil {
			continue
		}
		p.planSignals(&r.schedule, e, i, len(e.Pullers), scenario.KillPuller, scenario.PausePuller)
		r.planSlowness(e, i, p)
		if e.Do == scenario.LimitLink {
			pair := p.limitLink(e.MbitS)
			r.schedule.addFault(e, i, len(e.Pullers), p.name+" link", pair[0], pair[1])
		}
		stop := func(ctx context.Context) error { p.stop(ctx, leaveLimit); return nil }
		actions := map[string][2]action{
			scenario.AddPuller:      {p.start, stop},
			scenario.StopPuller:     {stop, p.start},
			scenario.SavePullerDisk: {p.saveDisk},
			scenario.RestartPuller:  {func(ctx context.Context) error { return p.restart(ctx, e.Disk, r.schedule.rejoined) }},
		}
		if pair, ok := actions[e.Do]; ok {
			r.schedule.addFault(e, i, len(e.Pullers), p.name, pair[0], pair[1])
		}
	}
}

func (p *puller) savedDir() string { return p.dataDir + ".saved" }

// saveDisk freezes the puller meanwhile, so the copy is what a crash would leave.
func (p *puller) saveDisk(ctx context.Context) error {
	p.pause()
	defer p.resume()
	if err := clock.Until(ctx, func() bool { return !p.running() || p.process().Paused() }); err != nil {
		return err
	}
	return replaceDir(p.savedDir(), p.dataDir)
}

func (p *puller) restart(ctx context.Context, disk string, rejoined bool) (err error) {
	p.kill()
	switch disk {
	case "saved":
		// A machine that lost power may have missed the save or lost the copy, which is then empty.
		if _, err := os.Stat(p.savedDir()); err != nil && !rejoined {
			return fmt.Errorf("no save_puller_disk came before: %w", err)
		}
		err = replaceDir(p.dataDir, p.savedDir())
	case "empty":
		err = os.RemoveAll(p.dataDir)
	}
	if err != nil {
		return err
	}
	return p.start(ctx)
}

func replaceDir(dst, src string) error {
	if err := errors.Join(os.RemoveAll(dst), os.MkdirAll(src, 0o700)); err != nil {
		return err
	}
	return os.CopyFS(dst, os.DirFS(src))
}

func (r *pullerRole) observe(ctx context.Context) {
	var sampling sync.WaitGroup
	defer sampling.Wait()
	for _, p := range r.mine() {
		sampling.Go(func() { clock.Every(ctx, usageGap, func() { p.sampleUsage(r.now()) }) })
		sampling.Go(func() { clock.Every(ctx, runtimeGap, func() { p.sampleRuntime(ctx, r.now()) }) })
		if meter := r.linkMeter(p); meter != nil {
			sampling.Go(func() { p.measured.Link = r.meterLink(ctx, p.name, meter) })
		}
	}
}

func (p *puller) sampleUsage(at float64) {
	usage, m := p.usage(), &p.measured
	m.CPUS, m.PeakRSSBytes, m.PeakDiskBytes = usage.CPU.Seconds(), usage.PeakRSSBytes, max(m.PeakDiskBytes, diskBytes(p.dataDir))
	m.CPU, m.RSS = append(m.CPU, [2]float64{at, m.CPUS}), append(m.RSS, [2]float64{at, float64(usage.RSSBytes)})
	if len(p.rivals) > 0 { // each wake-up waits behind them, even with CPU to spare
		var share time.Duration
		for _, rival := range p.rivals {
			share += rival.usage().CPU
		}
		p.demand, m.RivalCPU = usage.CPU, append(m.RivalCPU, [2]float64{at, share.Seconds()})
	} else if p.running() {
		// A restart, or a thread that ends, lowers the kernel's total.
		now := p.process().Demand()
		p.demand, p.lastDemand = p.demand+max(now-p.lastDemand, 0), now
	}
	m.Demand = append(m.Demand, [2]float64{at, p.demand.Seconds()})
}

// diskBytes adds up the blocks under dir. Files may vanish as it goes.
func diskBytes(dir string) (total int64) {
	const blockBytes = 512
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		var stat syscall.Stat_t
		if syscall.Lstat(path, &stat) == nil {
			total += stat.Blocks * blockBytes
		}
		return nil
	})
	return total
}

var runtimeMetrics = regexp.MustCompile(`(?m)^(go_goroutines|go_gc_heap_live_bytes) (\S+)$`)

func (p *puller) sampleRuntime(ctx context.Context, at float64) {
	page, _ := fetch(ctx, p.direct, "/metrics") // a failure leaves a hole in the plot
	series := map[string]*[][2]float64{"go_goroutines": &p.measured.Goroutines, "go_gc_heap_live_bytes": &p.measured.LiveHeap}
	for _, match := range runtimeMetrics.FindAllSubmatch(page, -1) {
		value, _ := strconv.ParseFloat(string(match[2]), 64)
		points := series[string(match[1])]
		*points = append(*points, [2]float64{at, value})
	}
}

func (r *pullerRole) finish(_ context.Context, evidence *judge.Evidence) error {
	for _, p := range r.mine() {
		p.sampleUsage(r.now())
	}
	for _, p := range r.mine() {
		p.kill()
		p.watching.Wait()
		for _, at := range p.starts() {
			p.measured.Starts = append(p.measured.Starts, at.Sub(r.clock.Time(r.workload.Zero())).Seconds())
		}
		evidence.Pullers = append(evidence.Pullers, p.measured)
	}
	return nil
}
