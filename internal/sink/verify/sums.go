package verify

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

const (
	// With so many buckets, a billion rows leave under 4,000 in each.
	buckets = 1 << 18
	// suspectBytes bounds the rows that the second reading keeps, and rowBytes is about what each takes besides its key.
	suspectBytes = 12 << 20
	rowBytes     = 112
	// An outcome lists differences up to either limit. It may have two such lists, and must fit in a message.
	maxDifferences, maxDifferenceBytes = 10_000, 1 << 20
)

type side int

const (
	inStore side = iota
	inCopy
	sides
)

func (s side) String() string { return [sides]string{"store", "copy"}[s] }

type sum struct{ digests, bytes uint64 }

type tableSum struct {
	table   *fairfeedv1.Table
	digests uint64
}

// sums has each side's, by bucket and by the table's id.
type sums struct {
	buckets [sides][]sum
	tables  [sides]map[int64]tableSum
}

var seed = maphash.MakeSeed()

func newSums() (s sums) {
	for of := range sides {
		s.buckets[of], s.tables[of] = make([]sum, buckets), make(map[int64]tableSum)
	}
	return s
}

// name tells a row from the others of its table.
func name(e *destination.Entry) []byte {
	if e.Row != nil {
		return e.Row
	}
	return e.Key
}

func hashOfName(e *destination.Entry) uint64 {
	return maphash.Comparable(seed, [2]uint64{uint64(e.Table.GetId()), maphash.Bytes(seed, name(e))})
}

// term hashes the name and the digest together, or two rows could swap their values unnoticed.
func term(e *destination.Entry) (bucket, digest uint64) {
	hash := hashOfName(e)
	return hash % buckets, maphash.Comparable(seed, [2]uint64{hash, e.Digest})
}

func (s sums) add(of side, e *destination.Entry) {
	i, digest := term(e)
	bucket := &s.buckets[of][i]
	bucket.digests += digest
	bucket.bytes += uint64(rowBytes + len(e.Key) + len(name(e)))
	s.tables[of][e.Table.GetId()] = tableSum{e.Table, s.tables[of][e.Table.GetId()].digests + digest}
}

// suspects collects the rows of some buckets.
type suspects struct {
	// buckets has, for each side, what the first reading found and this one has not.
	buckets map[uint64]*[sides]uint64
	// more says that others differ too.
	more bool

	mu   sync.Mutex
	rows map[rowName]suspect
}

type rowName struct {
	table int64
	name  string
}

type suspect struct {
	table   *fairfeedv1.Table
	key     string
	digests [sides]uint64
	counts  [sides]uint16
	named   bool
}

// suspects chooses as many of the buckets that differ as fit in maxBytes, and at least one.
func (s sums) suspects(maxBytes uint64) *suspects {
	found := &suspects{buckets: map[uint64]*[sides]uint64{}, rows: map[rowName]suspect{}}
	var taken uint64
	for i := range uint64(buckets) {
		switch stored, copied := s.buckets[inStore][i], s.buckets[inCopy][i]; {
		case stored.digests == copied.digests:
		case taken < maxBytes:
			found.buckets[i], taken = &[sides]uint64{stored.digests, copied.digests}, taken+max(stored.bytes, copied.bytes)
		default:
			found.more = true
		}
	}
	return found
}

func (s *suspects) any() bool { return len(s.buckets) > 0 }

func (s *suspects) add(of side, e *destination.Entry) {
	i, digest := term(e)
	if s.buckets[i] == nil {
		return
	}
	s.buckets[i][of] -= digest
	s.mu.Lock()
	defer s.mu.Unlock()
	id := rowName{e.Table.GetId(), string(name(e))}
	r := s.rows[id]
	r.table, r.key, r.named = e.Table, cmp.Or(r.key, string(e.Key)), e.Row != nil
	r.digests[of], r.counts[of] = r.digests[of]+e.Digest, min(r.counts[of]+1, 2)
	s.rows[id] = r
}

// checkSteady fails unless the second reading has found what the first did. Otherwise its rows would not explain the sums.
func (s *suspects) checkSteady() error {
	for _, unread := range s.buckets {
		for of := range sides {
			if unread[of] != 0 {
				return fmt.Errorf("the copy differed from the store, and then the %s gave other rows as of the same watermark; verify it again", of)
			}
		}
	}
	return nil
}

type difference struct {
	*fairfeedv1.Difference
	table *fairfeedv1.Table
}

func (s *suspects) differences() (all []difference, more bool) {
	size := 0
	for id, r := range s.rows {
		if r.kind() == fairfeedv1.Difference_KIND_UNSPECIFIED {
			continue
		}
		if more = len(all) == maxDifferences || size > maxDifferenceBytes; more {
			break
		}
		d := r.difference(id.name)
		all, size = append(all, difference{d, r.table}), size+proto.Size(d)
	}
	slices.SortFunc(all, func(a, b difference) int {
		return cmp.Or(cmp.Compare(a.Database, b.Database), cmp.Compare(a.Table, b.Table), bytes.Compare(a.Key, b.Key), cmp.Compare(a.Row, b.Row))
	})
	return all, more || s.more
}

// kind is unspecified for a row that is equal.
func (r suspect) kind() fairfeedv1.Difference_Kind {
	switch {
	case r.counts[inCopy] == 0:
		return fairfeedv1.Difference_MISSING
	case r.counts[inStore] == 0:
		return fairfeedv1.Difference_EXTRA
	case r.counts[inStore] != r.counts[inCopy] || r.digests[inStore] != r.digests[inCopy]:
		return fairfeedv1.Difference_CHANGED
	}
	return fairfeedv1.Difference_KIND_UNSPECIFIED
}

func (r suspect) difference(name string) *fairfeedv1.Difference {
	d := &fairfeedv1.Difference{Kind: r.kind(), Database: r.table.GetDatabase(), Table: r.table.GetName(), Key: []byte(r.key)}
	switch _, handle, _ := row.SplitKey(d.Key); {
	case r.named:
		d.Row = strings.ToValidUTF8(name, "?")
	case r.table.GetHandle() == fairfeedv1.Table_INTEGER && len(handle) == 8 && row.IntHandle(handle) >= 0: // A negative one may be unsigned.
		d.Row = fmt.Sprint(r.table.Indexes[0].Parts[0].Column, "=", row.IntHandle(handle))
	}
	return d
}
