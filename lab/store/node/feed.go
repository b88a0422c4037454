package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/tikv/client-go/v2/util/codec"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/store/internal/link"
	"github.com/fairfeed/fairfeed/lab/store/internal/listen"
)

// feeds is the ChangeData service.
type feeds struct{ *node }

// identity names a registration within its stream.
type identity struct{ request, region uint64 }

type phase uint8

const (
	waiting  phase = iota // for a slot
	scanning              // live rows flow
	live                  // resolved timestamps too
)

type registration struct {
	// What each live row needs comes first, in one cache line.
	identity
	stream *stream
	group  *request
	keys   *keyRange // nil for the whole shard
	phase  phase
	// The stream's sender reads these without the node's lock.
	ended, silent atomic.Bool

	shard      *shard
	checkpoint uint64
	ticket     ticket
	// scan is nil unless a catch-up is reading for it.
	scan *catchUp
	// first says that its catch-up also builds the shard's table of locks.
	first bool
}

// keyRange is half-open. An empty end is unbounded.
type keyRange struct{ start, end []byte }

func (r keyRange) contains(key []byte) bool {
	return bytes.Compare(r.start, key) <= 0 && (len(r.end) == 0 || bytes.Compare(key, r.end) < 0)
}

func (r keyRange) intersect(other keyRange) keyRange {
	if bytes.Compare(other.start, r.start) > 0 {
		r.start = other.start
	}
	if len(other.end) > 0 && (len(r.end) == 0 || bytes.Compare(other.end, r.end) < 0) {
		r.end = other.end
	}
	return r
}

func (r keyRange) equal(other keyRange) bool {
	return bytes.Equal(r.start, other.start) && bytes.Equal(r.end, other.end)
}

func (n *node) bounds(s *shard) (all keyRange) {
	all.start, all.end = n.layout.Bounds(s.Span)
	return all
}

// clientVersion is major, minor and patch. Anything but bare semver counts as 0.0.0.
type clientVersion [3]uint

func parseVersion(text string) (v clientVersion) {
	release, _, _ := strings.Cut(strings.ReplaceAll(text, "+", "-"), "-")
	if _, err := fmt.Sscanf(release, "%d.%d.%d", &v[0], &v[1], &v[2]); err != nil || release != fmt.Sprintf("%d.%d.%d", v[0], v[1], v[2]) {
		return clientVersion{}
	}
	return v
}

func (v clientVersion) atLeast(other ...uint) bool { return slices.Compare(v[:], other) >= 0 }

func (f feeds) EventFeed(call cdcpb.ChangeData_EventFeedServer) error { return f.serve(call, false) }

func (f feeds) EventFeedV2(call cdcpb.ChangeData_EventFeedV2Server) error {
	multiplexed := false
	for _, list := range metadata.ValueFromIncomingContext(call.Context(), "features") {
		for feature := range strings.SplitSeq(list, ",") {
			multiplexed = strings.TrimSpace(feature) == "stream-multiplexing"
			if !multiplexed {
				return status.Errorf(codes.Unimplemented, "unknown feature %q", feature)
			}
		}
	}
	return f.serve(call, multiplexed)
}

