package replicas

import (
	"context"
	"database/sql"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/lab/pgserver"
)

// A subscription starts at startTS, and is created at createdTS.
const startTS, createdTS = 10, 15

// replica is a subscription with a database of its own, which @ stands for in SQL.
type replica struct {
	*testing.T
	*server
	database string
	// via, user and params make its URI.
	via, user, params string
	env               destination.Environment
	part              destination.Part
	skipped           bool
	// kept, unless nil, serves every attempt, as in a sink that keeps running.
	kept destination.Destination
	// flaw is what the last owner that try started found amiss.
	flaw error
	// ended counts the DDLs among a batch's steps that would have ended a window.
	ended int
	// atLast, unless nil, is a crash case's last check.
	atLast func()

	// The present generation's stream lists some tables as of fromTS, and then brings batches.
	fromTS  uint64
	tables  []table
	batches []batch
}

func (s *server) newReplica(t *testing.T) *replica {
	r := &replica{T: t, server: s, via: s.address, part: sinktest.Part(0), fromTS: startTS}
	r.part.ID = s.replicas.Add(1)
	r.database = fmt.Sprint("shop", r.part.ID)
	r.part.Name, r.user = r.database, r.either("root", pgserver.User)
	r.part.Scope = func() destination.Scope { return destination.Scope{Skipped: r.skipped} }
	r.part.Reserve = func(_ context.Context, through uint64) (func(context.Context, uint64), error) {
		r.part.Ceiling = through
		return nil, nil
	}
	r.exec("CREATE SCHEMA @")
	drop := "DROP SCHEMA " + r.database + r.either("", " CASCADE")
	t.Cleanup(func() { _, _ = s.db.ExecContext(context.Background(), drop) }) // Each owner lists all the server's tables.
	return r
}

// successor returns a later subscription of the same name.
func (r *replica) successor() *replica {
	next := r.newReplica(r.T)
	next.database, next.part.Name = r.database, r.part.Name
	next.part.Knows = func(context.Context, string, uint64) (bool, error) { return true, nil }
	return next
}

// load begins with a snapshot.
func (r *replica) load(tables []table, rows ...change.Change) {
	r.Helper()
	r.tables = tables
	r.deliver(scan(startTS, tables, rows...), at(createdTS))
}

// takeOver begins with no snapshot, and with the user's word for the rows that are there.
func (r *replica) takeOver(tables ...table) {
	r.params, r.skipped, r.tables = "adopt=true", true, tables
}

// seek begins a generation.
func (r *replica) seek(ts uint64, tables ...table) {
	r.part.Generation++
	r.fromTS, r.tables, r.batches = ts, tables, nil
}

func (r *replica) deliver(batches ...batch) {
	r.Helper()
	sinktest.Must(r, r.try(batches...))
}

// try adds to the stream, and has a new owner resume it.
func (r *replica) try(batches ...batch) error {
	r.batches = append(r.batches, batches...)
	w, err := r.resume()
	if w != nil {
		r.flaw = w.Flaw()
		w.Close()
	}
	return err
}

type writer interface {
	destination.Windowed
	destination.Passer
	destination.Watchful
	destination.Audited
}

func (r *replica) destination() destination.Destination {
	if r.kept != nil {
		return r.kept
	}
	uri := "mysql://" + r.user + "@" + r.via + "/"
	if r.kind == postgreSQL {
		uri = "postgres://" + r.user + "@" + r.via + "/postgres"
	}
	return must(sink.Parse(uri + "?sslmode=disable&" + r.params)).Destination
}

func (r *replica) open() (writer, error) {
	r.part.Session++
	opened, err := r.destination().Open(r.Context(), r.env, r.part)
	if err != nil {
		return nil, err
	}
	return opened.(writer), nil
}

func (r *replica) resume() (writer, error) {
	w, err := r.open()
	if err != nil {
		return nil, err
	}
	listing := destination.Schema{TS: r.fromTS}
	var generation uint64
	var done int
	if _, _ = fmt.Sscan(string(w.Last().Position), &generation, &done); generation != r.part.Generation {
		done = 0
	}
	listed := make(map[int64]*fairfeedv1.Table)
	for _, t := range r.tables {
		listed[t.Id] = t.Table
	}
	for _, b := range r.batches[:done] {
		listing.TS = b.ts
		changes := slices.Clone(b.changes)
		for _, step := range b.steps {
			changes = append(changes, step.changes...)
		}
		for _, c := range changes {
			if delete(listed, c.Before.GetId()); c.After != nil {
				listed[c.After.Id] = c.After
			}
		}
	}
	listing.Listed = slices.Collect(maps.Values(listed))
	w.Begin(createdTS)
	for err = w.Define(listing); err == nil && done < len(r.batches); done++ {
		err = r.write(w, done)
	}
	return w, err
}

