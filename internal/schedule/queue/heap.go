package queue

// taskHeap orders a lane's tasks by rank and due time. It is a pairing heap threaded
// through the tasks themselves: it allocates nothing, and takes O(log n)
// amortized time. Tasks that arrive in order, as a burst does, form a plain
// chain, on which every operation is O(1) and touches only the neighbours.
type taskHeap[T any] struct {
	root *Task[T]
	last *Task[T] // the latest arrival, while it is in the heap
}

// links is a task's place in its heap. No task is before its parent.
type links[T any] struct {
	child   *Task[T] // the first of its children
	sibling *Task[T]
	back    *Task[T] // the task whose child or sibling this is; nil for a root
}

func (h *taskHeap[T]) push(t *Task[T]) {
	if h.last != nil && h.last.before(t) {
		h.last.adopt(t)
	} else {
		h.root = meld(h.root, t)
	}
	h.last = t
}

func (h *taskHeap[T]) remove(t *Task[T]) {
	// The children become one tree, which takes t's place.
	heir := meldSiblings(t.child)
	if heir == nil {
		heir = t.sibling
	} else {
		heir.sibling = t.sibling
		if t.sibling != nil {
			t.sibling.back = heir
		}
	}
	if heir != nil {
		heir.back = t.back
	}
	switch {
	case t.back == nil:
		h.root = heir
	case t.back.child == t:
		t.back.child = heir
	default:
		t.back.sibling = heir
	}
	if h.last == t {
		h.last = nil
	}
	t.links = links[T]{}
}

// adopt makes the root of another tree t's first child.
func (t *Task[T]) adopt(child *Task[T]) {
	child.back, child.sibling = t, t.child
	if t.child != nil {
		t.child.back = child
	}
	t.child = child
}

// meld joins two trees, either of which may be nil.
func meld[T any](a, b *Task[T]) *Task[T] {
	if a == nil || b != nil && b.before(a) {
		a, b = b, a
	}
	if b != nil {
		a.adopt(b)
	}
	return a
}

// meldSiblings joins a list of trees: first in pairs, then from the last pair
// to the first. The two passes are what give the heap its bound.
func meldSiblings[T any](next *Task[T]) *Task[T] {
	var pairs, root *Task[T]
	for next != nil {
		pair := meld(popSibling(&next), popSibling(&next))
		pair.sibling, pairs = pairs, pair
	}
	for pairs != nil {
		root = meld(root, popSibling(&pairs))
	}
	return root
}

func popSibling[T any](list **Task[T]) *Task[T] {
	t := *list
	if t != nil {
		*list, t.sibling, t.back = t.sibling, nil, nil
	}
	return t
}
