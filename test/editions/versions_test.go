package editions

import (
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

func clearVersion(plan *pullerv1.Plan, cleared *fairfeedv1.PartKeys) version {
	return version{plan.Reader.Epoch, cleared.BeforeTs}
}

// checkDestination compares the copy that goes by versions, once every part has reached watermark.
func (w *world) checkDestination(watermark uint64) {
	w.compare("the destination", w.destination.read(w.random), &w.promised.shared, watermark, everyKey)
}

// checkEpoch follows each operation that went through.
func (w *world) checkEpoch() {
	epoch := w.subscription().Epoch
	if epoch < w.epoch {
		w.fail("the epoch fell from %d to %d", w.epoch, epoch)
	}
	w.epoch = epoch
}
