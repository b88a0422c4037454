package node

import (
	"context"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/store/internal/link"
	"github.com/fairfeed/fairfeed/lab/store/internal/listen"
)

// recorder gathers the node's part of the store's record.
type recorder struct {
	link.Report
	// load holds the peaks of the open bucket.
	load            control.Load
	pages, catchups int // running or waiting now

	sent   *link.Report // kept until placement has it
	number uint64
	kept   *pageFile
}

// open takes over the pages that the node's last process may not have reported.
func (r *recorder) open(dir string, fail func(error)) (err error) {
	var left []pageEntry
	r.kept, left, err = openPageFile(dir, fail)
	for _, entry := range left {
		r.addPage(entry)
	}
	return err
}

// count changes the numbers of pages, catch-ups and registrations.
func (r *recorder) count(pages, catchups, registrations int) {
	r.pages += pages
	r.catchups += catchups
	r.Registrations += registrations
	l := &r.load
	l.Pages, l.Catchups, l.Registrations = max(l.Pages, r.pages), max(l.Catchups, r.catchups), max(l.Registrations, r.Registrations)
	l.NodePages, l.NodeTasks = l.Pages, max(l.NodeTasks, r.pages+r.catchups)
}

func (r *recorder) slotKept(page bool, d time.Duration) {
	if page {
		r.Usage.Pages.Times.Add(d)
		r.load.PageTime += d
	} else {
		r.Usage.Catchups.Times.Add(d)
		r.load.CatchupTime += d
	}
}

// backlog notes the work that waited on the crowded node. The bucket may have been reported already.
func (r *recorder) backlog(bucket uint64, work time.Duration) {
	if r.Backlogs == nil {
		r.Backlogs = map[uint64]time.Duration{}
	}
	r.Backlogs[bucket] = max(r.Backlogs[bucket], work)
}

func (r *recorder) advance(now uint64) {
	if at := now - now%control.Bucket; at > r.load.At {
		if r.load.At != 0 {
			r.Loads = append(r.Loads, r.load)
		}
		r.load = control.Load{At: at}
		r.count(0, 0, 0)
	}
}

func (r *recorder) firstPage(ts uint64, page control.Page) {
	entry := pageEntry{ts, page}
	r.kept.add(entry)
	r.addPage(entry)
}

func (r *recorder) addPage(entry pageEntry) {
	if r.Pages == nil {
		r.Pages = map[uint64][]control.Page{}
	}
	r.Pages[entry.SnapshotTS] = append(r.Pages[entry.SnapshotTS], entry.Page)
}

func (r *recorder) beat() *link.Beat {
	if r.sent == nil {
		report := r.Report
		r.sent, r.Report = &report, link.Report{Registrations: r.Registrations}
		r.number++
	}
	return &link.Beat{Number: r.number, Report: r.sent}
}

func (r *recorder) delivered() {
	r.sent = nil
	if len(r.Pages) == 0 {
		r.kept.clear()
	}
}

func (n *node) noteLocked(kind link.EventKind, s *shard, endpoint int) {
	n.recorder.Events = append(n.recorder.Events, link.Event{Kind: kind, Shard: s.ID, Term: s.Term, Puller: endpoint - 1, At: n.clock.now()})
}

// rejectedLocked leaves out the first endpoint, where the lab's own writers are.
func (n *node) rejectedLocked(id uint64, endpoint int) {
	if n.workload != nil && endpoint > 0 {
		n.recorder.Events = append(n.recorder.Events, link.Event{Kind: link.Rejected, Shard: id, Puller: endpoint - 1, At: n.clock.now()})
	}
}

// charge records the work of a request, if a puller made it.
func (n *node) charge(ctx context.Context, work control.Usage) {
	if listen.Index(ctx) > 0 {
		n.mu.Lock()
		defer n.unlock()
		n.recorder.Usage.Add(work)
	}
}

// crossing returns the bytes if they leave the node's zone for a puller's endpoint, and otherwise 0.
func (n *node) crossing(endpoint int, bytes int64) int64 {
	if !n.scenario.Crosses(int(n.number), endpoint-1) {
		return 0
	}
	return bytes
}

// servedLocked records a page of so many encoded bytes that is about to be sent.
func (n *node) servedLocked(endpoint int, bytes int64) {
	load := &n.recorder.load
	if load.PagesServed++; endpoint == 0 {
		return
	}
	crossing := n.crossing(endpoint, bytes)
	load.PageBytes += bytes
	load.CrossingPageBytes += crossing
	n.recorder.Usage.AddSent(endpoint-1, control.Sent{Pages: bytes, CrossingPages: crossing})
}

func pageUsage(c *kvrpcpb.Context, bytes int) control.Usage {
	class := control.PageClass{Priority: c.Priority, Source: c.RequestSource, ResourceGroup: c.ResourceControlContext.GetResourceGroupName()}
	return control.Usage{
		PageBytes: int64(bytes), LargestPageBytes: int64(bytes), PageClasses: map[control.PageClass]int64{class: 1},
		Pages: control.Messages{Count: 1, Bytes: int64(bytes)},
	}
}
