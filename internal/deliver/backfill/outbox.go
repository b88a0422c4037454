package backfill

import (
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/capture/changelog"
)

const (
	// A job reads ahead of its consumer by one part in unsentParts of its share, up to maxUnsentBytes.
	unsentParts, maxUnsentBytes = 4, 16 << 20
	// stalledAfter is how long a receiver may keep a batch before its job stops reading ahead.
	stalledAfter = time.Second
	// starvedAfter is how long reads may get no memory at all before stalled jobs lose even their share.
	starvedAfter = 500 * time.Millisecond
)

// outbox holds a job's finished reads, and hands their pages to its receiver a batch at a time.
type outbox struct {
	pool    *Pool
	request *Request
	routes  *router
	status  *status
	// share gives the job's memory.
	share func() int64
	pages chan []Page
	done  chan struct{}

	reads []*read
	// batch is the pages for the receiver, which have been ready since readyAt. batched is the reads whose
	// last pages are in it. Once it is handed over, it belongs to the receiver until Done is called.
	batch   []Page
	batched []*read
	readyAt time.Time
	handed  bool
	// bytes is the memory of the reads' results, and batchBytes more.
	bytes, batchBytes int64
}

func (o *outbox) empty() bool { return len(o.reads) == 0 && len(o.batch) == 0 }

func (o *outbox) stalled() bool { return len(o.batch) > 0 && time.Since(o.readyAt) > stalledAfter }

func (o *outbox) maxBytes() int64 { return min(o.share()/unsentParts, maxUnsentBytes) }

func (o *outbox) hasRoom() bool { return o.bytes < o.maxBytes() && !o.stalled() }

func (o *outbox) delaysCatchUp() bool {
	return slices.ContainsFunc(o.reads, func(r *read) bool { return r.task.history.pause.lasts() })
}

func (o *outbox) add(r *read) {
	o.reads, o.bytes = append(o.reads, r), o.bytes+r.result.memory
}

// offer returns the channel on which to send the batch, or nil.
func (o *outbox) offer() chan<- []Page {
	if o.handed {
		return nil
	}
	if len(o.batch) == 0 {
		o.readyAt = time.Now()
	}
	o.fillBatch()
	if len(o.batch) == 0 {
		o.endBatch()
		return nil
	}
	return o.pages
}

// fillBatch gives each task back to the router only once its pages are in a batch, which keeps them in order.
func (o *outbox) fillBatch() {
	for maxBytes := min(changelog.BatchBytes, o.pool.amongAll(o.share())/unsentParts); len(o.reads) > 0; {
		r := o.reads[0]
		if r.taken < len(r.result.pages) && o.batchBytes >= maxBytes {
			return
		}
		page, ok := r.nextPage()
		switch {
		case !ok:
			o.batched = append(o.batched, o.remove(0))
			o.routes.advance(r.task)
		case !page.Empty():
			o.batch = append(o.batch, page)
			o.chargeBatch(int64(cap(page.Changes)))
		}
	}
}

func (o *outbox) endBatch() {
	o.chargeBatch(-o.batchBytes)
	o.status.forget(o.batched...)
	o.batch, o.batched, o.handed = nil, nil, false
}

func (o *outbox) chargeBatch(bytes int64) {
	if bytes != 0 {
		o.bytes, o.batchBytes = o.bytes+bytes, o.batchBytes+bytes
		o.pool.Gate.Settle(o.request.memory(bytes))
	}
}

// remove takes out the ith read, and releases its result.
func (o *outbox) remove(i int) *read {
	r := o.reads[i]
	o.reads, o.bytes = slices.Delete(o.reads, i, i+1), o.bytes-r.result.memory
	r.result.release()
	r.result = nil
	return r
}

// shrink takes memory back from a stalled receiver while it is short, or it would be held for as long as a consumer likes.
// The pages that were read ahead go first, and then the batch. All are read again later.
func (o *outbox) shrink() {
	short, lasted := o.pool.Gate.MemoryShortage()
	if !short || !o.stalled() {
		return
	}
	keepBytes := o.pool.amongAll(o.pool.share(o.request)) / 2
	if lasted > starvedAfter {
		keepBytes = 0
	}
	for o.bytes > keepBytes && len(o.reads) > 0 {
		r := o.remove(len(o.reads) - 1)
		o.status.forget(r)
		if r.job.scan != nil {
			r.job.scan.putBack(r)
		}
		o.routes.advance(r.task)
	}
	if o.bytes > keepBytes && o.request.Recall != nil {
		o.request.Recall()
	}
}

// close frees everything. The receiver may yet send its batch, so OldestTS still counts that.
func (o *outbox) close() {
	for len(o.reads) > 0 {
		o.status.forget(o.remove(len(o.reads) - 1))
	}
	o.chargeBatch(-o.batchBytes)
	o.batch = nil
}
