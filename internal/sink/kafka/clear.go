package kafka

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
)

var errRetention = destination.Permanentf("retention has dropped records from it, so a clear could not delete the keys that only those had, and readers would keep them. " +
	"Give the sink a new topic with cleanup.policy=compact, and build their copies from that. " +
	"Or add readers=events to the URI if no reader keeps a copy, or watermarks=true if they all take notices")

// isSilent reports whether a clear has no notice. Debezium's readers fail on notices, unless they asked for them.
func (k *kafka) isSilent() bool { return k.encoding.Debezium && !k.watermarks }

func (k *kafka) needsEveryKey() bool { return k.isSilent() && !k.eventsOnly }

// CheckClear finds beforehand what a sweep would.
func (k *kafka) CheckClear(ctx context.Context, env destination.Environment) error {
	if !k.needsEveryKey() || !k.takesKeys {
		return nil
	}
	client, err := k.newClient(env)
	if err != nil {
		return err
	}
	defer client.Close()
	starts, err := kadm.NewClient(client).ListStartOffsets(ctx, k.path)
	for _, start := range starts[k.path] {
		if start.Offset > 0 {
			return errRetention
		}
	}
	return err
}

// sweep carries out one clear. It reads the topic back, since only the topic knows the keys: the store has forgotten those
// that were deleted unseen. It deletes nothing in a partition before it has read to its end, where a key may have changed hands.
type sweep struct {
	*writer
	clearing
	*bookmark
	*survey
	reader *reader
	// followed is the keys that are the subscription's now, and unfollowed the ranges of the clear's others.
	followed, unfollowed keys.Set
	rivals               rivals
}

// Clear deletes the keys one by one, for compaction and for readers that know nothing of fairfeed.
// It also writes a notice, for a reader who holds keys that retention has dropped.
func (w *writer) Clear(cleared keys.Share, beforeTS uint64) error {
	return w.clear(clearing{Cleared: cleared, BeforeTS: beforeTS})
}

// ClearOwn writes a notice only if retention has dropped records, since the deletes otherwise say it all.
func (w *writer) ClearOwn(cleared keys.Share) error {
	return w.clear(clearing{Cleared: cleared, OwnOnly: true})
}

func (w *writer) clear(c clearing) error {
	followed := w.part.Scope().Followed
	c.Cleared = c.Cleared.Subtract(w.part.Scope().Others.Subtract(followed))
	if len(c.Cleared.Bounds()) == 0 {
		return nil
	}
	return w.withTimeout(func() error {
		reader, err := w.openReader(&w.description)
		if err != nil {
			return err
		}
		defer reader.close()
		s := &sweep{writer: w, clearing: c, bookmark: w.findBookmark(c), reader: reader, followed: followed}
		s.survey, s.unfollowed, s.rivals = s.surveyOf(&w.description), c.Cleared.Bounds().Subtract(followed), w.newRivals()
		if err := s.run(); err != nil {
			return err
		}
		w.saveProgress() // It is repeated until the rows that follow it are acknowledged.
		return nil
	})
}

func (s *sweep) run() error {
	expired := slices.Max(s.reader.starts) > 0
	if expired && s.needsEveryKey() {
		return errRetention
	}
	if remedy := s.part.Scope().UnseenRemedy; remedy != "" && s.needsEveryKey() && !s.OwnOnly {
		return destination.Permanentf("keys must be deleted, and the topic began with no snapshot, "+
			"so readers may have some that the sink has never seen; %s", remedy)
	}
	if err := s.finish(s.reader, s); err != nil || s.isSilent() || s.OwnOnly && !expired {
		return err
	}
	return s.announce()
}

func (s *sweep) note(record *kgo.Record) {
	h := readHeaders(record)
	ownID := bytes.Equal(h.source, s.records.source)
	if h.op == clearOp && ownID && h.version.Epoch == s.notice.Epoch {
		s.noteNotice(record.Value)
	}
	if !h.isChange() {
		return
	}
	var n nature
	key, readable := s.rowKey(record.Key, h.keyBytes)
	switch {
	case s.rivals.include(record.Key, h):
		n = isRival
	case !readable && !ownID:
		return
	case !readable:
		n = isOwned // The subscription wrote it in another shape, so no later change can reach it.
	case s.Cleared.Contains(key) && (ownID || s.inherits(key, h)):
		n = isOwned
	case s.Cleared.Contains(key):
		n = isForeign
	case h.keyBytes == nil || !s.clearsRecordKey(record.Key):
		return
	default:
		// It is not the clear's, and replaces any record without key_bytes that seemed to be.
	}
	if h.op != deleteOp {
		n |= isRow
	}
	if ownID && h.version.Epoch == s.notice.Epoch {
		n |= isOfEpoch
	}
	s.Pass.tally.Add(string(record.Key), history{last: n, highest: n, version: h.version, keyBytes: string(h.keyBytes)})
}

