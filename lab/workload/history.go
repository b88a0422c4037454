package workload

// Version is one state of a key.
type Version struct {
	// N counts the key's changes: version N-1 is the one before. Version 0 is
	// the state before any write, which for a transaction's key is a delete.
	N        int64
	StartTS  uint64
	CommitTS uint64
	Delete   bool
	prose    bool // see scenario.Store.RealisticValues
	// Size is the length of the value.
	Size int
	seed uint64
	form *form // nil unless the value is TiDB's
}

// History gives the versions of one computed key, each in constant time. Get a
// new one after SetZero.
//
// A background row's n-th change falls in its n-th period, at a hashed
// offset. The period is the inverse of the row's share of its stream's work.
type History struct {
	// Row is the key's row or, for a transaction's key, the row that it follows.
	Row    Row
	w      *Workload
	seed   uint64
	sizes  *sizes
	absent bool

	// definition is nil unless the key is one of TiDB's definitions.
	definition []definitionVersion
	// created is whether the key is a table's row that has no value until some DDL.
	created bool
	// altered is nil unless a DDL changes the row's table.
	altered *Physical

	stream *stream // nil unless a stream writes the row
	clock  clock
	share  float64
	shift  float64 // version n commits when n+shift+jitter periods have passed
	skip   int64   // 1 if the row's first period ended before the origin

	puts  *Run // nil unless this is a transaction's key
	index int64
}

// BaseTS returns the commit timestamp of the initial rows, a day before the origin.
func (w *Workload) BaseTS() uint64 { return w.origin - 24*3600*Second }

// History returns the history of a background row.
func (w *Workload) History(row Row) (h History) {
	w.load(&h, row)
	return h
}

func (w *Workload) load(h *History, row Row) {
	z := w.zoneOf(row)
	w.enter(h, z)
	h.moveTo(z, row, z.share(row))
}

// enter sets what all the rows of a zone share.
func (w *Workload) enter(h *History, z *zone) {
	*h = History{}
	h.w, h.sizes, h.created, h.altered = w, &z.segment.sizes, w.firstCreatedRow <= z.Lo, z.altered
	if z.stream != nil {
		h.clock = w.plan.Load().clocks[z.clock]
	}
}

// moveTo makes h that of a row, which has that share, in the zone that h has entered.
func (h *History) moveTo(z *zone, row Row, share float64) {
	w := h.w
	h.Row, h.seed, h.absent, h.stream, h.definition, h.skip = row, Hash(w.seed, uint64(row)), z.segment.empty, nil, nil, 0
	if z.stream == nil {
		if w.defining.Contains(row) {
			h.define()
		}
		return
	}
	if h.share = share; share == 0 {
		return
	}
	h.stream, h.shift = z.stream, shiftOf(h.seed)
	h.skip = oneIf(h.periods(1) <= 0)
}

// oneIf compiles to no branch, which matters where the outcome is a coin's toss.
func oneIf(holds bool) (n int64) {
	if holds {
		n = 1
	}
	return n
}

// Background reports whether the key is a background row and not a transaction's.
func (h *History) Background() bool { return h.puts == nil }

// AppendKey appends the key to dst.
func (h *History) AppendKey(dst []byte) []byte {
	dst = h.w.AppendKey(dst, h.Row)
	if h.puts != nil {
		dst = h.puts.appendSuffix(dst, h.index)
	}
	return dst
}

// draw returns the random bits of version n. The low half is its jitter.
func (h *History) draw(n int64) uint64 { return Hash(h.seed, uint64(n+h.skip)) }

// periods returns how many of the row's have passed when version n commits.
func (h *History) periods(n int64) float64 { return periodsTo(h.seed, h.shift, n+h.skip) }

func shiftOf(seed uint64) float64 { return -1 - unit(seed) }

// periodsTo keeps the jitter off both ends of the period, so that commits are
// distinct and At is safe from rounding.
func periodsTo(seed uint64, shift float64, period int64) float64 {
	return float64(period) + shift + 0.1 + float64(0.8*unit(Hash(seed, uint64(period))))
}

