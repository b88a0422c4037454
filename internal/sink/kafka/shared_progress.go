package kafka

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/sink/tally"
)

// A long purge also leaves its progress in the register, for a process that has no checkpoint on its disk. One record holds only so many
// keys. So a pass that has more is stored for its lowest hashes, and the others take further passes. That is slow, but it ends.

// sharedTallyBytes bounds those keys, as a tally counts them.
const sharedTallyBytes = 1 << 20

// sharedProgress has a checkpoint's note, if Form is progressFormat.
type sharedProgress struct {
	Format         int    `json:"format"`
	Form           int    `json:"form"`
	SubscriptionID uint64 `json:"subscription_id,string"`
	Note           []byte `json:"note"`
}

func progressPrefix(store string) string { return rowsKind + "/" + store + "/progress/" }

func (w *writer) progressKey() string {
	return fmt.Sprint(progressPrefix(string(w.records.store)), w.part.Number)
}

// loadSharedProgress takes the register's, unless the part has its own for this epoch.
func (w *tableWriter) loadSharedProgress() {
	var stored sharedProgress
	own := w.progress.Epoch == w.notice.Epoch && len(w.progress.Clears) > 0
	if own || json.Unmarshal(w.register.notes[w.progressKey()], &stored) != nil || stored.Form != progressFormat || stored.SubscriptionID != w.part.ID {
		return
	}
	w.takeProgress(stored.Note, nil, w.part.Scope().Epoch)
	w.progress.shared = true
	w.progress.isInherited = w.progress.Epoch == w.notice.Epoch && len(w.progress.Clears) > 0
}

// shareWhenDue follows each fetch. The intervals grow, since every reader of the register must pass these records until compaction.
func (w *writer) shareWhenDue(reading *pass) {
	p, now := &w.progress, time.Now()
	switch {
	case p.readingSince.IsZero():
		p.readingSince = now
	case now.Before(p.shareDue):
		return
	default:
		w.share(reading)
	}
	p.shareDue = time.Now().Add(max(2*w.checkpointInterval, now.Sub(p.readingSince)/4))
}

// share fails the writer if it cannot read the tally, or commit.
func (w *writer) share(reading *pass) {
	if !w.part.Tables || !w.hasID() || w.ctx.Err() != nil {
		return
	}
	if reading.tally != nil {
		lowest, isWhole, err := reading.tally.Lowest(min(sharedTallyBytes, w.batchBytes, w.tallyBytes))
		if errors.Is(err, scratch.ErrCorrupt) { // or the next process would meet the same
			w.savePass(new(pass))
		}
		if err != nil {
			w.fail(err)
			return
		}
		// After a single move, to begin again is quicker than a pass for some of the keys and then one for the others.
		if isWhole || w.progress.isInherited {
			defer reading.saveAs(lowest)()
		}
	}
	value, _ := json.Marshal(sharedProgress{registerFormat, progressFormat, w.part.ID, w.progress.note()}) // It has only numbers and bytes.
	record := w.records.newRecord([]byte(w.progressKey()), value, registerOp, 0)
	if record.Partition = 0; limitedBytes(record) > w.batchBytes {
		return
	}
	err := w.produce(record)
	if w.progress.shared = true; err == nil {
		err = w.commit()
	}
	if err != nil {
		w.fail(err)
	}
}

// saveAs has a note hold state in place of the pass's tally, until undo is called.
func (p *pass) saveAs(state tally.State) (undo func()) {
	p.Saved = &state
	return func() { p.Saved = nil }
}
