package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// progressFormat is the version of the progress table, a stored format that docs/postgres.md describes.
const progressFormat = 1

// A regclass names one table and not its name, so it does not pass to a table that replaces
// this one. Yet pg_dump writes it as the name, so it does survive a restore of both tables together.
const createProgress = `
	CREATE TABLE %s (
		part integer PRIMARY KEY,
		watermark bigint,
		watermark_time timestamptz GENERATED ALWAYS AS (to_timestamp((watermark >> 18) / 1000.0)) STORED,
		subscription text NOT NULL,
		subscription_id bigint NOT NULL,
		generation bigint NOT NULL,
		division bigint NOT NULL,
		session bigint NOT NULL DEFAULT 0,
		resume_ts bigint NOT NULL DEFAULT 0,
		position bytea,
		kept_table regclass NOT NULL,
		format integer NOT NULL
	)`

// progressColumns are the fields of progress.
const progressColumns = "part, format, subscription, subscription_id, generation, division, session, position, resume_ts, coalesce(watermark, 0)"

// progress is one part's row of the progress table.
type progress struct {
	Part                 int
	Format               int
	Subscription         string
	SubscriptionID       uint64
	Generation, Division uint64
	Session              uint64
	destination.Checkpoint
}

// sharesKeysAs reports whether the row was written while the keys were divided among the parts as they are for part.
func (p progress) sharesKeysAs(part destination.Part) bool {
	return p.Generation == part.Generation && p.Division == part.Division
}

// writerName is how a part's owner appears in pg_stat_activity.
func writerName(subscriptionID uint64, part int, session uint64) string {
	return fmt.Sprintf("fairfeed %d/%d/%d", subscriptionID, part, session)
}

// readProgress returns the rows that speak of the table which now has t's name.
func (t table) readProgress(ctx context.Context, conn *pgx.Conn) ([]progress, error) {
	result, _ := conn.Query(ctx, "SELECT "+progressColumns+" FROM "+t.progress()+" WHERE kept_table = to_regclass($1) ORDER BY part", t.rows())
	return pgx.CollectRows(result, pgx.RowToStructByPos[progress])
}

func (t table) hasProgress(ctx context.Context, conn *pgx.Conn) (exists bool, _ error) {
	err := conn.QueryRow(ctx, "SELECT to_regclass($1) IS NOT NULL", t.progress()).Scan(&exists)
	return exists, err
}

func (t table) hasRows(ctx context.Context, conn *pgx.Conn) (exists bool, _ error) {
	err := conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM "+t.rows()+")").Scan(&exists)
	return exists, err
}

// prepare begins a transaction in which both tables exist, have the right shape, and are source's or nobody's.
// It returns the parts' progress, of which a new table has none. Only one such transaction is open for a table at a time.
func (p *postgres) prepare(ctx context.Context, conn *pgx.Conn, source destination.Source) ([]progress, error) {
	// The time limits keep a process that freezes here from holding up the others.
	_, err := conn.Exec(ctx, "BEGIN; SET LOCAL lock_timeout = '10s'; SET LOCAL idle_in_transaction_session_timeout = '5s'")
	if err != nil {
		return nil, err
	}
	if _, err := conn.Exec(ctx, "SELECT pg_advisory_xact_lock(hashtextextended($1, 0))", p.table.progress()); err != nil {
		return nil, err
	}
	found, err := p.findOrCreate(ctx, conn)
	if err != nil {
		return nil, err
	}
	parts, err := p.table.readProgress(ctx, conn)
	if err == nil && len(parts) > 0 && !found.Guarded {
		found.Guarded, err = p.table.guardCopy(ctx, conn)
	}
	var lost bool
	if err == nil {
		lost, err = p.table.hasLostRows(ctx, conn)
	}
	switch {
	case err != nil:
		return nil, err
	case len(parts) == 0 || !found.Guarded || lost:
		return nil, p.table.adopt(ctx, conn)
	case parts[0].Format > progressFormat:
		return nil, destination.Permanentf("its progress has format %d, and this fairfeed reads format %d", parts[0].Format, progressFormat)
	case parts[0].SubscriptionID != source.ID:
		return nil, destination.Permanentf("it holds the rows of another subscription, which is or was named %.128q; choose another table, or TRUNCATE this one", parts[0].Subscription)
	}
	return parts, nil
}

