package view

// DDLs go on between the acceptance of rules and their first stream, and streams of the former rules may pass them.

// TracedTS returns how far the lineage is known to have followed the DDLs, or 0.
func (r *Rules) TracedTS() uint64 {
	r.lineage.mu.RLock()
	defer r.lineage.mu.RUnlock()
	return r.lineage.TracedTs
}

// Follow learns what a stream would on a trail, and reports whether the lineage has gained by it.
func (r *Rules) Follow(trail Trail) (learned bool) {
	tracer := NewTracer(r, trail[0]().TS)
	for step := range trail.Steps() {
		learned = tracer.Take(step) || learned
	}
	return learned
}

// InheritLineage adds to the lineage of new rules what the former ones have learned since those were accepted.
func InheritLineage(accepted, former []byte) ([]byte, error) {
	if len(accepted) == 0 || len(former) == 0 {
		return append(accepted, former...), nil
	}
	l, err := decodeLineage(former)
	if err != nil {
		return nil, err
	}
	l.TracedTs, l.RetracedTs, l.HighestId = 0, 0, 0 // The new rules have yet to see those DDLs.
	if former, err = l.encode(); err != nil {
		return nil, err
	}
	return MergeLineages(accepted, former)
}
