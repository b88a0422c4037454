package postgres

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	// inquiryInterval is how long the server may be silent before a writer asks why.
	inquiryInterval = 5 * time.Second
	// firstPatience is how long a writer and the server may wait for each other before their connection is first given up.
	firstPatience = 2 * inquiryInterval
	// firstBlindPatience is the same for a server behind a full pooler, which may be slow or dead.
	firstBlindPatience = time.Minute
	// longestDoubt is how long patience stays doubled while commits bring no watermark, as in a snapshot.
	longestDoubt = 10 * time.Minute
)

func (p *postgres) giveUp() { p.givenUp, p.lastGivenUp = p.givenUp+1, time.Now() }

// noteCommit takes back the doubled patience once the sink is past what it was writing then.
// Not every commit shows that: a small one may come at each try, before the statement that is slow.
func (p *postgres) noteCommit(watermark uint64) {
	if tso.Time(watermark).After(p.lastGivenUp) || time.Since(p.lastGivenUp) > longestDoubt {
		p.givenUp = 0
	}
}

// watch runs work, which must end with w.ctx. It sets no deadline, since a slow server is silent
// until it has finished a statement. It tells a slow server from a dead one by asking on another connection.
func (w *writer) watch(work func() error) error {
	ctx, finished := context.WithCancel(w.ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		var last sighting
		began := time.Now()
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(inquiryInterval):
			}
			if err := w.inquire(ctx, began, &last); err != nil && ctx.Err() == nil {
				w.fail(err)
			}
		}
	})
	err := work()
	finished()
	watching.Wait()
	if err != nil && w.ctx.Err() != nil {
		err = context.Cause(w.ctx)
	}
	return w.explain(err)
}

// activity is what the server's process for a writer is doing.
type activity struct {
	// Step changes when a statement begins or ends.
	Step string
	// WaitType and Wait are empty while it computes.
	WaitType, Wait string
	Blockers       []int32
}

const activityQuery = `
	SELECT coalesce(state_change::text, ''), coalesce(wait_event_type, ''), coalesce(wait_event, ''), pg_blocking_pids(pid)
	FROM pg_stat_activity WHERE application_name = $1 AND datname = current_database()`

// sighting is an activity, and when it was first seen.
type sighting struct {
	activity
	since time.Time
}

// inquire fails if the server is gone, or no longer hears the writer. Any other wait is only reported, since starting again would not shorten it.
func (w *writer) inquire(ctx context.Context, began time.Time, last *sighting) error {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn, err := w.connect(ctx, w.env, "fairfeed inquiry")
	queued := errors.Is(err, errNoSession)
	if lasted := time.Since(began).Round(time.Second); queued && lasted >= firstBlindPatience<<w.givenUp {
		w.giveUp()
		return fmt.Errorf("PostgreSQL has been silent for %s, and gets twice as long at the next try: %w", lasted, errNoSession)
	}
	if _, answered := errors.AsType[*pgconn.PgError](err); answered || queued {
		// It is alive, though it may have no connection to spare.
		w.part.Report(w.explain(fmt.Errorf("waiting for PostgreSQL, which cannot be asked why: %w", err)))
		return nil
	}
	if err != nil {
		return fmt.Errorf("the server has stopped answering: %w", err)
	}
	defer disconnect(ctx, conn)
	result, _ := conn.Query(ctx, activityQuery, writerName(w.part.ID, w.part.Number, w.part.Session))
	now, err := pgx.CollectOneRow(result, pgx.RowToStructByPos[activity])
	if errors.Is(err, pgx.ErrNoRows) {
		return errors.New("the server has lost the sink's connection")
	}
	if err != nil {
		return err
	}
	return w.judge(now, last)
}

func (w *writer) judge(now activity, last *sighting) error {
	const forClient = "Client"
	moved := last.since.IsZero() || now.Step != last.Step || (now.WaitType == forClient) != (last.WaitType == forClient)
	if moved {
		*last = sighting{now, time.Now()}
	}
	report := func(format string, args ...any) { w.part.Report(w.explain(fmt.Errorf(format, args...))) }
	switch lasted := time.Since(last.since).Round(time.Second); {
	case len(now.Blockers) > 0:
		report("waiting for a lock that is held by PostgreSQL's process %d", now.Blockers[0])
	case moved:
	case now.WaitType == forClient && lasted >= firstPatience<<w.givenUp:
		w.giveUp()
		return fmt.Errorf("the sink and PostgreSQL have waited %s for each other, so their connection is stuck or very slow", lasted)
	case now.WaitType == forClient:
		report("waiting for the connection to PostgreSQL, which has carried no whole statement for %s", lasted)
	case now.Wait == "SyncRep":
		report("waiting for PostgreSQL's synchronous standby to confirm a commit, for %s so far", lasted)
	case now.Wait != "":
		report("waiting for PostgreSQL, which has spent %s on one statement, and waits for %s/%s", lasted, now.WaitType, now.Wait)
	default:
		report("waiting for PostgreSQL, which has spent %s on one statement", lasted)
	}
	return nil
}
