package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/sink/replica"
)

const (
	// firstPatience is how long a writer and the server may wait for each other before their connection is first given up.
	firstPatience = 2 * replica.InquiryInterval
	// firstBlindPatience is the same for a server behind a full pooler, which may be slow or dead.
	firstBlindPatience = time.Minute
	// longestDoubt is how long patience stays doubled while commits bring no watermark, as in a snapshot.
	longestDoubt = 10 * time.Minute
)

// doubt counts the connections that were given up as stuck. Each doubles the patience, since it may only have been slow.
type doubt struct {
	mu      sync.Mutex
	givenUp int
	last    time.Time
}

func (d *doubt) giveUp() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.givenUp, d.last = d.givenUp+1, time.Now()
}

func (d *doubt) stretch(patience time.Duration) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return patience << d.givenUp
}

// noteCommit takes back the doubled patience once the sink is past what it was writing then.
// Not every commit shows that: a small one may come at each try, before the statement that is slow.
func (d *doubt) noteCommit(watermark uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if tso.Time(watermark).After(d.last) || time.Since(d.last) > longestDoubt {
		d.givenUp = 0
	}
}

// watch runs work, which must end with s.ctx.
func (s *session) watch(work func() error) error { return s.watchRows(new(atomic.Bool), work) }

// watchRows asks nothing while work keeps setting heard. A server that sends a long answer mostly waits for its client.
func (s *session) watchRows(heard *atomic.Bool, work func() error) error {
	var last sighting
	began := time.Now()
	return s.server.explain(replica.Watch(s.ctx, s.fail, func(ctx context.Context) error {
		if heard.Swap(false) {
			last, began = sighting{}, time.Now()
			return nil
		}
		return s.inquire(ctx, began, &last)
	}, work))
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
func (s *session) inquire(ctx context.Context, began time.Time, last *sighting) error {
	ctx, cancel := context.WithTimeout(ctx, replica.ConnectTimeout)
	defer cancel()
	conn, err := s.server.connect(ctx, s.env, "fairfeed inquiry")
	queued := errors.Is(err, errNoSession)
	if lasted := time.Since(began).Round(time.Second); queued && lasted >= s.server.doubt.stretch(firstBlindPatience) {
		s.server.doubt.giveUp()
		return fmt.Errorf("PostgreSQL has been silent for %s, and gets twice as long at the next try: %w", lasted, errNoSession)
	}
	if _, answered := errors.AsType[*pgconn.PgError](err); answered || queued {
		// It is alive, though it may have no connection to spare.
		s.report(s.server.explain(fmt.Errorf("waiting for PostgreSQL, which cannot be asked why: %w", err)))
		return nil
	}
	if err != nil {
		return fmt.Errorf("the server has stopped answering: %w", err)
	}
	defer disconnect(ctx, conn)
	now, err := read[activity](ctx, conn, activityQuery, s.name)
	if len(now) == 0 {
		return cmp.Or(err, errors.New("the server has lost the sink's connection"))
	}
	return s.judge(now[0], last)
}

func (s *session) judge(now activity, last *sighting) error {
	const forClient = "Client"
	moved := last.since.IsZero() || now.Step != last.Step || (now.WaitType == forClient) != (last.WaitType == forClient)
	if moved {
		*last = sighting{now, time.Now()}
	}
	report := func(format string, args ...any) { s.report(s.server.explain(fmt.Errorf(format, args...))) }
	switch lasted := time.Since(last.since).Round(time.Second); {
	case len(now.Blockers) > 0:
		report("waiting for a lock that is held by PostgreSQL's process %d", now.Blockers[0])
	case moved:
	case now.WaitType == forClient && lasted >= s.server.doubt.stretch(firstPatience):
		s.server.doubt.giveUp()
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
