package postgres

import (
	"context"
	"fmt"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// claimLimits keep a process that freezes within a claim from holding up the others.
const claimLimits = "SELECT set_config('lock_timeout', '10s', true), set_config('idle_in_transaction_session_timeout', '5s', true)"

const adoptRemedy = "choose another table. With adopt=true in the URI, a snapshot would delete each of its rows that the store lacks"

// beginAlone begins a transaction, of which only one is open for a table at a time. Any progress has the present format in it.
func (p *postgres) beginAlone(ctx context.Context, conn *link) error {
	conn.later("BEGIN")
	conn.later(claimLimits)
	conn.later("SELECT pg_advisory_xact_lock(hashtextextended($1, 0))", p.table.view())
	return p.table.migrate(ctx, conn, &p.migration)
}

// prepare begins a transaction in which the tables exist, have the right shape, and are source's or nobody's.
// It returns the parts' progress, of which a table that is nobody's has none. A check has no catalog, and takes nothing.
// adopts says that the rows which it has are to be replaced.
func (p *postgres) prepare(ctx context.Context, conn *link, source destination.Source, storeID uint64, catalog *destination.Catalog) (_ []progress, adopts bool, _ error) {
	if err := p.beginAlone(ctx, conn); err != nil {
		return nil, false, err
	}
	found, err := p.findOrCreate(ctx, conn)
	if err != nil {
		return nil, false, err
	}
	parts, err := p.table.readProgress(ctx, conn)
	var trusted bool
	if err == nil && len(parts) > 0 {
		trusted, err = p.table.agreesWithProgress(ctx, conn, found)
	}
	if err == nil && len(parts) > 0 && parts[0].SubscriptionID != source.ID && catalog != nil {
		err = p.table.checkOwnerIsGone(ctx, conn, *catalog, parts[0], trusted)
	}
	if adopts = p.adopts; err == nil && trusted && !adopts && parts[0].SubscriptionID != source.ID && parts[0].Subscription == source.Name {
		err = conn.QueryRow(ctx, "SELECT coalesce(obj_description(to_regclass($1), 'pg_class') = $2, false)", p.table.progress(), storeComment(storeID)).Scan(&adopts)
	}
	switch {
	case err != nil:
		return nil, false, err
	case !trusted:
	case parts[0].Format > progressFormat:
		return nil, false, destination.Permanentf("its progress has format %d, and this fairfeed reads format %d", parts[0].Format, progressFormat)
	case parts[0].SubscriptionID == source.ID:
		return parts, false, nil
	case !adopts:
		return nil, false, destination.Permanentf("it holds the rows of another subscription, which is or was named %.128q; %s", parts[0].Subscription, adoptRemedy)
	case source.ID != 0 && source.ID < parts[0].SubscriptionID: // or two that adopt would take it from each other for ever
		return nil, false, destination.Permanentf("it holds the rows of a later subscription, which is or was named %.128q; "+
			"resume that with --claim, or delete this one and create it again, or choose another table", parts[0].Subscription)
	}
	return nil, adopts, p.table.adopt(ctx, conn, adopts)
}

// storeComment is the progress table's. It lets a later subscription of the same name and store take the table, since a store's ledger
// gives a name to one at a time. A new column would have had to wait for every reader.
func storeComment(storeID uint64) string {
	return fmt.Sprint("The progress of a fairfeed sink of store ", storeID)
}

// nameStore leaves the comment to the table's owner.
func (t table) nameStore(ctx context.Context, conn *link, storeID uint64) error {
	var due bool
	err := conn.QueryRow(ctx, "SELECT pg_has_role(relowner, 'USAGE') AND obj_description(oid, 'pg_class') IS DISTINCT FROM $2 FROM pg_class WHERE oid = to_regclass($1)",
		t.progress(), storeComment(storeID)).Scan(&due)
	if due && storeID != 0 {
		conn.later("COMMENT ON TABLE " + t.progress() + " IS '" + storeComment(storeID) + "'")
	}
	return err
}

// checkOwnerIsGone passes an empty table for which the owner's progress does not vouch.
func (t table) checkOwnerIsGone(ctx context.Context, conn *link, catalog destination.Catalog, owner progress, trusted bool) error {
	if hasRows, err := t.hasRows(ctx, conn); err != nil || !hasRows && !trusted {
		return err
	}
	var writing bool
	err := conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = $1 AND datname = current_database())",
		writerName(owner.SubscriptionID, owner.Part, owner.Session)).Scan(&writing)
	if err != nil {
		return err
	}
	return catalog.CheckOwnerIsGone(ctx, destination.Source{Name: owner.Subscription, ID: owner.SubscriptionID}, writing, "it", "choose another table")
}

func (t table) agreesWithProgress(ctx context.Context, conn *link, found *shape) (bool, error) {
	if !found.Guarded {
		if isCopy, err := t.guardCopy(ctx, conn); !isCopy || err != nil {
			return false, err
		}
	}
	var lost bool
	err := conn.QueryRow(ctx, "SELECT "+t.lostRows()+" OR "+t.lostMarks()).Scan(&lost)
	return !lost, err
}

// findOrCreate locks the table against being dropped, altered or truncated, and creates what is missing beside it.
func (p *postgres) findOrCreate(ctx context.Context, conn *link) (*shape, error) {
	found, err := p.table.inspect(ctx, conn)
	if err == nil && found == nil && p.createTable {
		_, err = conn.Exec(ctx, p.table.createStatement())
	} else if err == nil {
		err = p.table.checkShape(found)
	}
	if err == nil {
		found, err = p.table.lock(ctx, conn)
	}
	if err != nil {
		return nil, err
	}
	return found, p.table.createCompanions(ctx, conn)
}

