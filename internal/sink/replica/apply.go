package replica

import (
	"cmp"
	"fmt"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

// work is what a unit does to one table: first its deletes, and then its puts.
type work struct {
	*encoder
	sending
	// deletes has the keys of rows, as tuples, and spends those of samples.
	deletes [][]string
	spends  map[string][]string
	unclear []unclearRow
	puts    []put
	// overwrites says that some of the puts' rows are there, and rewritten which samples are among them.
	overwrites bool
	rewritten  []string
	upsert     []string
}

// unclearRow is a changed one that fails checkKey.
type unclearRow struct {
	key    string
	tuples [][]string
}

// put is a key's last change. It has the row's text, or else why the server can never hold it. A delete has neither.
type put struct {
	change.Change
	text   []byte
	misfit error
}

// delete adds a row that is to go, and returns about how many bytes that takes.
func (w *work) delete(key []byte, d *decoded, finder *sampleFinder) int {
	tuples := w.appendTuple(nil, d, w.identity)
	samples := finder.find(key, d)
	for _, sample := range samples {
		if w.spends == nil {
			w.spends = map[string][]string{}
		}
		w.spends[sample] = tuples[0]
	}
	if last := len(w.deletes) - 1; last < 0 || !slices.Equal(w.deletes[last], tuples[0]) {
		w.deletes = append(w.deletes, tuples[0])
	}
	return 2 * len(key)
}

// leastLoadedRows make Load worth requests of its own.
const leastLoadedRows = 200

func (p *part) apply(works []*work) error {
	if works[0].shares && !p.impatient {
		p.impatient = true
		if err := p.exec(p.conn.LimitLockWaits()); err != nil {
			return err
		}
	}
	var plain []*work
	for _, w := range works {
		p.touched[w.Table] = true
		if p.prepareUpsert(w) {
			plain = append(plain, w)
		} else if err := p.applyAlone(w); err != nil {
			return err
		}
	}
	return together(p, plain, func(w *work) error { return cmp.Or(p.makeWay(w), p.exec(w.upsert...)) }, p.applyAlone)
}

// prepareUpsert reports whether w.upsert writes a work's rows with no more to be done for them.
func (p *part) prepareUpsert(w *work) (plain bool) {
	p.mu.Lock()
	leftOut := p.mu.leftOut.Any()
	p.mu.Unlock()
	rows := textsOf(w.puts)
	switch {
	case leftOut || p.waiting.Load() || p.progress.Stale[w.Serial] || len(w.unclear) > 0:
	case slices.ContainsFunc(w.puts, func(next put) bool { return next.misfit != nil }):
	case len(rows) == 0:
		return true
	case len(rows) < leastLoadedRows || !p.mayLoad(w):
		w.upsert = p.conn.Upsert(w.Table, rows)
	}
	return len(w.upsert) > 0
}

func textsOf(puts []put) (rows [][]byte) {
	for _, next := range puts {
		if next.text != nil {
			rows = append(rows, next.text)
		}
	}
	return rows
}

func (p *part) mayLoad(w *work) bool {
	return !w.overwrites && !w.replays && !p.skipped && !p.progress.Stale[w.Serial]
}

func (p *part) applyAlone(w *work) error {
	return p.explainWrite(w.Table, cmp.Or(p.begin(), w.divideAt(p.applyTo(w))))
}

func (p *part) applyTo(w *work) error {
	err := p.checkUnclear(w)
	if err == nil {
		err = p.makeWay(w)
	}
	if err == nil {
		err = p.endWaits(w.puts)
	}
	if err != nil {
		return err
	}
	p.mu.Lock()
	for i := 0; i < len(w.puts) && p.mu.leftOut.Any(); i++ {
		p.mu.leftOut.Remove(w.puts[i].Key)
	}
	p.mu.Unlock()
	for _, next := range w.puts {
		if next.misfit != nil && !p.outgrows(w, []put{next}, next.misfit) {
			if err := p.leaveOut(w, next, next.misfit); err != nil {
				return err
			}
		}
	}
	puts := slices.DeleteFunc(w.puts, func(next put) bool { return next.text == nil })
	if p.mayLoad(w) && len(puts) > 0 {
		if err := p.write(w, puts, Load); faultOf(err) < InRow {
			return err
		}
	}
	if w.replays && w.constrained && !p.progress.Stale[w.Serial] && !p.turn.Skips.Any() {
		return p.replay(w, puts)
	}
	return p.upsert(w, puts)
}

// upsert deals with each row that the server refuses.
func (p *part) upsert(w *work, puts []put) error {
	var examined, outgrown bool
	upsert := func(piece []put) (err error) {
		if !outgrown {
			err = p.write(w, piece, Upsert)
		}
		if faultOf(err) != InRow {
			return w.divideAt(err)
		}
		if !examined {
			piece, examined = puts, true
		}
		if outgrown = p.outgrows(w, piece, err); outgrown {
			return nil
		}
		return err
	}
	return WriteByHalves(puts, upsert, func(piece []put) (bool, error) { return p.evict(w, piece) }, func(refused put, reason *Refusal) error {
		switch {
		case reason.Fault != InRival:
			return p.leaveOut(w, refused, p.nameObstacle(w, reason))
		case w.waited:
			return p.leaveOut(w, refused, p.nameRival(w, refused, reason))
		}
		return p.wait(w, refused)
	})
}

// deletedAtOnce bounds the memory that a server takes to parse the statement.
const deletedAtOnce = 2000

func (p *part) deleteByKey(t *Table, keys [][]string) error {
	for some := range slices.Chunk(keys, deletedAtOnce) {
		if err := inPackets(some, func(some [][]string) error { return p.exec(p.conn.DeleteByKey(t, some)) }); err != nil {
			return err
		}
	}
	return nil
}

func (p *part) write(w *work, puts []put, how WriteMode) error {
	if err := p.conn.Write(w.Table, textsOf(puts), how); err != nil || !p.progress.Stale[w.Serial] {
		return err
	}
	return p.unmark(w.encoder, puts)
}

func (p *part) leaveOut(w *work, refused put, reason error) error {
	if err := p.checkOutgrown(); err != nil { // The rows that were passed over may be the cause.
		return err
	}
	if refused.Op == fairfeedv1.Change_SNAPSHOT && p.progress.isMending(w.Table) {
		return nil
	}
	if err := p.turn.Refuse(&refused.Change, fmt.Errorf("in %s: %w", w.Name, reason)); err != nil {
		return err
	}
	p.mu.Lock()
	p.mu.leftOut.Add(refused.Key)
	p.mu.Unlock()
	return p.deleteFormer(w, refused)
}

// deleteFormer is for rows that are not written. The table must show no value that the source has replaced.
func (p *part) deleteFormer(w *work, unwritten ...put) error {
	var d decoded
	deleting, finder := &work{encoder: w.encoder}, newSampleFinder(p.conn, w.encoder, p.written[w.Table])
	for _, next := range unwritten {
		if err := w.decode(&d, next.Key, next.Value); err != nil {
			return err
		}
		if w.checkKey(&d) == nil {
			deleting.delete(next.Key, &d, finder)
		}
	}
	return p.makeWay(deleting)
}

// checkUnclear stops at a change to a row that the sink would have left out, and did not. It dates from before
// an adoption or an upgrade, and a row that the server has under its key may be that one or another.
func (p *part) checkUnclear(w *work) error {
	for _, unclear := range w.unclear {
		p.mu.Lock()
		absent := p.mu.leftOut.Has([]byte(unclear.key)) || p.mu.leftOut.Unlisted
		p.mu.Unlock()
		if absent {
			continue
		}
		switch rows, err := Query(p.conn, "SELECT 1 FROM "+w.SQL(p.conn)+" WHERE "+p.conn.In(w.KeyColumns(), unclear.tuples, Identical)); {
		case err != nil:
			return err
		case len(rows) > 0:
			return p.needsSnapshot(w.Table, "has a row whose key may stand for several of the source's")
		}
	}
	return nil
}
