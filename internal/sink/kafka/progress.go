package kafka

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/tally"
)

const (
	// A checkpoint comes once a second, or less often if it would take over a twentieth of the time.
	checkpointInterval = time.Second
	checkpointShare    = checkpointInterval / 20
	// progressFormat must rise with any change of what a checkpoint holds, histories included. Another one is ignored.
	progressFormat = 1
)

// progress is how far a part has read its topics back. It outlives its writer, and through a checkpoint its process, since a
// topic may take longer to read than either lasts. It only sums up records that are committed, so an old one is as good as any.
type progress struct {
	Place string
	// Clears are those of Epoch.
	Epoch  uint64
	Clears []*bookmark
	// The searches are for the keys of OpenedIn, the subscription's epoch when the part started.
	OpenedIn uint64
	Keys     keySearch
	Rivals   survey

	// due is when to save it next, and saved says that a checkpoint exists.
	due   time.Time
	saved bool
	// shareDue and shared are the same for the register. isInherited says that an unfinished clear came from there.
	readingSince, shareDue time.Time
	shared, isInherited    bool
}

// clearing is what one clear asks for.
type clearing struct {
	Cleared  keys.Share
	BeforeTS uint64
	// OwnOnly spares every key whose last record lacks this subscription's id.
	OwnOnly bool
	// Purpose tells apart those that take only some rows of their keys.
	Purpose string
}

// bookmark is how far a clear has come.
type bookmark struct {
	For clearing
	// Surveys is by the topics' names and ids.
	Surveys map[string]*survey
	// Announced has the keys for which each partition is known to hold the clear's notice.
	Announced map[int32]keys.Set
	// Spared has the ranges in which another subscription's rows were found.
	Spared keys.Set
	// Met has the physical ids of which a purge has found records.
	Met map[int64]bool
}

func (c clearing) covers(other clearing) bool {
	whole := func(share keys.Share) keys.Set { return share.Ranges.Subtract(share.HashedRanges) }
	a, b := c.Cleared, other.Cleared
	return c.BeforeTS == other.BeforeTS && c.OwnOnly == other.OwnOnly && c.Purpose == other.Purpose && a.Part == b.Part && a.Parts == b.Parts &&
		len(whole(b).Subtract(whole(a))) == 0 && len(b.HashedRanges.Subtract(a.HashedRanges)) == 0
}

// findBookmark returns that of an earlier clear which had all these keys, or else one at the topics' start.
func (w *writer) findBookmark(wanted clearing) *bookmark {
	p := &w.progress
	if p.Epoch != w.notice.Epoch {
		for _, b := range p.Clears {
			b.close()
		}
		p.Epoch, p.Clears = w.notice.Epoch, nil
	}
	at := slices.IndexFunc(p.Clears, func(b *bookmark) bool { return b.For.covers(wanted) })
	if at < 0 {
		at = len(p.Clears)
		p.Clears = append(p.Clears, &bookmark{Surveys: map[string]*survey{}, Announced: map[int32]keys.Set{}, Met: map[int64]bool{}})
	}
	p.Clears[at].For = wanted
	return p.Clears[at]
}

func (b *bookmark) surveyOf(topic *description) *survey {
	name := topic.name + " " + topic.topicID.String()
	if b.Surveys[name] == nil {
		b.Surveys[name] = new(survey)
	}
	return b.Surveys[name]
}

func (b *bookmark) close() {
	for _, s := range b.Surveys {
		s.endPass()
	}
}

// forget takes the bookmark of a clear that will not be repeated.
func (w *writer) forget(done *bookmark) {
	w.progress.Clears = slices.DeleteFunc(w.progress.Clears, func(b *bookmark) bool { return b == done })
	if w.progress.readingSince = (time.Time{}); w.progress.saved || w.progress.shared {
		w.saveProgress()
	}
}

func (p *progress) surveys() []*survey {
	all := []*survey{&p.Keys.Survey, &p.Rivals}
	for _, b := range p.Clears {
		for _, s := range b.Surveys {
			all = append(all, s)
		}
	}
	return all
}

func (w *writer) checkpointName() string {
	return fmt.Sprintf("kafka%d-%d-%d-%d", progressFormat, w.env.StoreID, w.part.ID, w.part.Number)
}

// keepsCheckpoints leaves out topics with no ids, whose names may have passed to others.
func (w *writer) keepsCheckpoints() bool { return w.part.Disk != nil && w.hasID() }

// loadProgress keeps that of the part's last writer, if that had the same destination.
func (w *writer) loadProgress(epoch uint64) {
	if w.progress.Place == w.identity.Place {
		return
	}
	var note []byte
	var file *scratch.File
	if w.keepsCheckpoints() {
		note, file = w.part.Disk.LoadCheckpoint(w.checkpointName())
	}
	w.takeProgress(note, file, epoch)
}

// takeProgress replaces the part's with that of a note, or with none.
func (w *writer) takeProgress(note []byte, file *scratch.File, epoch uint64) {
	for _, s := range w.progress.surveys() {
		s.endPass()
	}
	w.progress = progress{saved: true}
	if gob.NewDecoder(bytes.NewReader(note)).Decode(&w.progress) != nil || w.progress.Place != w.identity.Place {
		w.progress = progress{Place: w.identity.Place}
	}
	if w.progress.OpenedIn != epoch {
		w.progress.OpenedIn, w.progress.Keys, w.progress.Rivals = epoch, keySearch{}, survey{}
	}
	for _, s := range w.progress.surveys() {
		if p := s.Pass; p == nil || p.Saved == nil || len(p.Saved.Runs) > 0 && file == nil {
			s.Pass = nil
		} else {
			p.tally, p.Saved, file = tally.Resume[history](w.life, *p.Saved, file, w.tallyBytes, w.part.Disk), nil, nil
		}
	}
	if file != nil {
		file.Remove()
	}
}

// saveWhenDue follows each fetch of a survey.
func (w *writer) saveWhenDue(reading *pass) {
	w.shareWhenDue(reading)
	switch now := time.Now(); {
	case w.progress.due.IsZero():
		w.progress.due = now.Add(w.checkpointInterval)
	case now.After(w.progress.due):
		w.savePass(reading)
		intervals := max(1, int(time.Since(now)/checkpointShare))
		w.progress.due = time.Now().Add(time.Duration(intervals) * w.checkpointInterval)
	}
}

// saveProgress follows a survey's end.
func (w *writer) saveProgress() {
	if w.savePass(new(pass)); w.progress.shared {
		w.share(new(pass))
	}
	w.progress.readingSince, w.progress.shared, w.progress.isInherited = time.Time{}, false, false
}

// savePass keeps only one pass, since the disk gives a checkpoint one file. A failure costs only time.
func (w *writer) savePass(reading *pass) {
	if !w.keepsCheckpoints() {
		return
	}
	var file *scratch.File
	if reading.tally != nil {
		state, spilled, intact := reading.tally.State()
		if !intact {
			return // The part has ended, and the last checkpoint is the best.
		}
		file = spilled
		defer reading.saveAs(state)()
	}
	w.progress.saved = w.part.Disk.SaveCheckpoint(w.checkpointName(), w.progress.note(), file) == nil
}

// note is empty if it cannot be encoded, and is then ignored.
func (p *progress) note() []byte {
	var note bytes.Buffer
	if gob.NewEncoder(&note).Encode(p) != nil {
		return nil
	}
	return note.Bytes()
}
