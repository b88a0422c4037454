package admin

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// UpdateCluster sets the scan cap for every puller.
func (s *Service) UpdateCluster(ctx context.Context, req *fairfeedv1.UpdateClusterRequest) (*fairfeedv1.ClusterStatus, error) {
	if req.ScanCap != nil {
		if err := s.cfg.Catalog.SetScanCap(ctx, *req.ScanCap); err != nil {
			return nil, err
		}
		s.cfg.Logger.Info("set the scan cap", "scan_cap", *req.ScanCap)
	}
	return s.GetClusterStatus(ctx, &fairfeedv1.GetClusterStatusRequest{})
}

// GetClusterStatus answers even while the placement server does not; the
// safepoint is then 0, and the nodes are those that the pullers know.
func (s *Service) GetClusterStatus(ctx context.Context, req *fairfeedv1.GetClusterStatusRequest) (*fairfeedv1.ClusterStatus, error) {
	out := &fairfeedv1.ClusterStatus{ClusterId: s.cfg.Store.ClusterID(), ScanCap: uint32(s.scanCap())}
	asking, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var (
		group    sync.WaitGroup
		nodes    []tikv.Node
		unplaced string
	)
	group.Go(func() {
		if safepoint, err := s.cfg.Store.Safepoint(asking); err == nil {
			out.GcSafepoint = safepoint
			out.OtherGcHolders, _ = s.cfg.Catalog.Owner.OtherHolders(asking, safepoint)
		}
	})
	group.Go(func() { nodes, _ = s.cfg.Store.Nodes(asking) })
	group.Go(func() { unplaced = s.unplacedSink(asking) })
	in := s.inspect(ctx, &peerv1.InspectRequest{Nodes: !req.GetWithoutNodeLoad()})
	group.Wait()

	out.NowTs, out.Slices = in.now, in.view.Layout.GetSlices()
	out.Nodes, out.Queues = sumNodes(nodes, in.members), sumQueues(in.members)
	protections := in.protections(s.scanCap(), func(m member) []*peerv1.Resolved { return m.report.GetSlices() })
	for i, m := range in.members {
		puller := cmp.Or(m.report.GetPuller(), &fairfeedv1.PullerStatus{})
		puller.Address, puller.Version, puller.Draining = m.Address, m.Version, m.Draining
		puller.Zone, puller.Protection = m.Zone, protections[i]
		if m.err != nil {
			puller.Error = status.Convert(m.err).Message()
		}
		out.Pullers = append(out.Pullers, puller)
	}
	out.GcHolder, out.GcHoldTs = s.gcHolder(in.now)
	out.UnsettledReason = cmp.Or(in.unsettled(), unplaced)
	out.Settled = out.UnsettledReason == ""
	out.LossForecast = cmp.Or(forecastSinkLoss(out.Pullers, s.cfg.Sinks.PartsWithoutRoom), forecastLoss(out.Pullers, in.view.Inheritance()))
	return out, nil
}

func (s *Service) gcHolder(now uint64) (name string, ts uint64) {
	for _, sub := range s.cfg.Catalog.All() {
		if _, kept := s.cfg.Catalog.Hold(sub, now); !kept {
			continue
		}
		if slowest := s.cfg.Catalog.Progress(sub).Slowest().TS; name == "" || slowest < ts {
			name, ts = sub.Name, slowest
		}
	}
	return name, ts
}

func sumNodes(known []tikv.Node, members []member) []*fairfeedv1.NodeStatus {
	sums := map[uint64]*fairfeedv1.NodeStatus{}
	for _, node := range known {
		sums[node.ID] = &fairfeedv1.NodeStatus{Id: node.ID, Address: node.Address}
	}
	for _, m := range members {
		for _, node := range m.report.GetNodes() {
			sum := cmp.Or(sums[node.Id], &fairfeedv1.NodeStatus{Id: node.Id})
			sums[node.Id] = sum
			sum.Address = cmp.Or(sum.Address, node.Address)
			sum.UnreachableFrom = append(sum.UnreachableFrom, node.UnreachableFrom...)
			sum.Registrations += node.Registrations
			sum.ScansRunning += node.ScansRunning
			sum.TasksQueued += node.TasksQueued
		}
	}
	return slices.SortedFunc(maps.Values(sums), func(a, b *fairfeedv1.NodeStatus) int { return cmp.Compare(a.Id, b.Id) })
}

// sumQueues keeps the classes in the pullers' order, which is by priority.
func sumQueues(members []member) []*fairfeedv1.QueueStatus {
	var sums []*fairfeedv1.QueueStatus
	for _, m := range members {
		for _, queue := range m.report.GetQueues() {
			i := slices.IndexFunc(sums, func(sum *fairfeedv1.QueueStatus) bool { return sum.Class == queue.Class })
			if i < 0 {
				i, sums = len(sums), append(sums, &fairfeedv1.QueueStatus{Class: queue.Class})
			}
			sums[i].Queued += queue.Queued
			sums[i].Running += queue.Running
			sums[i].OldestWaitSeconds = max(sums[i].OldestWaitSeconds, queue.OldestWaitSeconds)
		}
	}
	return sums
}
