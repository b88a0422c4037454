package replica

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// A row's rival is another that has one of its unique values. The rival may be stale, or from later in a stream that is being
// replayed, or else right and equal only in this server's eyes. So it stays, and the new row waits in fairfeed.waiting_rows.
// Before a later rival got its value, the new row must have changed again, and that change ends the wait.
// A row that still has a rival when nothing is stale or ahead is refused.

// retriedAtOnce bounds the waiting rows that are in memory.
const retriedAtOnce = 32

func (w *writer) ownWaiting() string {
	return fmt.Sprint(" FROM fairfeed.waiting_rows WHERE subscription_id = ", w.turn.ID)
}

func digestOf(key []byte) string { return fmt.Sprintf("'%x'", sha256.Sum256(key)) }

// wait sets rows aside. Their former versions go, as those may be others' rivals.
func (p *part) wait(w *work, puts ...put) error {
	p.waiting.Store(true)
	tuple := func(next put) string {
		physicalID, _, _ := row.SplitKey(next.Key)
		stored := change.Change{Op: next.Op, Key: next.Key, Value: next.Value, StartTS: next.StartTS, CommitTS: next.CommitTS}
		return fmt.Sprintf("(%d, %s, %d, '%s')", p.turn.ID, digestOf(next.Key), physicalID, base64.StdEncoding.EncodeToString(change.Append(nil, &stored)))
	}
	err := inPackets(puts, func(some []put) error { return p.exec("INSERT INTO fairfeed.waiting_rows VALUES " + Join(some, tuple)) })
	if err != nil {
		return err
	}
	return p.deleteFormer(w, puts...)
}

// replay is upsert where every row may have a rival. Finding those by halves would take three round trips for each.
func (p *part) replay(w *work, puts []put) error {
	if len(puts) == 0 || len(w.plainUniques()) == 0 {
		return p.upsert(w, puts)
	}
	if err := p.write(w, puts, Upsert); faultOf(err) < InRow {
		return err
	}
	for some := range slices.Chunk(puts, askedAtOnce) {
		rivalled, free, err := p.splitByRivals(w, some)
		if len(rivalled) > 0 {
			err = p.wait(w, rivalled...)
		}
		if err == nil {
			err = p.upsert(w, free)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// endWaits forgets the rows that some changes replace. It looks first, since a delete could wait for another part's locks.
func (p *part) endWaits(puts []put) error {
	if !p.waiting.Load() || len(puts) == 0 {
		return nil
	}
	return inPackets(puts, func(some []put) error {
		found, err := Query(p.conn, "SELECT digest"+p.ownWaiting()+" AND digest IN ("+Join(some, func(next put) string { return digestOf(next.Key) })+")")
		if err != nil {
			return err
		}
		return p.forgetWaiting(slices.Concat(found...))
	})
}

func (p *part) forgetWaiting(digests []string) error {
	keys := make([][]string, len(digests))
	for i, digest := range digests {
		keys[i] = []string{fmt.Sprint(p.turn.ID), p.conn.Text(digest)}
	}
	return p.deleteByKey(ownTable("waiting_rows", "subscription_id", "digest"), keys)
}

// writeWaiting writes or refuses every row that waits. The other parts must have committed.
func (w *writer) writeWaiting() error {
	for w.waiting.Load() {
		rows, err := Query(w.conn, fmt.Sprint("SELECT digest, content", w.ownWaiting(), " ORDER BY digest LIMIT ", retriedAtOnce))
		if err == nil {
			err = w.writeAgain(rows)
		}
		if err != nil {
			return err
		}
		w.waiting.Store(len(rows) == retriedAtOnce)
	}
	return nil
}

func (w *writer) writeAgain(rows [][]string) error {
	v := w.newWindow()
	defer v.piles.Drop()
	var digests []string
	for _, r := range rows {
		var c change.Change
		encoded, err := base64.StdEncoding.DecodeString(r[1])
		if err != nil {
			return destination.Permanentf("fairfeed.waiting_rows cannot be read: %w; %s", err, w.reloadRemedy())
		}
		digests = append(digests, r[0])
		if id, _, _ := row.SplitKey(change.Key(encoded)); change.Next(encoded, &c) > 0 && w.sources[id] != nil {
			if err := w.add(v, &c); err != nil {
				return err
			}
		}
	}
	if err := w.lead.forgetWaiting(digests); err != nil {
		return err
	}
	w.noteFindings()
	return w.send(v, sending{waited: true})
}
