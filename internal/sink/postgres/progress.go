package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// progressFormat is the version of the progress table, a stored format that docs/internals/sinks.md describes.
const progressFormat = 2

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
func (t table) readProgress(ctx context.Context, conn *link) ([]progress, error) {
	return read[progress](ctx, conn, "SELECT "+progressColumns+" FROM "+t.progress()+" WHERE kept_table = to_regclass($1) ORDER BY part", t.rows())
}

func (t table) hasRows(ctx context.Context, conn *link) (exists bool, _ error) {
	err := conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM "+t.rows()+")").Scan(&exists)
	return exists, err
}

// lock keeps the table as it is until the transaction ends, and returns its shape. Readers and other parts are not held up.
func (t table) lock(ctx context.Context, conn *link) (*shape, error) {
	conn.later("LOCK TABLE " + t.rows() + " IN ROW EXCLUSIVE MODE")
	found, err := t.inspect(ctx, conn)
	if err != nil {
		return nil, err
	}
	return found, t.checkShape(found)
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
func (t table) divide(ctx context.Context, conn *link, part destination.Part) error {
	earlier, err := read[progress](ctx, conn, "DELETE FROM "+t.progress()+" RETURNING "+progressColumns)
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
// Of the transactions that are inTurn, one runs at a time.
func (t table) begin(ctx context.Context, conn *link, part destination.Part, last destination.Checkpoint, inTurn bool) (*shape, error) {
	conn.later("BEGIN")
	conn.later("SELECT set_config($1, $2, true)", tableSetting, t.tag())
	found, err := t.lock(ctx, conn)
	if err != nil {
		return nil, err
	}
	if inTurn {
		conn.later("SELECT pg_advisory_xact_lock(hashtextextended($1, 0))", t.progress())
	}
	owned, err := read[struct{ Part int }](ctx, conn, "SELECT part FROM "+t.progress()+`
		WHERE part = $1 AND subscription_id = $2 AND session = $3 AND position IS NOT DISTINCT FROM $4 AND kept_table = to_regclass($5)
		AND NOT `+t.lostRows()+" FOR UPDATE",
		part.Number, part.ID, part.Session, last.Position, t.rows())
	if err == nil && (len(owned) == 0 || !found.Guarded) {
		return nil, errDisplaced
	}
	return found, err
}

// commit ends a writer's transaction, whose rows are exactly those that checkpoint covers.
func (t table) commit(ctx context.Context, conn *link, part destination.Part, checkpoint destination.Checkpoint) error {
	conn.later("UPDATE "+t.progress()+" SET position = $2, resume_ts = $3, watermark = nullif($4::bigint, 0) WHERE part = $1",
		part.Number, checkpoint.Position, checkpoint.ResumeTS, checkpoint.Watermark)
	return conn.send(ctx, "COMMIT")
}
