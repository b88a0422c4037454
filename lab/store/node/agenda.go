package node

import "github.com/fairfeed/fairfeed/lab/workload"

// agenda is a min-heap of rows, by their next steps. It is on the path of every background change,
// where container/heap's interface calls and boxing would show.
type agenda []appointment

type appointment struct {
	at  uint64
	row workload.Row
}

func (a agenda) dueBy(ts uint64) bool { return len(a) > 0 && a[0].at <= ts }

func (a *agenda) add(at uint64, row workload.Row) {
	*a = append(*a, appointment{at, row})
	for h, i := *a, len(*a)-1; i > 0 && h[i].at < h[(i-1)/2].at; i = (i - 1) / 2 {
		h[i], h[(i-1)/2] = h[(i-1)/2], h[i]
	}
}

func (a *agenda) dropFirst() {
	h, last := *a, len(*a)-1
	h[0], h[last] = h[last], appointment{}
	*a = h[:last]
	if last > 0 {
		a.postponeFirst(h[0].at)
	}
}

func (a agenda) postponeFirst(at uint64) {
	moving, i := appointment{at, a[0].row}, 0
	for child := 1; child < len(a); i, child = child, 2*child+1 {
		if child+1 < len(a) && a[child+1].at < a[child].at {
			child++
		}
		if a[child].at >= at {
			break
		}
		a[i] = a[child]
	}
	a[i] = moving
}
