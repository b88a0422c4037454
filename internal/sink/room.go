package sink

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/sink/roster"
)

// CheckRoom refuses to let a sink run again that would not fit beside those that are running.
// Older sinks are placed first, so it would otherwise take the room of a newer one.
func (h *Host) CheckRoom(ctx context.Context, sink Sink) error {
	runners, err := h.roster.Read(ctx)
	if err != nil {
		return status.Errorf(codes.Unavailable, "etcd did not answer: %v", err)
	}
	if len(runners) == 0 {
		return nil // No sink is running that it could displace.
	}
	return h.checkRoom(sink, runners)
}

func (h *Host) checkRoom(sink Sink, runners []roster.Runner) error {
	if len(runners) == 0 {
		return status.Error(codes.FailedPrecondition, "no process runs sinks; start one without --sinks=none, or try again if etcd has only just come back")
	}
	room := 0
	for _, runner := range runners {
		room += runner.Capacity
	}
	for _, other := range h.Catalog.Sinks() {
		if other.ID != sink.ID {
			room -= other.Parts
		}
	}
	if sink.Parts > room {
		return status.Errorf(codes.ResourceExhausted,
			"the sink has %d parts, and the cluster has room for %d more; pause another sink, raise --memory-limit, or add a process with --sinks=only", sink.Parts, max(room, 0))
	}
	return nil
}

// PartsWithoutRoom returns how many more parts would have no runner if the process at an address were lost.
func (h *Host) PartsWithoutRoom(lost string) int {
	parts, room, lostRoom := 0, 0, 0
	for _, sink := range h.Catalog.Sinks() {
		parts += sink.Parts
	}
	for _, runner := range h.roster.View().Runners {
		if room += runner.Capacity; runner.Address == lost {
			lostRoom = runner.Capacity
		}
	}
	return max(min(parts, room)-(room-lostRoom), 0)
}

// WhyWaiting says why no process is running a part.
func (h *Host) WhyWaiting(sink Sink, part int) string {
	view := h.roster.View()
	sinks := slices.DeleteFunc(h.Catalog.Sinks(), func(other Sink) bool { return other.ID == sink.ID })
	owner := assign(append(sinks, sink), view.Runners)[task{sink, part}]
	switch {
	case !view.Known:
		return "etcd does not answer, and no sink can run without it"
	case len(view.Runners) == 0:
		return "no process runs sinks"
	case owner == "":
		return "no process has room for it"
	}
	return fmt.Sprintf("%s is about to run it", owner)
}