// CommitTS returns when version n commits, or Never.
func (h *History) CommitTS(n int64) uint64 {
	switch {
	case n == 0:
		return h.w.BaseTS()
	case h.stream != nil:
		return h.clock.when(h.periods(n) / h.share)
	case h.definition != nil:
		return h.w.SchemaTS(h.definitionVersion(n).schema)
	}
	if run, _ := h.writer(n); run != nil && run.Commits() {
		return run.EndTS
	}
	return Never
}

// At returns the number of the last version committed at or before ts, or 0.
func (h *History) At(ts uint64) (n int64) {
	if h.definition != nil {
		return h.definitionAt(ts)
	}
	if h.stream == nil {
		for h.puts != nil && h.CommitTS(n+1) <= min(ts, Never-1) {
			n++
		}
		return n
	}
	if n = h.period(ts); n <= 0 {
		return 0
	}
	return n - oneIf(h.CommitTS(n) > min(ts, Never-1))
}

// period returns the number of the version whose period holds ts. It may commit before or after that.
func (h *History) period(ts uint64) int64 {
	return int64(float64(h.clock.work(ts)*h.share)-h.shift) - h.skip
}

// Deleted reports whether the key has no value in version n.
func (h *History) Deleted(n int64) bool {
	switch {
	case h.puts != nil:
		return n != 1
	case h.definition != nil:
		return h.definitionVersion(n).deleted
	case h.created && n <= 1:
		return n == 0
	case h.stream == nil || n == 0:
		return h.absent
	}
	// Only every other version may be a delete, so the next one re-inserts the key.
	return unit(h.draw(n)>>32) < 2*h.stream.DeleteShare && (uint64(n)+h.seed>>63)&1 == 0
}

// Value returns version n without its timestamps, which is cheaper.
func (h *History) Value(n int64) Version {
	v := Version{N: n, Delete: h.Deleted(n)}
	if !v.Delete {
		v.seed = Hash(^h.seed, uint64(n))
		v.Size, v.prose = h.sizes.pick(v.seed), h.w.prose
		if h.Row >= h.w.defining.Hi {
			h.asRow(&v)
		} else if h.definition != nil {
			v.form = &form{literal: h.w.describe(h.Row, h.definition[n].schema)}
			v.Size = len(v.form.literal)
		}
	}
	return v
}

// Version returns version n. Its CommitTS is Never if there is no such version.
func (h *History) Version(n int64) Version {
	v := h.Value(n)
	v.CommitTS = h.CommitTS(n)
	v.StartTS = h.StartTS(v)
	return v
}

// StartTS returns when the transaction began that commits v, which has its CommitTS.
func (h *History) StartTS(v Version) uint64 {
	if v.N > 0 && h.stream != nil {
		return v.CommitTS - h.held(h.CommitTS(v.N-1), v.CommitTS)
	}
	if run, _ := h.writer(v.N); run != nil {
		return run.StartTS
	}
	if h.definition != nil {
		if s := h.definitionVersion(v.N).schema; v.N > 0 && s != nil {
			return v.CommitTS - s.open
		}
		return v.CommitTS - ddlOpen
	}
	return v.CommitTS - 1
}

// Change returns the change committed at exactly commitTS, if there is one. It has no StartTS.
func (h *History) Change(commitTS uint64) (Version, bool) {
	var n int64
	if h.stream != nil && commitTS > h.w.origin {
		n = max(h.period(commitTS), 0)
	} else {
		n = h.At(commitTS)
	}
	v := h.Value(n)
	v.CommitTS = h.CommitTS(v.N)
	return v, v.CommitTS == commitTS && (v.N > 0 || !v.Delete)
}

// held returns how long before its commit a background transaction starts.
func (h *History) held(previous, commit uint64) uint64 {
	return max(min(h.stream.open, (commit-previous)/2), 1)
}
