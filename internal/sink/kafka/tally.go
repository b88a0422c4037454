package kafka

import (
	"cmp"
	"context"
	"encoding/binary"
	"hash/maphash"
	"math"
	"sync"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
)

const (
	// tallyBytes bounds the histories in memory, and entryBytes is roughly what a map spends on one besides its keys.
	tallyBytes = 4 << 20
	entryBytes = 96
	// Histories on disk are in buckets, by the highest bits of their keys' hashes.
	bucketBits = 8
	buckets    = 1 << bucketBits
)

// version orders a key's records by the readers' rule.
type version struct{ epoch, commitTS uint64 }

func (v version) below(other version) bool {
	return cmp.Or(cmp.Compare(v.epoch, other.epoch), cmp.Compare(v.commitTS, other.commitTS)) < 0
}

// nature is what a clear needs to know of one record.
type nature uint8

const (
	// isRow is unset for a delete.
	isRow nature = 1 << iota
	// isOwned says that the record is the clear's to undo, and isForeign that it is another subscription's.
	isOwned
	isForeign
	// isOfEpoch says that the subscription wrote it in the clear's own epoch.
	isOfEpoch
)

func (n nature) has(all nature) bool { return n&all == all }

// history sums up one key's records in a partition. Some readers go by the last, and some by the one of the highest version.
type history struct {
	last, highest nature
	version       version
	// keyBytes is the last record's header of that name. Only tables' rows have its offset.
	keyBytes string
	offset   int64
}

func (h history) then(later history) history {
	if later.version.below(h.version) {
		later.highest, later.version = h.highest, h.version
	}
	return later
}

// hashes is a range of keys' hashes, with both its ends.
type hashes struct{ from, to uint64 }

var (
	allHashes = hashes{to: math.MaxUint64}
	hashSeed  = maphash.MakeSeed()
)

func hashOf(key string) uint64           { return maphash.String(hashSeed, key) }
func bucketOf(hash uint64) int           { return int(hash >> (64 - bucketBits)) }
func (h hashes) contain(key string) bool { return h.from <= hashOf(key) && hashOf(key) <= h.to }

// tally collects histories in bounded memory. What does not fit goes to disk. If that is
// full too, the tally gives up the upper half of its hashes, for which the records must be read again.
type tally struct {
	hashes
	maxBytes, bytes int
	histories       map[string]history
	// spill may be nil.
	spill *spill
}

func newTally(wanted hashes, maxBytes int, spill *spill) *tally {
	return &tally{hashes: wanted, maxBytes: maxBytes, histories: map[string]history{}, spill: spill}
}

// add takes what is known of a key's records that come after all that it was given before.
func (t *tally) add(key string, later history) {
	if !t.contain(key) {
		return
	}
	earlier, known := t.histories[key]
	if known {
		later = earlier.then(later)
		t.bytes -= sizeOf(key, earlier)
	}
	t.histories[key], t.bytes = later, t.bytes+sizeOf(key, later)
	if t.bytes > t.maxBytes && t.spill != nil && t.spill.write(t.histories) == nil {
		t.histories, t.bytes = map[string]history{}, 0
	}
	for t.bytes > t.maxBytes && len(t.histories) > 1 && t.from < t.to {
		t.to = t.from + (t.to-t.from)/2
		for key, h := range t.histories {
			if !t.contain(key) {
				delete(t.histories, key)
				t.bytes -= sizeOf(key, h)
			}
		}
	}
}

// mayHave is false only of a key that has not been added.
func (t *tally) mayHave(key []byte) bool {
	_, held := t.histories[string(key)]
	return held || t.spill != nil && len(t.spill.runs) > 0
}

func sizeOf(key string, h history) int { return len(key) + len(h.keyBytes) + entryBytes }

// each visits the whole history of every key of the tally's hashes, in groups that fit in memory.
func (t *tally) each(visit func(map[string]history) error) error {
	if t.spill == nil || len(t.spill.runs) == 0 {
		return visit(t.histories)
	}
	latest := inBuckets(t.histories)
	for from := t.from; ; {
		bucket := bucketOf(from)
		group := newTally(hashes{from, min(t.to, from|math.MaxUint64>>bucketBits)}, t.maxBytes, nil)
		if err := t.spill.read(bucket, group.add); err != nil {
			return err
		}
		for _, key := range latest[bucket] {
			group.add(key, t.histories[key])
		}
		if err := visit(group.histories); err != nil || group.to == t.to {
			return err
		}
		from = group.to + 1
	}
}

func inBuckets(histories map[string]history) (keys [buckets][]string) {
	for key := range histories {
		bucket := bucketOf(hashOf(key))
		keys[bucket] = append(keys[bucket], key)
	}
	return keys
}

// spill is a tally's file. Each run has a piece for each bucket.
type spill struct {
	disk *scratch.Disk
	runs [][]scratch.Extent
	// forget undoes the arrangement to remove the file when the part ends.
	forget func() bool

	mu   sync.Mutex
	file *scratch.File
	// lost says that the file is removed or damaged.
	lost bool
}

// newSpill returns one that lasts until it is closed, or ctx ends. It is nil if disk is.
func newSpill(ctx context.Context, disk *scratch.Disk) *spill {
	if disk == nil {
		return nil
	}
	s := &spill{disk: disk}
	s.forget = context.AfterFunc(ctx, s.remove)
	return s
}

func (s *spill) write(histories map[string]history) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lost {
		return context.Canceled
	}
	if s.file == nil {
		if s.file, err = s.disk.Create(); err != nil {
			return err
		}
	}
	var data []byte
	var ends []int
	for _, keys := range inBuckets(histories) {
		for _, key := range keys {
			data = appendHistory(data, key, histories[key])
		}
		ends = append(ends, len(data))
	}
	run, err := s.file.AppendPieces(data, ends)
	if err == nil {
		s.runs = append(s.runs, run)
	}
	return err
}

// read visits a bucket's histories in the order of their runs.
func (s *spill) read(bucket int, visit func(key string, h history)) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lost {
		return context.Canceled
	}
	var piece []byte
	for _, run := range s.runs {
		if piece, err = s.file.Read(piece[:0], run[bucket]); err != nil {
			s.lost = true
			return err
		}
		for rest := piece; len(rest) > 0; {
			key, h := cutHistory(&rest)
			visit(key, h)
		}
	}
	return nil
}

func (s *spill) isLost() bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lost
}

func (s *spill) close() {
	if s != nil {
		s.forget()
		s.remove()
	}
}

func (s *spill) remove() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file != nil {
		s.file.Remove()
	}
	s.file, s.lost = nil, true
}

func appendHistory(data []byte, key string, h history) []byte {
	for _, number := range []uint64{uint64(h.last), uint64(h.highest), h.version.epoch, h.version.commitTS, uint64(h.offset)} {
		data = binary.AppendUvarint(data, number)
	}
	for _, text := range []string{h.keyBytes, key} {
		data = append(binary.AppendUvarint(data, uint64(len(text))), text...)
	}
	return data
}

// cutHistory undoes appendHistory. The data has passed its checksum.
func cutHistory(data *[]byte) (key string, h history) {
	number := func() uint64 {
		value, size := binary.Uvarint(*data)
		*data = (*data)[size:]
		return value
	}
	text := func() string {
		size := number()
		value := string((*data)[:size])
		*data = (*data)[size:]
		return value
	}
	h = history{last: nature(number()), highest: nature(number()), version: version{number(), number()}, offset: int64(number()), keyBytes: text()}
	return text(), h
}