func (n *node) serve(call grpc.ServerStream, multiplexed bool) error {
	if n.config.CompressFeeds {
		_ = grpc.SetSendCompressor(call.Context(), gzip.Name) // unless the client does not accept it
	}
	st := n.newStream(call.Context(), listen.Index(call.Context()), multiplexed)
	ctx, abort := st.ctx, st.abort
	n.charge(ctx, control.Usage{Feeds: 1})
	n.mu.Lock()
	n.streams[st] = struct{}{}
	n.noteOpenedLocked(st)
	n.unlock()
	// Only returning from the handler unblocks these two, so it cannot wait for them.
	go func() { abort(st.pump(call)) }()
	go func() { abort(n.receive(st, call)) }()
	<-ctx.Done()

	n.mu.Lock()
	n.closeLocked(st, !errors.Is(context.Cause(ctx), io.EOF))
	n.unlock()
	st.discardLive()
	if err := context.Cause(ctx); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// closeLocked ends a stream, which is broken unless its client has half-closed it.
//
// TiKV's feed hears of a broken stream only after the writes that it had queued, and one of those that cannot be sent
// ends its shard for every client. Before 8.5.2 it never hears, so only such a write ends a live registration.
func (n *node) closeLocked(st *stream, broken bool) {
	st.closed = true
	delete(n.streams, st)
	st.dismissScans()
	if broken && n.config.FailedSendEndsShard && len(st.registrations) > 0 {
		n.advanceLocked()
	}
	for _, reg := range st.registrations {
		if broken && reg.phase == live && !scenario.AtLeast(n.config.NodeVersion(), 8, 5, 2) {
			continue
		}
		n.withdrawLocked(reg)
	}
}

// failSendLocked follows a write that was meant for a broken stream.
func (n *node) failSendLocked(s *shard) {
	if slices.ContainsFunc(s.registrations, func(reg *registration) bool { return !reg.stream.closed }) {
		n.recorder.Usage.FailedSends++
		n.noteLocked(link.Failed, s, 0)
	} else {
		n.noteLocked(link.Unwatched, s, 0)
	}
	n.failAllLocked(s, feedError(regionNotFound(s.ID)))
}

func (n *node) receive(st *stream, call grpc.ServerStream) error {
	var r cdcpb.ChangeDataRequest
	for first := true; ; first = false {
		r.Reset()
		if err := call.RecvMsg(&r); err != nil {
			return err
		}
		if r.GetNotifyTxnStatus() != nil {
			return status.Error(codes.Internal, "NotifyTxnStatus makes TiKV panic")
		}
		n.mu.Lock()
		if first {
			st.version = parseVersion(r.Header.GetTicdcVersion())
		}
		switch id := (identity{r.RequestId, r.RegionId}); {
		case st.closed:
		case r.GetDeregister() != nil:
			st.use.read = nil
			n.deregisterLocked(st, id)
		default:
			n.noteRegistrationLocked(st, id)
			if err := n.registerLocked(st, id, &r); err != nil {
				n.rejectedLocked(id.region, st.endpoint)
				st.addError(id, err)
			}
		}
		n.unlock()
	}
}

func (n *node) registerLocked(st *stream, id identity, r *cdcpb.ChangeDataRequest) *cdcpb.Error {
	if n.workload != nil && st.version.atLeast(5, 3, 0) {
		if current := link.ClusterID(n.workload.Origin()); r.Header.GetClusterId() != current {
			return &cdcpb.Error{ClusterIdMismatch: &cdcpb.ClusterIDMismatch{Current: current, Request: r.Header.GetClusterId()}}
		}
	}
	switch {
	case r.KvApi != cdcpb.ChangeDataRequest_TiDB:
		return &cdcpb.Error{Compatibility: &cdcpb.Compatibility{RequiredVersion: "6.2.0"}}
	case n.slots.full():
		return feedError(serverIsBusy())
	case st.registrations[id] != nil:
		return &cdcpb.Error{DuplicateRequest: &cdcpb.DuplicateRequest{RegionId: id.region}}
	}
	s, err := n.leadLocked(id.region, r.RegionEpoch.GetVersion())
	if err != nil {
		return feedError(err)
	}
	reg := &registration{identity: id, stream: st, shard: s, checkpoint: r.CheckpointTs}
	// One bound that is empty or not encoded discards both.
	var space [2][48]byte
	_, start, startErr := codec.DecodeBytes(r.StartKey, space[0][:0])
	_, end, endErr := codec.DecodeBytes(r.EndKey, space[1][:0])
	all := n.bounds(s)
	if keys := all.intersect(keyRange{start, end}); startErr == nil && endErr == nil && !keys.equal(all) {
		reg.keys = &keyRange{bytes.Clone(keys.start), bytes.Clone(keys.end)}
	}
	n.noteRetryLocked(reg, all)
	st.registrations[id], s.registrations = reg, append(s.registrations, reg)
	st.join(reg)
	n.recorder.count(0, 0, 1)
	reg.ticket.start = func() { n.startCatchUpLocked(reg, all) }
	n.slots.request(&reg.ticket)
	return nil
}

// deregisterLocked removes one registration or, for region 0, all of a request's.
func (n *node) deregisterLocked(st *stream, id identity) {
	remove := func(reg *registration) {
		n.withdrawLocked(reg)
		st.addError(reg.identity, feedError(regionNotFound(reg.region)))
	}
	if reg := st.registrations[id]; reg != nil {
		remove(reg)
	} else if id.region == 0 {
		for _, reg := range st.registrations {
			if reg.request == id.request {
				remove(reg)
			}
		}
	}
}

// withdrawLocked ends a registration at its client's wish. As in TiKV, one that was building the table of locks takes all the others with it.
func (n *node) withdrawLocked(reg *registration) {
	s := reg.shard
	n.endLocked(reg)
	s.registrations = slices.DeleteFunc(s.registrations, func(r *registration) bool { return r == reg })
	if len(s.registrations) == 0 {
		delete(n.pinned, s)
		n.noteLocked(link.Unwatched, s, reg.stream.endpoint)
	} else if reg.first && reg.phase == scanning {
		n.noteLocked(link.Failed, s, 0)
		n.failAllLocked(s, feedError(regionNotFound(s.ID)))
	}
}

func (n *node) failAllLocked(s *shard, err *cdcpb.Error) {
	for _, reg := range s.registrations {
		n.endLocked(reg)
		reg.stream.addError(reg.identity, err)
	}
	clear(s.registrations)
	s.registrations, s.blocked = s.registrations[:0], nil
	delete(n.pinned, s)
}

func (n *node) endLocked(reg *registration) {
	reg.ended.Store(true)
	if reg.scan != nil {
		reg.scan.cancel()
	}
	n.slots.release(&reg.ticket)
	delete(reg.stream.registrations, reg.identity)
	reg.stream.leave(reg)
	n.recorder.count(0, 0, -1)
}