// createCompanions creates whichever of the progress, the marks and the view are missing.
func (t table) createCompanions(ctx context.Context, conn *link) error {
	var progress, marks, view bool
	err := conn.QueryRow(ctx, "SELECT to_regclass($1) IS NULL, to_regclass($2) IS NULL, to_regclass($3) IS NULL",
		t.progress(), t.marks(), t.view()).Scan(&progress, &marks, &view)
	if progress {
		conn.later(fmt.Sprintf(createProgress, t.progress()))
		conn.later(fmt.Sprintf(addColumns, t.progress()))
	}
	if marks {
		conn.later(fmt.Sprintf(createMarks, t.marks()))
	}
	if err != nil || !view {
		return err
	}
	return t.createView(ctx, conn)
}

// adopt takes a table for which no progress of this subscription vouches. It must be empty, unless its rows may go.
func (t table) adopt(ctx context.Context, conn *link, rowsMayGo bool) error {
	if err := t.guard(ctx, conn); err != nil {
		return err
	}
	hasRows, err := t.hasRows(ctx, conn)
	if err != nil {
		return err
	}
	if hasRows && !rowsMayGo {
		return destination.Permanentf("it has rows that the sink cannot vouch for, as a table does that was filled by others, restored without %s and %s, or left without its trigger; %s",
			t.name+progressSuffix, t.name+marksSuffix, adoptRemedy)
	}
	_, err = conn.Exec(ctx, "DELETE FROM "+t.progress()+"; DELETE FROM "+t.marks())
	return err
}

// displace prepares for claim. It withdraws the watermarks of a table that is no longer the sink's, and
// ends the connections of the former owners, since one that is frozen would hold its locks for ever.
func (t table) displace(ctx context.Context, conn *link, part destination.Part) error {
	var exists, withdrawn bool
	if err := conn.QueryRow(ctx, "SELECT to_regclass($1) IS NOT NULL", t.progress()).Scan(&exists); err != nil || !exists {
		return err
	}
	err := conn.QueryRow(ctx, "WITH withdrawn AS (UPDATE "+t.progress()+` SET watermark = NULL WHERE kept_table IS DISTINCT FROM to_regclass($1)
		OR NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = kept_table AND tgname = $2 AND tgenabled IN ('O', 'A'))
		OR EXISTS (SELECT FROM pg_inherits WHERE kept_table::oid IN (inhrelid, inhparent)) RETURNING 1)
		SELECT EXISTS (TABLE withdrawn)`, t.rows(), t.name+viewSuffix).Scan(&withdrawn)
	if withdrawn {
		err = t.forgetHome(ctx, conn)
	}
	if err != nil {
		return err
	}
	parts, err := t.readProgress(ctx, conn)
	if err != nil {
		return err
	}
	var former []string
	for _, p := range parts {
		if p.SubscriptionID == part.ID && (p.Part == part.Number || !p.sharesKeysAs(part)) {
			former = append(former, writerName(part.ID, p.Part, p.Session))
		}
	}
	// Without this, a former owner that has just woken up would cut off its successor.
	if err := part.Confirm(ctx); err != nil {
		return err
	}
	conn.later(`SELECT pg_terminate_backend(pid) FROM pg_stat_activity
		WHERE application_name = ANY ($1) AND datname = current_database() AND usename = session_user`, former)
	return nil
}

// makeWay commits what must last even if the claim is then refused.
func (p *postgres) makeWay(ctx context.Context, conn *link, part destination.Part) error {
	t := p.table
	if err := p.beginAlone(ctx, conn); err != nil {
		return err
	}
	conn.later("COMMIT")
	if err := t.displace(ctx, conn, part); err != nil {
		return err
	}
	return t.renewGuard(ctx, conn)
}

// claim stores the part's session in its row, after which no former owner can commit.
func (w *writer) claim(storeID uint64) error {
	ctx, conn, t, part := w.ctx, w.conn, w.table, w.part
	if err := w.makeWay(ctx, conn, part); err != nil {
		return err
	}
	earlier, adopts, err := w.prepare(ctx, conn, part.Source, storeID, &part.Catalog)
	if err == nil {
		err = t.nameStore(ctx, conn, storeID)
	}
	if err == nil && (len(earlier) == 0 || !earlier[0].sharesKeysAs(part)) {
		err = t.carryGaps(ctx, conn, func() error { return t.divide(ctx, conn, part) })
	}
	if err == nil {
		// That also records that the table is guarded.
		conn.later("UPDATE "+t.progress()+" SET home = "+presentHome+", session = $3 WHERE part = $2", t.rows(), part.Number, part.Session)
		err = t.letOwnerTruncate(ctx, conn)
	}
	if err == nil {
		w.found, err = t.readProgress(ctx, conn)
	}
	if err != nil {
		return err
	}
	if len(w.found) != part.Count || w.found[part.Number].Part != part.Number {
		return destination.Permanentf("%s does not have one row for each part; choose another table, and seek with a snapshot", t.name+progressSuffix)
	}
	scope := part.Scope()
	err = w.loadGaps(scope)
	if err == nil && adopts && !scope.Skipped {
		err = w.markAdopted()
	}
	if err != nil {
		return err
	}
	// Claims take turns. So if this session is the owner now, any later owner's claim comes after this one.
	if err := part.Confirm(ctx); err != nil {
		return err
	}
	return conn.send(ctx, "COMMIT")
}

// markAdopted takes every row for stale, in all parts. None goes before its part has had a snapshot.
func (w *writer) markAdopted() error {
	if err := w.table.eachKey(w.ctx, w.conn, keys.Everything, func(all [][]byte) error { return w.mark(all, false) }); err != nil {
		return err
	}
	w.table.writeGaps(w.conn, w.part.Number, w.gaps.stored(), 0, nil)
	return nil
}
