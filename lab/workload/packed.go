package workload

// PackedStep is a step of a background row with all that a feed sends of it, in one cache line and with no pointer.
type PackedStep struct {
	At, StartTS, CommitTS uint64
	Row                   Row
	// These are of the version that the step writes, and then of the one before.
	seeds [2]uint64
	sizes [2]int32
	forms [2]uint8
	Kind  StepKind
	// Owner is for the caller.
	Owner uint32
}

// The values of PackedStep.forms. From packedRow on they count the forms of Layout.shapes.
const (
	packedBytes = iota
	packedDelete
	packedDefinition
	packedRow
)

func (p *PackedStep) pack(i int, v *Version) {
	p.seeds[i], p.sizes[i] = v.seed, int32(v.Size)
	switch {
	case v.Delete:
		p.forms[i] = packedDelete
	case v.form == nil:
		p.forms[i] = packedBytes
	case v.form.literal != nil:
		p.forms[i] = packedDefinition
	default:
		p.forms[i] = packedRow + uint8(2*int64(v.form.added)+oneIf(v.form.noWeight))
	}
}

// Unpack sets v to the value that a step writes, and old to the one before. Neither gets its number or timestamps.
func (w *Workload) Unpack(p *PackedStep, v, old *Version) {
	if w.defining.Contains(p.Row) {
		h := w.History(p.Row)
		n := h.At(p.CommitTS)
		*v, *old = h.Value(n), h.Value(n-1)
		return
	}
	w.unpack(p, 0, v)
	w.unpack(p, 1, old)
}

func (w *Workload) unpack(p *PackedStep, i int, v *Version) {
	form := p.forms[i]
	v.seed, v.Size, v.Delete, v.prose, v.form = p.seeds[i], int(p.sizes[i]), form == packedDelete, w.prose, nil
	if form >= packedRow {
		v.form = &w.shapes[(form-packedRow)/2].forms[(form-packedRow)%2]
	}
}

// AppendSteps appends the steps of a background row in (after, until]. They are those that Next gives,
// at a fraction of the cost, since neighbouring steps share their versions.
func (h *History) AppendSteps(dst []PackedStep, after, until uint64) []PackedStep {
	p := PackedStep{Row: h.Row}
	add := func(at uint64, kind StepKind) {
		if after < at && at <= until {
			p.At, p.Kind = at, kind
			dst = append(dst, p)
		}
	}
	if h.stream == nil {
		for step := h.Next(after); step.At <= until && step.At != Never; step = h.Next(step.At) {
			p.StartTS, p.CommitTS, p.forms[0] = step.Version.StartTS, step.Version.CommitTS, packedDefinition
			add(step.At, step.Kind)
		}
		return dst
	}
	n := h.At(after) + 1
	previous, commit := h.CommitTS(n-1), h.CommitTS(n)
	if n > 1 && after < previous+maxApplyDelay {
		n, previous, commit = n-1, h.CommitTS(n-2), previous
	}
	for first := n; commit != Never; n++ {
		t := h.transaction(n, previous, commit)
		if min(t.doomedTS, t.startTS) > until {
			break
		}
		if p.seeds[1], p.sizes[1], p.forms[1] = p.seeds[0], p.sizes[0], p.forms[0]; n == first {
			old := h.Value(n - 1)
			p.pack(1, &old)
		}
		v := h.Value(n)
		if p.pack(0, &v); t.doomedTS != Never {
			p.StartTS, p.CommitTS, p.seeds[0] = t.doomedTS, Never, ^v.seed
			add(t.doomedTS, Prewrite)
			add(t.rollbackAt, Rollback)
		}
		next := h.CommitTS(n + 1)
		if p.StartTS, p.CommitTS, p.seeds[0] = t.startTS, commit, v.seed; t.onePhase {
			add(commit, OnePhase)
		} else {
			add(t.startTS, Prewrite)
			add(h.applied(n, commit, next), Commit)
		}
		previous, commit = commit, next
	}
	return dst
}
