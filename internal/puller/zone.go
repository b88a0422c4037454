package puller

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/deliver/leg"
	"github.com/fairfeed/fairfeed/internal/merge"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// maxDictionaryBytes has two seconds of 8 MB/s from one origin, and as long for the proxy to use them.
const maxDictionaryBytes = 32 << 20

// zone implements leg.Zone.
type zone struct {
	*merge.Proxy
	p *Puller
}

// newZone returns nil for a puller that has none.
func (p *Puller) newZone() leg.Zone {
	if p.config.Zone == "" {
		return nil
	}
	z := zone{p: p}
	z.Proxy = &merge.Proxy{Pool: p.peers, DictionaryBytes: z.dictionaryBytes}
	p.registerTraffic()
	return z
}

func (z zone) Name() string { return z.p.config.Zone }

// Origin never has a near reader cause a registration, unless its owner's failure would have brought that reader here anyway.
func (z zone) Origin(ranges keys.Set, insists bool, hasCopy func() bool) (string, error) {
	p := z.p
	pullers := p.sliceAt(ranges[0].Start).Pullers
	owner, heir := p.health.Of(pullers[0]), slices.Contains(pullers, p.config.Advertise)
	state := cmp.Or(p.standby.Load(), new(standbyState))
	offered := len(ranges.Subtract(state.offered)) == 0
	switch {
	case pullers[0] == p.config.Advertise, heir && (insists || owner.Gone || (offered || owner.Late()) && hasCopy()):
		return "", nil
	case owner.Late():
		return "", status.Errorf(codes.Unavailable, "the puller is no proxy for %s, which is late or gone", pullers[0])
	case !state.takesNearReaders || p.health.Of(p.config.Advertise).Saturated:
		return "", status.Error(codes.Unavailable, "the puller is no proxy while it recovers its own shards or has no room")
	}
	return pullers[0], nil
}

// lookupNear keeps pages in the puller's zone. But while its slots are what a snapshot waits for, the leaders
// in a zone that no puller is scanning serve their own, since time counts for more than cost.
func (p *Puller) lookupNear(ctx context.Context, set keys.Set, limit int, slotsFull bool) ([]tikv.Route, keys.Set, error) {
	busy := map[string]bool{}
	for _, member := range p.member.View().Members {
		health := p.health.Of(member.Address)
		busy[member.Zone] = busy[member.Zone] || health.Scanning && !health.Gone
	}
	return p.store.LookupNear(ctx, set, limit, func(zone string) bool { return slotsFull && !busy[zone] })
}

func (p *Puller) sliceAt(key string) *fairfeedv1.Slice {
	all := p.member.View().Layout.Slices
	return all[slices.IndexFunc(all, func(slice *fairfeedv1.Slice) bool { return keys.FromProto(slice.Range).Contains(key) })]
}

// dictionaryBytes gives those that the puller reads a sixteenth of its buffers. The ones that it writes take half as much.
func (z zone) dictionaryBytes() int {
	return int(min(z.p.bufferShare(1)/int64(len(z.p.member.View().Members)+1), maxDictionaryBytes))
}

// DictionaryLimits allows for proxies that have restarted, and whose calls have yet to end.
func (z zone) DictionaryLimits() (count, bytes int) {
	return len(z.p.member.View().Members) + 1, z.dictionaryBytes()
}

func (z zone) HasSpareCPU() bool { return z.p.traffic.spareCPU.Load() }

func (z zone) CountCall(ctx context.Context, fromPuller bool) {
	counter := &z.p.traffic.consumers
	if fromPuller {
		counter = &z.p.traffic.pullers
	}
	z.p.sockets.Count(ctx, counter)
}

func (z zone) CountSnapshot(bytes int) { z.p.traffic.sentSnapshots.Add(int64(bytes)) }
