package replica

import (
	"fmt"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// A chunk takes a table from one of the source's states to a later one. It first deletes each row that goes or gives up a unique
// value, and then writes each row's last version. Whatever is left after the deletes is in the later state too, so nothing collides.

// chunkKind says how much of a transaction that outgrows a chunk has come.
type chunkKind int

const (
	whole chunkKind = iota
	// beginning postpones the new rows of constrained tables.
	beginning
	// remainder is what was postponed.
	remainder
)

// work is what a chunk does to one table.
type work struct {
	*encoder
	// deletes has the keys of rows, as tuples.
	deletes [][]string
	// unclear has the tuples of changed rows that fail checkKey, by their keys in the store.
	unclear map[string][][]string
	puts    []put
	// latest is each key's place in puts. It is nil while there are only snapshot rows, in order.
	latest map[string]int
	// replays says that the server may have rows that are later than these. waited says that these can wait no longer.
	replays, waited bool
}

// put has a row's text, or else why the server can never hold it. It has neither once a later change has replaced it.
type put struct {
	change.Change
	text   []byte
	misfit error
}

// preparation turns a chunk into work.
type preparation struct {
	before, after decoded
	texts         []byte
}

func (p *part) prepare(chunk []byte, kind chunkKind) (all []*work, postponed []byte, _ error) {
	byTable := make(map[*encoder]*work)
	state := preparation{texts: make([]byte, 0, len(chunk))}
	var w *work
	var lastID int64
	for c := range change.All(chunk) {
		if id, _, _ := row.SplitKey(c.Key); id != lastID {
			e := p.encoders[id]
			if byTable[e] == nil {
				byTable[e] = &work{encoder: e, unclear: make(map[string][][]string)}
				all = append(all, byTable[e])
			}
			w, lastID = byTable[e], id
		}
		w.replays = w.replays || c.CommitTS <= p.progress.AheadTS
		postpones := kind == beginning && w.constrained && c.Op != fairfeedv1.Change_DELETE
		if postpones {
			postponed = change.Append(postponed, &c)
		}
		if err := state.add(w, &c, kind != remainder, !postpones); err != nil {
			return nil, nil, destination.Permanentf("%w", err)
		}
	}
	return all, postponed, nil
}

func (s *preparation) add(w *work, c *change.Change, deletes, puts bool) error {
	gone := c.Op == fairfeedv1.Change_DELETE
	if !gone {
		if err := w.decode(&s.after, c.Key, c.Value); err != nil {
			return err
		}
	}
	former := &s.after
	if deletes && (gone || len(w.contested) > 0 && len(c.PreviousValue) > 0) {
		former = &s.before
		if err := w.decode(former, c.Key, c.PreviousValue); err != nil {
			return err
		}
		if (gone || slices.ContainsFunc(w.contested, func(i int) bool { return !former.values[i].Equal(s.after.values[i]) })) && w.checkKey(former) == nil {
			w.deletes = w.appendTuple(w.deletes, former, w.identity)
		}
	}
	if deletes && len(c.PreviousValue) > 0 && w.checkKey(former) != nil {
		if _, seen := w.latest[string(c.Key)]; !seen {
			w.unclear[string(c.Key)] = w.appendTuple(nil, former, w.key)
		}
	}
	if !puts {
		return nil
	}
	next := put{Change: *c}
	if !gone {
		longer, misfit := w.appendRow(s.texts, &s.after)
		if next.misfit = misfit; misfit == nil {
			next.text, s.texts = longer[len(s.texts):], longer
		}
	}
	w.keepLatest(next)
	return nil
}

func (w *work) keepLatest(next put) {
	if w.latest == nil && (next.Op != fairfeedv1.Change_SNAPSHOT || len(w.puts) > 0 && string(next.Key) <= string(w.puts[len(w.puts)-1].Key)) {
		w.latest = make(map[string]int)
		for i, p := range w.puts {
			w.latest[string(p.Key)] = i
		}
	}
	if i, repeated := w.latest[string(next.Key)]; repeated {
		w.puts[i] = next
		return
	}
	if w.latest != nil {
		w.latest[string(next.Key)] = len(w.puts)
	}
	w.puts = append(w.puts, next)
}

func (p *part) apply(all []*work) error {
	var settings []string
	if p.sharing && !p.impatient {
		p.impatient, settings = true, []string{p.conn.LimitLockWaits()}
	}
	if err := p.exec(settings...); err != nil {
		return err
	}
	for _, w := range all {
		if err := p.applyTo(w); err != nil {
			return p.explainWrite(w.Table, err)
		}
	}
	return nil
}

func (p *part) applyTo(w *work) error {
	sampled, err := p.touch(w.Table, w.encoder)
	if err == nil {
		err = p.checkUnclear(w)
	}
	if err == nil {
		err = p.delete(w.encoder, w.deletes)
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
	how, puts := Load, w.puts[:0]
	for _, next := range w.puts {
		if next.misfit != nil && !p.outgrows(w, []put{next}, next.misfit) {
			if err := p.leaveOut(w, next, next.misfit); err != nil {
				return err
			}
		}
		if next.text != nil {
			puts = append(puts, next)
		}
		if len(next.PreviousValue) > 0 {
			how = Upsert
		}
	}
	if w.replays || p.skipped || p.progress.Stale[w.Serial] {
		how = Upsert
	}
	if how == Load && len(puts) > 0 {
		if err := p.write(w, puts, Load); faultOf(err) < InRow {
			return err
		}
	}
	if err := p.overwrite(w, puts, sampled); err != nil {
		return err
	}
	if w.replays && w.constrained && !p.progress.Stale[w.Serial] {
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
			return err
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

func (p *part) delete(e *encoder, keys [][]string) error {
	if len(keys) == 0 {
		return nil
	}
	return p.shrink(e.Table, func() error { return p.deleteByKey(e.Table, keys) })
}

func (p *part) deleteByKey(t *Table, keys [][]string) error {
	for some := range slices.Chunk(keys, deletedAtOnce) {
		if err := inPackets(some, func(some [][]string) error { return p.exec(p.conn.DeleteByKey(t, some)) }); err != nil {
			return err
		}
	}
	return nil
}

func (p *part) write(w *work, puts []put, how WriteMode) error {
	rows := make([][]byte, len(puts))
	for i := range puts {
		rows[i] = puts[i].text
	}
	if err := p.conn.Write(w.Table, rows, how); err != nil || !p.progress.Stale[w.Serial] {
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
	var keys [][]string
	for _, next := range unwritten {
		if err := w.decode(&d, next.Key, next.Value); err != nil {
			return err
		}
		if w.checkKey(&d) == nil {
			keys = w.appendTuple(keys, &d, w.identity)
		}
	}
	return p.delete(w.encoder, keys)
}

// checkUnclear stops at a change to a row that the sink would have left out, and did not. It dates from before
// an adoption or an upgrade, and a row that the server has under its key may be that one or another.
func (p *part) checkUnclear(w *work) error {
	for key, tuples := range w.unclear {
		p.mu.Lock()
		absent := p.mu.leftOut.Has([]byte(key)) || p.mu.leftOut.Unlisted
		p.mu.Unlock()
		if absent {
			continue
		}
		switch rows, err := Query(p.conn, "SELECT 1 FROM "+w.SQL(p.conn)+" WHERE "+p.conn.In(w.KeyColumns(), tuples, Identical)); {
		case err != nil:
			return err
		case len(rows) > 0:
			return p.needsSnapshot(w.Table, "has a row whose key may stand for several of the source's")
		}
	}
	return nil
}