// findOrCreate locks the table against being dropped, altered or truncated, and creates its progress table if that is missing.
func (p *postgres) findOrCreate(ctx context.Context, conn *pgx.Conn) (*shape, error) {
	found, err := p.table.inspect(ctx, conn)
	if err == nil && found == nil && p.createTable {
		_, err = conn.Exec(ctx, p.table.createStatement())
	} else if err == nil {
		err = p.table.checkShape(found)
	}
	if err != nil {
		return nil, err
	}
	if found, err = p.table.lock(ctx, conn); err != nil {
		return nil, err
	}
	exists, err := p.table.hasProgress(ctx, conn)
	if err == nil && !exists {
		_, err = conn.Exec(ctx, fmt.Sprintf(createProgress+"; "+addColumns, p.table.progress(), p.table.progress()))
	}
	return found, err
}

// lock keeps the table as it is until the transaction ends, and returns its shape. Readers and other parts are not held up.
func (t table) lock(ctx context.Context, conn *pgx.Conn) (*shape, error) {
	if _, err := conn.Exec(ctx, "LOCK TABLE "+t.rows()+" IN ROW EXCLUSIVE MODE"); err != nil {
		return nil, err
	}
	found, err := t.inspect(ctx, conn)
	if err != nil {
		return nil, err
	}
	return found, t.checkShape(found)
}

// adopt takes a table that no progress vouches for. It must be empty, since nobody knows where its rows came from.
func (t table) adopt(ctx context.Context, conn *pgx.Conn) error {
	if err := t.guard(ctx, conn); err != nil {
		return err
	}
	hasRows, err := t.hasRows(ctx, conn)
	if err != nil {
		return err
	}
	if hasRows {
		return destination.Permanentf("it has rows that the sink cannot vouch for, as a table does that was filled by others, restored without %s, or left without its trigger; TRUNCATE it, or choose another table", t.name+progressSuffix)
	}
	_, err = conn.Exec(ctx, "DELETE FROM "+t.progress())
	return err
}

