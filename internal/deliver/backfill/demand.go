package backfill

import (
	"sync/atomic"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

const (
	// A slot was free if a page waited for it less than one part in freeSlotParts of its own time.
	freeSlotParts = 4
	// minSharedPageBytes is as small as a page is made for the sake of more reads. Its fixed cost in CPU then equals that of its bytes.
	minSharedPageBytes = maxPageBytes / 8
)

// demand is what a job has found out about the slots that it could use. Only the job's goroutine writes it.
type demand struct {
	// extraPages is how many more than pagesPerShare its memory is divided into.
	extraPages int
	// slotsFull says that its last page had to wait for a slot.
	slotsFull bool
	// lacksMemory says that only its share keeps it from starting more reads, and unsent that its receiver does.
	lacksMemory, unsent atomic.Bool
}

// pageBytes returns the most for one page.
func (d *demand) pageBytes(share int64) int {
	usual := max(share/pagesPerShare, minPageBytes)
	return int(min(usual, max(share/int64(pagesPerShare+d.extraPages), minSharedPageBytes)))
}

// learn follows a read. A slot reads at a fixed speed, so where memory does not reach to all
// of them, smaller pages bring more. Where they are all in use, larger ones waste less of them.
func (d *demand) learn(r *read, slots int) {
	if r.slotTime == 0 {
		return
	}
	if r.job.routes.readsWidely() {
		r.job.pool.lastPage.Store(new(time.Now()))
	}
	switch d.slotsFull = r.slotWait*freeSlotParts >= r.slotTime; {
	case d.slotsFull:
		d.extraPages = max(d.extraPages-1, 0)
	case d.lacksMemory.Load():
		d.extraPages = min(d.extraPages+1, readsPerSlot*slots)
	}
}

// noteBounds follows a dispatch.
func (j *Job) noteBounds(share int64) {
	room := j.outbox.hasRoom()
	j.demand.unsent.Store(!room)
	j.demand.lacksMemory.Store(room && j.reservedBytes+j.outbox.bytes >= share)
}

// Limit returns what bounds the job's speed. It may be called at any time.
func (j *Job) Limit() fairfeedv1.ScanStatus_Limit {
	what, heldBack := j.WaitingFor()
	_, ofMemory := j.pool.Gate.Shortage(true)
	reads := &j.status.reads
	switch {
	case heldBack && ofMemory:
		return fairfeedv1.ScanStatus_PULLER_MEMORY
	case heldBack:
		return fairfeedv1.ScanStatus_PULLER_CAPACITY
	case what != forStore && what != forSlots:
		return fairfeedv1.ScanStatus_LIMIT_UNSPECIFIED
	case j.demand.unsent.Load():
		return fairfeedv1.ScanStatus_CONSUMER
	case (reads[atGate].Load()+reads[atNode].Load())*freeSlotParts >= reads[reading].Load():
		return fairfeedv1.ScanStatus_SCAN_CAP
	case j.demand.lacksMemory.Load():
		return fairfeedv1.ScanStatus_PULLER_MEMORY
	}
	return fairfeedv1.ScanStatus_FEW_SHARDS
}
