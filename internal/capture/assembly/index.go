package assembly

const minBuckets = 64

type lockID struct{ keyHash, startTS uint64 }

// lockIndex is a hash table chained through the locks. Every row adds or removes one, and with
// a Go map that was a quarter of a busy puller's time. The zero value is empty.
type lockIndex struct {
	// buckets has a length that is a power of two, and at least twice count.
	buckets []*lock
	count   int
}

// bucket relies on keyHash's random seed. The multiplier spreads one key's transactions.
func (x *lockIndex) bucket(id lockID) **lock {
	return &x.buckets[(id.keyHash+id.startTS*0x9E3779B97F4A7C15>>32)&uint64(len(x.buckets)-1)]
}

func (x *lockIndex) find(id lockID) *lock {
	if x.count == 0 {
		return nil
	}
	l := *x.bucket(id)
	for l != nil && l.id != id {
		l = l.sameBucket
	}
	return l
}

func (x *lockIndex) add(l *lock) {
	x.count++
	if 2*x.count > len(x.buckets) {
		x.resize(max(2*len(x.buckets), minBuckets))
	}
	x.chain(l)
}

func (x *lockIndex) chain(l *lock) {
	first := x.bucket(l.id)
	l.sameBucket, *first = *first, l
}

func (x *lockIndex) remove(l *lock) {
	link := x.bucket(l.id)
	for *link != l {
		link = &(*link).sameBucket
	}
	*link, l.sameBucket = l.sameBucket, nil
	x.count--
	if len(x.buckets) > 32*max(x.count, maxReusedLocks) { // a large transaction is over
		x.resize(len(x.buckets) / 8)
	}
}

func (x *lockIndex) resize(buckets int) {
	old := x.buckets
	x.buckets = make([]*lock, buckets)
	for _, l := range old {
		for l != nil {
			next := l.sameBucket
			x.chain(l)
			l = next
		}
	}
}