// evict prepares for claim. It withdraws the watermarks of a table that is no longer the sink's, and
// ends the connections of the former owners, since one that is frozen would hold its locks for ever.
func (t table) evict(ctx context.Context, conn *pgx.Conn, part destination.Part) error {
	if exists, err := t.hasProgress(ctx, conn); err != nil || !exists {
		return err
	}
	withdrawn, err := conn.Exec(ctx, "UPDATE "+t.progress()+` SET watermark = NULL WHERE kept_table IS DISTINCT FROM to_regclass($1)
		OR NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = kept_table AND tgname = $2 AND tgenabled IN ('O', 'A'))
		OR EXISTS (SELECT FROM pg_inherits WHERE kept_table::oid IN (inhrelid, inhparent))`, t.rows(), t.name+progressSuffix)
	if err == nil && withdrawn.RowsAffected() > 0 {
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
	_, err = conn.Exec(ctx, `SELECT pg_terminate_backend(pid) FROM pg_stat_activity
		WHERE application_name = ANY ($1) AND datname = current_database() AND usename = session_user`, former)
	return err
}

// claim stores part's session in its row, after which no former owner can commit. It returns every part's row.
func (p *postgres) claim(ctx context.Context, conn *pgx.Conn, part destination.Part) ([]progress, error) {
	if err := p.table.evict(ctx, conn, part); err != nil {
		return nil, err
	}
	if err := cmp.Or(p.table.renewGuard(ctx, conn), p.table.widenProgress(ctx, conn)); err != nil {
		return nil, err
	}
	parts, err := p.prepare(ctx, conn, part.Source)
	if err == nil && (len(parts) == 0 || !parts[0].sharesKeysAs(part)) {
		err = p.table.carryGaps(ctx, conn, func() error { return p.table.divide(ctx, conn, part) })
	}
	if err == nil {
		err = cmp.Or(p.table.noteHome(ctx, conn, part.Number), p.table.letOwnerTruncate(ctx, conn))
	}
	if err != nil {
		return nil, err
	}
	if _, err := conn.Exec(ctx, "UPDATE "+p.table.progress()+" SET session = $2 WHERE part = $1", part.Number, part.Session); err != nil {
		return nil, err
	}
	if parts, err = p.table.readProgress(ctx, conn); err != nil {
		return nil, err
	}
	if len(parts) != part.Count || parts[part.Number].Part != part.Number {
		return nil, destination.Permanentf("%s does not have one row for each part; TRUNCATE the table, and seek with a snapshot", p.table.name+progressSuffix)
	}
	// Claims take turns. So if this session is the owner now, any later owner's claim comes after this one.
	if err := part.Confirm(ctx); err != nil {
		return nil, err
	}
	_, err = conn.Exec(ctx, "COMMIT")
	return parts, err
}

func holdings(parts []progress) destination.Holdings {
	held := destination.Holdings{Positions: map[int][]byte{}, Together: true}
	for _, p := range parts {
		held.Positions[p.Part] = p.Position
	}
	return held
}

func hasPosition(p progress) bool { return p.Position != nil }

// divide writes a row for each of the present parts, with no owner and no watermark. That fences all the earlier parts
// at once, whose keys may now be any part's. Their positions give way to a voucher, and their slowest resume_ts stays.
func (t table) divide(ctx context.Context, conn *pgx.Conn, part destination.Part) error {
	result, _ := conn.Query(ctx, "DELETE FROM "+t.progress()+" RETURNING "+progressColumns)
	earlier, err := pgx.CollectRows(result, pgx.RowToStructByPos[progress])
	if err != nil {
		return err
	}
	var vouched destination.Checkpoint
	if slices.ContainsFunc(earlier, hasPosition) {
		vouched.ResumeTS = slices.MinFunc(earlier, func(a, b progress) int { return cmp.Compare(a.ResumeTS, b.ResumeTS) }).ResumeTS
		if vouched.Position, err = part.Vouch(holdings(earlier)); err != nil {
			return err
		}
	}
	_, err = conn.Exec(ctx, "INSERT INTO "+t.progress()+` (part, subscription, subscription_id, generation, division, position, resume_ts, kept_table, format)
		SELECT generate_series(0, $1 - 1), $2, $3, $4, $5, $6, $7, to_regclass($8), $9`,
		part.Count, part.Name, part.ID, part.Generation, part.Division, vouched.Position, vouched.ResumeTS, t.rows(), progressFormat)
	return err
}

// errDisplaced ends an attempt. The next one finds out whether the part has moved or the table has changed.
var errDisplaced = errors.New("the part has another owner, or the table was truncated, replaced or restored")

// begin starts a writer's transaction. The lock on the part's row keeps a successor's claim from coming in the middle of it.
func (t table) begin(ctx context.Context, conn *pgx.Conn, part destination.Part, last destination.Checkpoint) (*shape, error) {
	if _, err := conn.Exec(ctx, "BEGIN"); err != nil {
		return nil, err
	}
	found, err := t.lock(ctx, conn)
	if err != nil {
		return nil, err
	}
	owned, err := conn.Exec(ctx, "SELECT FROM "+t.progress()+`
		WHERE part = $1 AND subscription_id = $2 AND session = $3 AND position IS NOT DISTINCT FROM $4 AND kept_table = to_regclass($5)
		AND NOT `+t.lostRows("p.had_rows_at")+" FOR UPDATE",
		part.Number, part.ID, part.Session, last.Position, t.rows())
	if err == nil && (owned.RowsAffected() == 0 || !found.Guarded) {
		return nil, errDisplaced
	}
	return found, err
}

// commit ends a writer's transaction, whose rows are exactly those that checkpoint covers.
func (t table) commit(ctx context.Context, conn *pgx.Conn, part destination.Part, checkpoint destination.Checkpoint) error {
	_, err := conn.Exec(ctx, "UPDATE "+t.progress()+" SET position = $2, resume_ts = $3, watermark = nullif($4::bigint, 0) WHERE part = $1",
		part.Number, checkpoint.Position, checkpoint.ResumeTS, checkpoint.Watermark)
	if err == nil {
		_, err = conn.Exec(ctx, "COMMIT")
	}
	return err
}
