package node

import (
	"context"
	"strconv"

	"github.com/pingcap/kvproto/pkg/diagnosticspb"

	"github.com/fairfeed/fairfeed/lab/store/control"
)

// readPool is the threads that pages share with the database's own reads.
// Priority only orders its queue: a page keeps its thread until it ends.
type readPool struct {
	threads, pages int
	// freed is closed when a page ends. It is nil while no read waits.
	freed chan struct{}
}

// enter gives a page a thread, if one is free.
func (p *readPool) enter(usage *control.Usage) bool {
	if p.pages == p.threads {
		return false
	}
	p.pages++
	usage.PeakPageThreads = max(usage.PeakPageThreads, int64(p.pages))
	return true
}

func (p *readPool) leave() {
	p.pages--
	if p.freed != nil {
		close(p.freed)
		p.freed = nil
	}
}

// awaitReadThread holds a short read while pages have every thread. It then goes before the next page.
func (n *node) awaitReadThread(ctx context.Context) {
	n.mu.Lock()
	p := &n.slots.pool
	if p.pages < p.threads {
		n.unlock()
		return
	}
	n.recorder.Usage.DelayedReads++
	if p.freed == nil {
		p.freed = make(chan struct{})
	}
	freed := p.freed
	n.unlock()
	select {
	case <-ctx.Done():
	case <-freed:
	}
}

// diagnostics is the service through which TiKV describes its machine.
type diagnostics struct {
	diagnosticspb.UnimplementedDiagnosticsServer
	cores int
}

func (d *diagnostics) ServerInfo(_ context.Context, r *diagnosticspb.ServerInfoRequest) (*diagnosticspb.ServerInfoResponse, error) {
	reply := &diagnosticspb.ServerInfoResponse{}
	if r.Tp == diagnosticspb.ServerInfoType_HardwareInfo || r.Tp == diagnosticspb.ServerInfoType_All {
		cores := &diagnosticspb.ServerInfoPair{Key: "cpu-logical-cores", Value: strconv.Itoa(d.cores)}
		reply.Items = []*diagnosticspb.ServerInfoItem{{Tp: "cpu", Name: "cpu", Pairs: []*diagnosticspb.ServerInfoPair{cores}}}
	}
	return reply, nil
}