// inherits reports whether a record without the subscription's id is its own all the same. Those of the keys that it follows
// are. Of the keys that it has given up, those are that have no id, or are from before it was created, as its predecessor's.
func (s *sweep) inherits(key []byte, h headers) bool {
	return !s.OwnOnly && !s.isOfOtherStore(h) && (s.followed.Contains(string(key)) || h.source == nil || h.version.Epoch < s.part.ID)
}

// rowKey returns the store's key for a record, or false if the record is of another shape.
// Its schema may have any name, since a sink can inherit from several others.
func (w *writer) rowKey(recordKey, keyBytes []byte) ([]byte, bool) {
	key, readable := w.records.encoder.RecordKey(w.records.encoder.UnderOwnName(recordKey))
	if len(keyBytes) > 0 && w.encoding.Debezium {
		key = keyBytes
	}
	return key, readable
}

func (s *sweep) clearsRecordKey(recordKey []byte) bool {
	key, _ := s.rowKey(recordKey, nil)
	return s.Cleared.Contains(key)
}

// deleteVersion is just below the clear's, so that the rows which follow it win.
func (s *sweep) deleteVersion() destination.Version {
	return destination.Version{Epoch: s.notice.Epoch, CommitTS: max(s.BeforeTS, 1) - 1}
}

// dooms reports whether some reader holds a row of the key that the clear voids.
func (s *sweep) dooms(h history) bool {
	// The clear is being repeated, and the key has had its new row or its delete.
	renewed := h.last.has(isOfEpoch) && h.highest.has(isOfEpoch) && h.version.CommitTS >= s.BeforeTS
	outlivedDelete := h.highest.has(isRow|isOwned) && h.version.Below(s.deleteVersion())
	return h.last.has(isOwned) && !renewed && (h.last.has(isRow) || outlivedDelete)
}

// judge deletes each row in the partition that has it, which need not be the one that its key hashes to now.
// It leaves no transaction open, since the reading of this part and of others would wait for it.
func (s *sweep) judge(histories map[string]history) error {
	s.records.setTime(time.Now())
	for recordKey, h := range histories {
		if h.last.has(isRow | isRival) {
			return errRivals
		}
		key, readable := s.rowKey([]byte(recordKey), []byte(h.keyBytes))
		if readable && !s.Cleared.Contains(key) {
			continue // An earlier try had more keys to clear.
		}
		if h.last.has(isRow|isForeign) && !s.Spared.Contains(string(key)) {
			s.Spared = s.Spared.Union(s.unfollowed.Meeting(keys.Range{Start: string(key), End: keys.Next(string(key))}))
		}
		if !s.dooms(h) {
			continue
		}
		records := []*kgo.Record{s.records.tombstone(s.records.encoder.UnderOwnName([]byte(recordKey)), s.deleteVersion().CommitTS)}
		if readable {
			records = s.records.ofDelete(key, records[0], s.deleteVersion().CommitTS, s.batchBytes)
		}
		for _, record := range records {
			record.Key, record.Partition = []byte(recordKey), s.Pass.Partition
		}
		if err := s.announceEpoch(); err != nil {
			return err
		}
		if err := s.add(records...); err != nil {
			return err
		}
	}
	return s.commit()
}

// noteNotice takes a notice of the clear's own epoch. A reader who keeps no versions would apply a second to the rows that followed the first.
func (s *sweep) noteNotice(value []byte) {
	notice, ok := s.records.encoder.ReadMessage(value)
	if !ok || notice.Part != s.notice.Part {
		return
	}
	ranges := notice.Clear
	if s.OwnOnly {
		ranges = notice.ClearOwn
	}
	var announced []keys.Range
	for _, r := range ranges {
		if r.BeforeTS >= s.BeforeTS {
			announced = append(announced, keys.NewRange(r.Start, r.End))
		}
	}
	s.Announced[s.Pass.Partition] = s.Announced[s.Pass.Partition].Union(keys.NewSet(announced...))
}

// announce gives each partition the notices that it lacks. A clear would void other subscriptions' rows too, so it leaves out their ranges.
func (s *sweep) announce() error {
	cleared := s.Cleared
	if !s.OwnOnly {
		cleared = cleared.Subtract(s.Spared)
	}
	s.records.setTime(time.Now())
	for partition := range int32(len(s.reader.ends)) {
		for _, notice := range s.notice.Clearing(cleared.Subtract(s.Announced[partition]), s.BeforeTS) {
			if s.OwnOnly {
				notice.Clear, notice.ClearOwn = nil, notice.Clear
			}
			if err := s.addNotice(notice, partition); err != nil {
				return err
			}
		}
	}
	return s.commit()
}

// addNotice divides a notice as often as the topic's limit on size demands.
func (s *sweep) addNotice(notice encoding.Notice, partition int32) error {
	switch record, err := s.records.ofNotice(clearOp, notice, partition); {
	case err == nil && (notice.Items() == 1 || limitedBytes(record) <= s.batchBytes):
		return s.add(record)
	case notice.Items() == 1:
		return err
	}
	halves := notice.Halves()
	if err := s.addNotice(halves[0], partition); err != nil {
		return err
	}
	return s.addNotice(halves[1], partition)
}
