package slots

import (
	"context"
	"math"
	"time"
)

// A page keeps a thread of its node's read pool until it ends, whatever its priority. The database's own reads need the same
// threads, so all pullers' pages together take at most half of them.

const (
	// fewestThreads is TiKV's smallest default pool. It is assumed until the node has said.
	fewestThreads = 4
	// A node is asked again after threadsHoldFor, since it may have moved to another machine, or soon after it failed to answer.
	threadsHoldFor, threadsRetryAfter = 10 * time.Minute, time.Second
	threadsTimeout                    = 5 * time.Second
)

// readPool is what a borrower knows of a node's.
type readPool struct {
	threads uint32 // 0 if unknown
	askAt   time.Duration
}

func pagesFor(threads uint32) int { return int(max(threads, fewestThreads) / 2) }

// PageCap returns how many of so many slots pages can hold, on the smallest node that has told this puller its size.
func (b *Broker) PageCap(slots int) int {
	b.borrower.mu.Lock()
	defer b.borrower.mu.Unlock()
	for _, n := range b.borrower.nodes {
		if n.readPool.threads != 0 {
			slots = min(slots, pagesFor(n.readPool.threads))
		}
	}
	return slots
}

// nodesToSize returns those that are to be asked for the size of their read pools now.
func (b *borrower) nodesToSize() (due []uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, n := range b.nodes {
		if now := b.now(); n.readPool.askAt == 0 || now >= n.readPool.askAt && n.busy() {
			n.readPool.askAt, due = math.MaxInt64, append(due, n.id)
		}
	}
	return due
}

func (b *Broker) sizeNode(ctx context.Context, node uint64) {
	ctx, cancel := context.WithTimeout(ctx, threadsTimeout)
	defer cancel()
	threads, err := b.readThreads(ctx, node)
	slots := b.Cap()
	b.borrower.mu.Lock()
	defer b.borrower.mu.Unlock()
	n := b.borrower.nodes[node]
	if err != nil {
		n.readPool.askAt = b.now() + threadsRetryAfter
		return
	}
	if pages := pagesFor(threads); threads != n.readPool.threads && pages < slots {
		b.logger.Info("snapshots take only half of a storage node's read threads", "node", node, "pages", pages, "scan_cap", slots)
	}
	n.readPool = readPool{threads, b.now() + threadsHoldFor}
	n.touch()
}
