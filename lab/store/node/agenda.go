package node

// agenda is a min-heap by time. It is on the path of every background change,
// where container/heap's interface calls and boxing would show.
type agenda[T any] []appointment[T]

type appointment[T any] struct {
	at   uint64
	what T
}

func (a agenda[T]) dueBy(ts uint64) bool { return len(a) > 0 && a[0].at <= ts }

func (a *agenda[T]) add(at uint64, what T) {
	*a = append(*a, appointment[T]{at, what})
	for h, i := *a, len(*a)-1; i > 0 && h[i].at < h[(i-1)/2].at; i = (i - 1) / 2 {
		h[i], h[(i-1)/2] = h[(i-1)/2], h[i]
	}
}

func (a *agenda[T]) dropFirst() {
	h, last := *a, len(*a)-1
	h[0], h[last] = h[last], appointment[T]{}
	*a = h[:last]
	if last > 0 {
		a.postponeFirst(h[0].at)
	}
}

func (a agenda[T]) postponeFirst(at uint64) {
	moving, i := appointment[T]{at, a[0].what}, 0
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
