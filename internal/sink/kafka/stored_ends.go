package kafka

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/fnv"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
)

// Acknowledgements store the ends of a topic of keys. Tables may have too many partitions for that. So their acknowledgements have
// the latest ends, and the register has pages with the others. The register's own end is among the latest, and so proves the pages.

const (
	// ackedEnds is how many ends of tables the parts' acknowledgements hold between them. Each part's has room for leastAckedEnds.
	ackedEnds, leastAckedEnds = 512, 8
	// mostAckedEnds bounds the parts times the partitions of a topic of keys, since one record in etcd may have to hold them all.
	mostAckedEnds = 50_000
	// A page has up to pageEnds. The pages are written afresh once they outnumber those that are needed pagesSlack times.
	pageEnds, pagesSlack = 512, 16
	// unknownEpoch is no leader's, so an end that has it is verified.
	unknownEpoch = -2
)

// ends has what each partition is known to hold, by endKey.
type ends struct {
	// byKey has one end for a partition, or one from each part until all have been verified.
	byKey map[uint64][]end
	// recent ranks the partitions that the next acknowledgement has. One of rank 0 has had only watermarks since its end was stored.
	recent map[uint64]int
	ranks  int
	// latest is the last partition to have been given rows.
	latest uint64
	// since is the subscription's epoch when the sink began to keep ends. A seek with a snapshot begins again, and so voids the pages.
	since uint64
}

// end is where a batch ended. No leader after that of leaderEpoch has been seen to hold the batch.
type end struct {
	offset      int64
	batch       batchID
	leaderEpoch int32
	// unmarkedSince is when no marker was first found behind it, or zero. It is not stored.
	unmarkedSince time.Time
}

// endKey is stored. A topic that is made again has other keys.
func (d *description) endKey(partition int32) uint64 {
	hash := fnv.New64a()
	_, _ = fmt.Fprint(hash, d.topicID, "/", d.name)
	return hash.Sum64() + uint64(partition)
}

func newEnds() ends { return ends{byKey: map[uint64][]end{}, recent: map[uint64]int{}} }

func (e *ends) highest(key uint64) (highest end) {
	for _, other := range e.byKey[key] {
		if other.offset > highest.offset {
			highest = other
		}
	}
	return highest
}

// put replaces a partition's ends.
func (e *ends) put(key uint64, to end) {
	e.byKey[key] = append(e.byKey[key][:0], to)
	e.touch(key)
}

func (e *ends) touch(key uint64) {
	e.ranks++
	e.recent[key] = e.ranks
}

// add keeps a partition's other ends, since one part's later batch does not prove another's.
func (e *ends) add(key uint64, more end) {
	if !slices.ContainsFunc(e.byKey[key], func(other end) bool { return other.offset == more.offset && other.batch == more.batch }) {
		e.byKey[key] = append(e.byKey[key], more)
	}
}

// doubtLatest has one end verified under any leader. A restore of all of Kafka can bring a leader's epoch back, and takes the latest batch first.
func (e *ends) doubtLatest() {
	for i := range e.byKey[e.latest] {
		e.byKey[e.latest][i].leaderEpoch = unknownEpoch
	}
}

// encode returns since, a count, and so many ends in the order of their keys. The results of several calls may be joined.
func (e *ends) encode(keys []uint64) []byte {
	var list []byte
	count, last := uint64(0), uint64(0)
	for _, key := range slices.Sorted(slices.Values(keys)) {
		for _, at := range e.byKey[key] {
			if key == e.latest {
				at.leaderEpoch = unknownEpoch
			}
			list = kbin.AppendVarlong(kbin.AppendVarlong(list, int64(key-last)), at.offset)
			list = kbin.AppendVarint(kbin.AppendUint32(list, uint32(at.batch)), at.leaderEpoch)
			count, last = count+1, key
		}
	}
	return append(kbin.AppendUvarint(binary.BigEndian.AppendUint64(nil, e.since), uint32(count)), list...)
}

