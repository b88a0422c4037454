package sorter

import "github.com/fairfeed/fairfeed/internal/model/change"

// rank is a transaction's place in commit order. Two can share a commit timestamp.
type rank struct{ commitTS, tie uint64 }

// rankOf lets a snapshot row's start timestamp of 0 wrap around, so that it comes last.
func rankOf(row *change.Change) rank { return rank{row.CommitTS, row.StartTS - 1} }

func (a rank) before(b rank) bool {
	return a.commitTS < b.commitTS || a.commitTS == b.commitTS && a.tie < b.tie
}

// place keeps the rows of one rank in the order of their arrival.
type place struct {
	rank    rank
	arrival int
}

func (a place) compare(b place) int {
	switch {
	case a.rank == b.rank:
		return a.arrival - b.arrival
	case a.rank.before(b.rank):
		return -1
	}
	return 1
}

// merge cuts the rows off sorted runs, lowest first, for as long as take wants them. It calls used with a run whose first chunk is empty, to remove that.
func merge(runs []*run, take func(encoded []byte, at rank) bool, used func(*run)) (err error) {
	next := make(heap, 0, len(runs))
	for i, r := range runs {
		if len(r.chunks) > 0 {
			next = append(next, place{r.chunks[0].first, i})
		}
	}
	for i := len(next)/2 - 1; i >= 0; i-- {
		next.sink(i)
	}
	for len(next) > 0 {
		r, at := runs[next[0].arrival], next[0].rank
		c := &r.chunks[0]
		if c.encoded, err = c.read(); err != nil {
			return err
		}
		encoded := c.take()
		if len(c.encoded) == 0 {
			used(r)
		}
		if len(r.chunks) > 0 {
			next[0].rank = r.chunks[0].first
		} else {
			next[0], next = next[len(next)-1], next[:len(next)-1]
		}
		next.sink(0)
		if (r.hasAllFrom(at.commitTS) || len(change.Filter(encoded, r.has)) > 0) && !take(encoded, at) {
			break
		}
	}
	return nil
}

// heap has the next row of each run. container/heap would make three calls through an interface for each level of each row.
type heap []place

func (h heap) sink(i int) {
	for child := 2*i + 1; child < len(h); i, child = child, 2*child+1 {
		if child+1 < len(h) && h[child+1].compare(h[child]) < 0 {
			child++
		}
		if h[i].compare(h[child]) < 0 {
			return
		}
		h[i], h[child] = h[child], h[i]
	}
}
