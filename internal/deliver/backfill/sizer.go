package backfill

// MaxRowBytes is the largest row that a snapshot can carry, eight times the store's default limit.
const MaxRowBytes = 64 << 20

const (
	minPageBytes    = 256 << 10
	targetPageBytes = 6 << 20
	maxPageBytes    = 16 << 20
	// minSizedPageBytes applies once pages have been measured. It lets one puller fill the slots of hundreds of nodes.
	minSizedPageBytes = 64 << 10
	// firstPageRows is the limit until a row size is known.
	firstPageRows = 512
	// growth is how fast a page that did not fit gets more memory, and then fewer rows.
	growth = 8
)

// sizer guesses how large a job's pages will be. The store limits a page only
// by rows, so each page gets a byte limit that its memory is set aside for, and
// one that exceeds it is dropped unread and asked for again.
type sizer struct {
	rowBytes float64
	// pageBytes is the largest recent page.
	pageBytes float64
}

func (s *sizer) observe(rows, bytes int) {
	s.rowBytes = max(float64(bytes)/float64(rows), s.rowBytes*0.9)
	s.pageBytes = max(float64(bytes), s.pageBytes*0.95)
}

// limits returns the limits of t's next page.
func (s *sizer) limits(t *task) (rows, bytes int) {
	rows, bytes = firstPageRows, minPageBytes
	if s.rowBytes > 0 {
		rows, bytes = max(int(targetPageBytes/s.rowBytes), 1), minSizedPageBytes
	}
	if t.maxRows > 0 {
		rows = min(rows, t.maxRows)
	}
	return rows, max(min(int(s.pageBytes*1.25), maxPageBytes), bytes, t.minBytes)
}

// makeRoom follows a page that exceeded bytes. It reports false if nothing more can be done.
func (t *task) makeRoom(rows, bytes int) bool {
	switch {
	case bytes < maxPageBytes:
		t.minBytes = min(bytes*growth, maxPageBytes)
	case rows > 1:
		t.minBytes, t.maxRows = bytes, max(rows/growth, 1)
	case bytes <= MaxRowBytes:
		t.minBytes, t.maxRows = MaxRowBytes+minPageBytes, 1
	default:
		return false
	}
	return true
}
