package puller

import (
	"runtime/debug"
	"strings"

	"github.com/dustin/go-humanize"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/pipeline"
)

// programBytes is the program's own code, which is resident but outside the runtime's limit.
const programBytes = 32 << 20

// spared is kept from the buffers, for the runtime's own memory and the one row of any size that
// each stage lets in when its share is full. The smallest limits have nothing to spare.
func spared(memoryLimit int64) int64 {
	const unspared, most = 128 << 20, 128 << 20
	return min(max(memoryLimit-unspared, 0), most)
}

func shareOf(memoryLimit, sixteenths int64) int64 {
	return (memoryLimit - programBytes) / 16 * sixteenths
}

// heapOf leaves an eighth of what is spared to code that is rarely run.
func heapOf(memoryLimit int64) int64 { return shareOf(memoryLimit-spared(memoryLimit)/8, heapShare) }

func limitHeap(memoryLimit int64) {
	debug.SetMemoryLimit(heapOf(memoryLimit))
	pipeline.SetHeapBytes(heapOf(memoryLimit))
}

func (p *Puller) memoryShare(sixteenths int64) int64 {
	return shareOf(p.config.MemoryLimit, sixteenths)
}

func (p *Puller) bufferShare(sixteenths int64) int64 {
	return shareOf(p.config.MemoryLimit-spared(p.config.MemoryLimit), sixteenths)
}

// definitionBytes leaves a small heap what the runtime, the collector and the reading of a definition's JSON need.
// That includes 10 MiB for the code that follows tables, which is resident beyond programBytes.
func (p *Puller) definitionBytes() int64 {
	const restBytes = 62 << 20
	return min(p.memoryShare(definitionShare), heapOf(p.config.MemoryLimit)-restBytes)
}

// smallestMember returns the puller with the least memory, and how much of that the subscriptions may take.
func (p *Puller) smallestMember() (address string, room int64) {
	address, limit := p.config.Advertise, p.config.MemoryLimit
	if p.member != nil {
		for _, member := range p.member.View().Members {
			if member.MemoryLimit < limit && !member.Draining {
				address, limit = member.Address, member.MemoryLimit
			}
		}
	}
	return address, shareOf(limit, catalogShare)
}

// checkCatalogFits keeps a process from starting with a limit that the subscriptions alone would pass.
func (p *Puller) checkCatalogFits() error {
	need := p.catalog.PeakBytes()
	if need <= p.HeapBytes() {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "the cluster's subscriptions do not fit in this --memory-limit; raise it to %s or more",
		humanize.IBytes(uint64(need*16/catalogShare+programBytes)))
}

// checkStreamsFit refuses a subscription to so many physical ids if the pullers must merge its parts, and could not even with no others.
func (p *Puller) checkStreamsFit(spec *fairfeedv1.SubscriptionSpec, ids int) error {
	rules := subscription.RulesOf(spec)
	if len(spec.Tables) == 0 || !rules.Narrow() && (spec.Sink == "" || p.config.Sinks.Off) {
		return nil
	}
	return pipeline.CheckRoom(max(int(spec.Parts)/max(len(p.member.View().Members), 1), 1), ids, storedBytes(rules))
}

func storedBytes(rules catalog.Rules) int {
	return len(strings.Join(rules.Columns, "")) + len(strings.Join(rules.Where, "")) + len(rules.List)
}