// running returns an owner that has caught up, for goOn.
func (r *replica) running() writer {
	r.Helper()
	w, err := r.resume()
	sinktest.Must(r, err)
	r.Cleanup(w.Close)
	return w
}

func (r *replica) goOn(w writer, b batch) error {
	r.batches = append(r.batches, b)
	return r.write(w, len(r.batches)-1)
}

func (r *replica) write(w writer, number int) error {
	b := r.batches[number]
	if b.cleared != nil {
		sinktest.Must(r, w.ClearTables(keys.Share{}, b.cleared, 0))
	}
	if b.changes != nil {
		sinktest.Must(r, w.Define(destination.Schema{TS: b.ts, Changes: b.changes}))
	}
	if err := w.Write(slices.Values(b.rows)); err != nil {
		return err
	}
	for _, step := range b.steps {
		if step.changes != nil {
			if !w.Passes(step.changes) {
				r.ended++
			}
			sinktest.Must(r, w.Define(destination.Schema{TS: step.ts, Changes: step.changes}))
		}
		if err := w.Write(slices.Values(step.rows)); err != nil {
			return err
		}
	}
	checkpoint := destination.Checkpoint{Position: fmt.Append(nil, r.part.Generation, number+1), ResumeTS: b.ts, Watermark: b.ts}
	if b.partial {
		checkpoint.Watermark = 0
	}
	return w.Flush(checkpoint)
}

// either returns the SQL for MySQL and MariaDB, or that for PostgreSQL.
func (r *replica) either(mysql, postgres string) string {
	if r.kind == postgreSQL {
		return postgres
	}
	return mysql
}

func (r *replica) exec(statements string) {
	r.Helper()
	_, err := r.db.ExecContext(r.Context(), strings.ReplaceAll(statements, "@", r.database))
	sinktest.Must(r, err)
}

type querier interface {
	QueryContext(context.Context, string, ...any) (*sql.Rows, error)
}

// ask returns the rows in sorted order, with colons between their values.
func (r *replica) ask(q querier, query string) (string, error) {
	rows, err := q.QueryContext(r.Context(), strings.ReplaceAll(query, "@", r.database))
	if err != nil {
		return "", err
	}
	defer rows.Close()
	var lines []string
	for rows.Next() {
		cells := make([]any, len(must(rows.Columns())))
		for i := range cells {
			cells[i] = new(sql.NullString)
		}
		must(0, rows.Scan(cells...))
		var line []string
		for _, cell := range cells {
			line = append(line, cell.(*sql.NullString).String)
		}
		lines = append(lines, strings.Join(line, ":"))
	}
	slices.Sort(lines)
	return strings.Join(lines, " "), rows.Err()
}

func (r *replica) expect(query, want string) {
	r.Helper()
	if got, err := r.ask(r.db, query); err != nil || got != want {
		r.Fatalf("%s gives %.200q and the error %v, want %q", query, got, err, want)
	}
}

const (
	allRows        = "SELECT * FROM @.t"
	shownWatermark = "SELECT coalesce(watermark, 0) FROM fairfeed.replicas WHERE subscription = '@'"
)

// expectWhole wants the table t to have some rows, under the stream's last watermark.
func (r *replica) expectWhole(rows string) {
	r.Helper()
	r.expect(allRows, rows)
	r.expect(shownWatermark, fmt.Sprint(r.batches[len(r.batches)-1].ts))
}

func (r *replica) expectNoWatermark() {
	r.Helper()
	r.expect(shownWatermark, "0")
}

// caseless returns the type of a text whose case the server ignores.
func (r *replica) caseless() string {
	if r.kind != postgreSQL {
		return "varchar(20) COLLATE utf8mb4_general_ci"
	}
	r.exec("CREATE COLLATION IF NOT EXISTS @.caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false)")
	return "varchar(20) COLLATE @.caseless"
}

// retype changes the column s of the table t behind the sink's back.
func (r *replica) retype(sqlType string) {
	r.exec("ALTER TABLE @.t " + r.either("MODIFY s ", "ALTER s TYPE ") + sqlType)
}

// moveAway is the remedy for a table that is in the way.
func (r *replica) moveAway(name string) {
	r.exec("ALTER TABLE @." + name + " RENAME TO " + r.either("@.", "") + "former_" + name)
}

// demote gives the sink a user with no more privileges than the manual asks for.
func (r *replica) demote() {
	r.exec(r.either("CREATE USER @ IDENTIFIED BY 'guest'; GRANT ALL ON @.* TO @; GRANT ALL ON fairfeed.* TO @",
		"CREATE USER @ PASSWORD 'guest'; GRANT CREATE ON DATABASE postgres TO @; GRANT ALL ON SCHEMA @, fairfeed TO @; GRANT ALL ON ALL TABLES IN SCHEMA fairfeed TO @"))
	r.user, r.params, r.env = r.database, "password=secret:password", sinktest.Environment(r, map[string]string{"password": "guest"})
}