func decodeEnds(stored []byte, visit func(since, key uint64, at end)) {
	for r := (kbin.Reader{Src: stored}); len(r.Src) > 0; {
		since, count, key := uint64(r.Int64()), r.Uvarint(), uint64(0)
		for ; count > 0 && r.Ok(); count-- {
			key += uint64(r.Varlong())
			if at := (end{offset: r.Varlong(), batch: batchID(r.Uint32()), leaderEpoch: r.Varint()}); r.Ok() {
				visit(since, key, at)
			}
		}
	}
}

// loadEnds takes what all the parts have acknowledged.
func (w *writer) loadEnds() {
	e := &w.ends
	decodeEnds(w.part.AckedEnds, func(since, key uint64, at end) {
		e.since = min(e.since, since)
		e.add(key, at)
		e.touch(key)
	})
	e.doubtLatest()
}

// Ends implements destination.Log.
func (w *writer) Ends() []byte { return w.ends.encode(slices.Collect(maps.Keys(w.ends.recent))) }

// page is some ends of one part. Its key is among those that earlier releases pass over.
type page struct {
	Format int    `json:"format"`
	Ends   []byte `json:"ends"`
}

func (r *register) pagesPrefix() string { return rowsKind + "/" + r.store + "/ends/" }

// loadPages takes this part's from the register, and those of the ended parts that it stands for.
func (w *tableWriter) loadPages() {
	byPart := map[int]map[uint64]end{}
	w.pages = nil
	for key, value := range w.register.notes {
		number, _, _ := strings.Cut(strings.TrimPrefix(key, w.register.pagesPrefix()), "/")
		part, err := strconv.Atoi(number)
		var p page
		if err != nil || part%w.part.Count != w.part.Number || json.Unmarshal(value, &p) != nil {
			continue
		}
		if w.pages = append(w.pages, key); byPart[part] == nil {
			byPart[part] = map[uint64]end{}
		}
		decodeEnds(p.Ends, func(since, key uint64, at end) {
			// Of two with one offset, the later leader's was verified last.
			known := byPart[part][key]
			if since >= w.ends.since && cmp.Or(cmp.Compare(at.offset, known.offset), cmp.Compare(at.leaderEpoch, known.leaderEpoch)) > 0 {
				byPart[part][key] = at
			}
		})
	}
	for _, all := range byPart {
		for key, at := range all {
			w.ends.add(key, at)
		}
	}
}

// pageOut makes room in the acknowledgement that follows.
func (w *tableWriter) pageOut() error {
	e, room := &w.ends, max(w.ackedEnds/w.part.Count, leastAckedEnds)
	if len(e.recent) <= room {
		return nil
	}
	leaving := slices.SortedFunc(maps.Keys(e.recent), func(a, b uint64) int { return cmp.Compare(e.recent[a], e.recent[b]) })
	unstored := slices.DeleteFunc(slices.Clone(leaving), func(key uint64) bool { return e.recent[key] == 0 })
	if len(unstored) <= room {
		leaving = leaving[:len(leaving)-room]
	} else if err := w.addPages(unstored[:len(unstored)-room/2]); err != nil {
		return err
	} else {
		leaving = slices.DeleteFunc(leaving[:len(leaving)-room/2], func(key uint64) bool { return key == w.endKey(0) })
	}
	for _, key := range leaving {
		delete(e.recent, key)
	}
	return nil
}

// addPages writes one transaction, since its pages may replace others.
func (w *tableWriter) addPages(keys []uint64) error {
	values := map[string][]byte{}
	if len(w.pages) > pagesSlack*(len(w.ends.byKey)/pageEnds+1) {
		for _, name := range w.pages {
			values[name] = nil
		}
		keys, w.pages = slices.Sorted(maps.Keys(w.ends.byKey)), nil
	}
	number := len(w.pages)
	for some := range slices.Chunk(keys, pageEnds) {
		name := ""
		for ; name == "" || slices.Contains(w.pages, name); number++ {
			name = fmt.Sprint(w.register.pagesPrefix(), w.part.Number, "/", number)
		}
		w.pages = append(w.pages, name)
		values[name], _ = json.Marshal(page{registerFormat, w.ends.encode(some)}) // It has only a number and bytes.
	}
	for name, value := range values {
		record := w.records.newRecord([]byte(name), value, registerOp, 0)
		record.Partition = 0
		if err := w.produce(record); err != nil {
			return err
		}
	}
	return w.commit()
}
