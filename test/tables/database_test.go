package tables

import (
	"cmp"
	"context"
	"database/sql"
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/lab/mysqlserver"
	"github.com/fairfeed/fairfeed/lab/pgserver"
	"github.com/fairfeed/fairfeed/lab/proc"
)

// The kinds of database.
const (
	mySQL      = "mysql"
	mariaDB    = "mariadb"
	postgreSQL = "postgres"
)

// database is a real server for replicas.
type database struct {
	kind, address string
	db            *sql.DB
}

func startDatabase(t testing.TB, kind string, settings ...string) *database {
	d := &database{kind: kind, address: proc.NewAddress()}
	switch kind {
	case mySQL:
		testtool.Find(t, "mysqld")
		t.Cleanup(must(mysqlserver.Start(t.Context(), d.address, "", settings...)).Close)
	case mariaDB:
		testtool.Find(t, "mariadbd")
		t.Cleanup(must(mysqlserver.StartMariaDB(t.Context(), d.address, settings...)).Close)
	case postgreSQL:
		if err := pgserver.CheckInstalled(); err != nil && os.Getenv("CI") == "" {
			t.Skip(err)
		}
		server := must(pgserver.New(t.Context(), settings...))
		t.Cleanup(server.Close)
		d.address, d.db = server.Address, openPostgreSQL(t, server.URL(pgserver.Database))
		return d
	}
	d.db = must(sql.Open("mysql", "root@tcp("+d.address+")/?multiStatements=true&interpolateParams=true"))
	t.Cleanup(func() { _ = d.db.Close() })
	return d
}

func openPostgreSQL(t testing.TB, uri string) *sql.DB {
	config := must(pgx.ParseConfig(uri))
	config.DefaultQueryExecMode = pgx.QueryExecModeSimpleProtocol // since a table's types change
	db := stdlib.OpenDB(*config)
	t.Cleanup(func() { _ = db.Close() })
	return db
}

// uri leads to the database by way of some address. Unless params ask for the audit it is off, since it would mend what a test must see.
func (d *database) uri(address, params string) string {
	if !strings.Contains(params, "audit") {
		params += "&audit=false"
	}
	if d.kind == postgreSQL {
		return "postgres://" + address + "/postgres?sslmode=disable&" + params
	}
	return "mysql://root@" + address + "/?sslmode=disable&" + params
}

// sqlReplica is one subscription's copy of one of the front's databases.
type sqlReplica struct {
	*session
	front      *front
	source     *session
	kind, name string
	// expected is the reason for the last stop. A status lags behind a remedy, and a part that moves stops again.
	expected string
}

func (f *front) newReplica(source *session, d *database, name string) *sqlReplica {
	conn := must(d.db.Conn(source.t.Context()))
	source.t.Cleanup(func() { _ = conn.Close() })
	return &sqlReplica{session: &session{source.t, conn, source.database}, front: f, source: source, kind: d.kind, name: name}
}

func (r *sqlReplica) command(verb, arguments string, wants ...string) {
	r.t.Helper()
	r.front.expect(r.t, "fairfeed subscription "+verb+" "+r.name+" "+arguments, wants...)
}

func (r *sqlReplica) create(uri, flags string) *sqlReplica {
	r.t.Helper()
	r.source.landed()
	r.command("create", fmt.Sprintf("--table '%s.*' --sink '%s' %s", quote(r.database), uri, flags))
	request := &fairfeedv1.DeleteSubscriptionRequest{Name: r.name}
	r.t.Cleanup(func() { _, _ = r.front.api.DeleteSubscription(context.Background(), request) }) // The pullers have room for only so many.
	return r
}

// watermark is 0 unless readers are told that the replica is whole.
func (r *sqlReplica) watermark() uint64 { return r.progress("watermark") }

func (r *sqlReplica) progress(column string) uint64 {
	return must(strconv.ParseUint(r.query("SELECT coalesce(max(" + column + "), 0) FROM fairfeed.replicas WHERE subscription = '" + r.name + "'")[0][0], 10, 64))
}

func (r *sqlReplica) describe() *fairfeedv1.Subscription {
	return must(r.front.api.DescribeSubscription(r.t.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: r.name}))
}

func (r *sqlReplica) status() *fairfeedv1.SinkStatus { return r.describe().Parts[0].Sink }

// reach waits until a column of the progress has passed all that the source has committed.
func (r *sqlReplica) reach(column string) {
	r.t.Helper()
	ts := max(r.source.landed(), must(r.front.store.GetTimestamp(r.t.Context())))
	for deadline := time.Now().Add(patience); r.progress(column) < ts; time.Sleep(100 * time.Millisecond) {
		if r.mustBeRunning(); time.Now().After(deadline) {
			r.t.Fatalf("%s is stuck: %v", r.name, r.status())
		}
	}
}

var timestamps = regexp.MustCompile(`\d{18}`)

// newStop returns nil unless the sink has stopped for another reason.
func (r *sqlReplica) newStop() *fairfeedv1.SinkStatus {
	if status := r.status(); status.GetState() == fairfeedv1.SinkStatus_STOPPED && timestamps.ReplaceAllString(status.LastError, "") != r.expected {
		return status
	}
	return nil
}

func (r *sqlReplica) mustBeRunning() {
	r.t.Helper()
	if stop := r.newStop(); stop != nil {
		r.t.Fatalf("%s has stopped: %s", r.name, stop.LastError)
	}
}

func (r *sqlReplica) seek(flags string) {
	r.t.Helper()
	r.command("seek", "--force "+flags)
	r.awaitNewGeneration()
}

// awaitNewGeneration returns once it has acknowledged the present, so that no watermark of the old one can follow.
func (r *sqlReplica) awaitNewGeneration() {
	r.t.Helper()
	now := must(r.front.store.GetTimestamp(r.t.Context()))
	await(r.t, r.name+" goes on after its seek", func() bool {
		r.mustBeRunning()
		return r.describe().CheckpointTs >= now
	})
}

// skip seeks forward while the sink waits for a lock. Otherwise it may pass that time before the seek commits, and skip nothing.
func (r *sqlReplica) skip() {
	r.t.Helper()
	r.run("BEGIN")
	r.query("SELECT resume_ts FROM fairfeed.parts WHERE subscription = '" + r.name + "' FOR UPDATE")
	r.command("seek", "--force --to now")
	r.run("COMMIT")
	r.awaitNewGeneration()
}

func (r *sqlReplica) pause() {
	r.command("pause", "")
	await(r.t, r.name+" is paused", func() bool { return r.status().GetRunner() == "" })
}

func (r *sqlReplica) mustStop(wants ...string) (reason string) {
	r.t.Helper()
	await(r.t, r.name+" stops", func() bool {
		stop := r.newStop()
		if stop != nil {
			reason, r.expected = stop.LastError, timestamps.ReplaceAllString(stop.LastError, "")
		}
		return stop != nil
	})
	for _, want := range wants {
		if !strings.Contains(reason, want) {
			r.t.Fatalf("%s stopped with %q, which lacks %q", r.name, reason, want)
		}
	}
	return reason
}

func (r *sqlReplica) mustEqual() {
	r.t.Helper()
	if r.reach("watermark"); r.status().GetMendedRows() > 0 {
		r.t.Fatalf("the audit has mended %s: %v", r.name, r.status())
	}
	var want, got []string
	const tables = "SELECT table_name FROM information_schema.tables WHERE table_type = 'BASE TABLE' AND table_schema = '%s'"
	for _, table := range r.query(fmt.Sprintf(tables, r.database)) {
		got = append(got, table[0])
	}
	for _, table := range r.source.query(fmt.Sprintf(tables, r.database)) {
		columns := r.source.query("SELECT column_name, UPPER(data_type), extra FROM information_schema.columns WHERE table_schema = ? AND table_name = ? ORDER BY ordinal_position", r.database, table[0])
		if r.kind == postgreSQL {
			columns = slices.DeleteFunc(columns, func(c []string) bool { return strings.Contains(c[2], "VIRTUAL") })
		}
		want = slices.Concat(want, table, r.source.definition(mySQL, r.kind, table[0]), r.source.values(mySQL, r.kind, table[0], columns))
		got = slices.Concat(got, r.definition(r.kind, r.kind, table[0]), r.values(r.kind, r.kind, table[0], columns))
	}
	counts := make(map[string]int)
	for _, text := range got {
		counts[text]++
	}
	for _, text := range want {
		counts[text]--
	}
	var differences []string
	for text, count := range counts {
		if count != 0 {
			differences = append(differences, fmt.Sprintf("%.600s %+d", text, count))
		}
	}
	if slices.Sort(differences); len(differences) > 0 {
		r.t.Fatalf("%s differs from its source in %d lines:\n%s", r.name, len(differences), strings.Join(differences[:min(len(differences), 10)], "\n"))
	}
}

// definition has as much of a table's, at a server of some kind, as a replica's kind keeps.
func (s *session) definition(kind, replicasKind, table string) (lines []string) {
	its := fmt.Sprintf(" WHERE table_schema = '%s' AND table_name = '%s' AND column_name NOT LIKE '%%fairfeed%%'", s.database, table)
	indexes := "SELECT index_name, non_unique, seq_in_index, column_name, sub_part FROM information_schema.statistics" + its + " AND index_name NOT LIKE '%fairfeed%'"
	queries := []string{"SELECT column_name, rank() OVER (ORDER BY ordinal_position) FROM information_schema.columns" + its, indexes}
	switch {
	case replicasKind == mySQL:
		queries = append(queries, "SELECT column_name, column_type, is_nullable, collation_name, column_comment FROM information_schema.columns"+its,
			"SELECT column_name, extra FROM information_schema.columns"+its+" AND (extra LIKE '%VIRTUAL%' OR generation_expression REGEXP '^[(](`[a-z_]+`|[-+*(). 0-9])+$')")
	case kind == postgreSQL:
		queries = []string{"SELECT column_name, is_nullable FROM information_schema.columns" + its, fmt.Sprintf(
			"SELECT count(*) FROM pg_indexes WHERE schemaname = '%s' AND tablename = '%s' AND indexname NOT LIKE '%%fairfeed%%'", s.database, table)}
	case replicasKind == postgreSQL:
		stored := " FROM information_schema.columns" + its + " AND extra NOT LIKE '%VIRTUAL%'"
		queries = []string{"SELECT column_name, is_nullable" + stored, "SELECT count(*) FROM (SELECT 1 FROM information_schema.statistics" + its +
			" GROUP BY index_name HAVING sum(column_name IN (SELECT column_name" + stored + ")) = count(*)) AS kept"}
	}
	for _, query := range queries {
		for _, fields := range s.query(query) {
			lines = append(lines, line(table, "has", fields...))
		}
	}
	return lines
}

// forms has each kind print a value alike.
var forms = map[string]map[string]string{
	mySQL: {
		"FLOAT": "CAST(%s AS DOUBLE)", "BIT": "%s + 0", "YEAR": "%s + 0", "INT": "%s + 0", "DECIMAL": "%s + 0", "BINARY": "LOWER(HEX(%s))",
		"TIMESTAMP": "IF(%[1]s = 0, CONCAT(%[1]s), CONVERT_TZ(%[1]s, @@time_zone, '+00:00'))",
	},
	postgreSQL: {"BINARY": "encode(%s, 'hex')", "TIMESTAMP": "(%s AT TIME ZONE 'UTC')"},
}

func (s *session) values(kind, replicasKind, table string, columns [][]string) (lines []string) {
	quote, form, cast := quote, forms[mySQL], ""
	if kind == postgreSQL {
		quote, form, cast = func(name string) string { return pgx.Identifier{name}.Sanitize() }, forms[kind], "::text"
	}
	var selected []string
	for _, c := range columns {
		family := c[1]
		if strings.HasSuffix(family, "BINARY") || strings.HasSuffix(family, "BLOB") {
			family = "BINARY"
		}
		selected = append(selected, fmt.Sprintf(cmp.Or(form[family], "%s"), quote(c[0]))+cast)
	}
	for _, row := range s.query("SELECT " + strings.Join(selected, ", ") + " FROM " + quote(s.database) + "." + quote(table)) {
		for i, c := range columns {
			if row[i] = canonical(c[1], row[i]); replicasKind == postgreSQL && row[i] != null {
				row[i] = substituted(c[1], row[i])
			}
		}
		lines = append(lines, line(table, "row", row...))
	}
	return lines
}

// substituted is a value as PostgreSQL holds it with substitute=true. It also spells JSON's numbers in its own way.
func substituted(sqlType, text string) string {
	switch sqlType {
	case "DATE", "DATETIME", "TIMESTAMP":
		if day, err := time.Parse(time.DateOnly, text[:min(len(text), 10)]); err != nil || day.Year() == 0 {
			return "-infinity"
		}
	case "JSON":
		var document any
		must(0, json.Unmarshal([]byte(text), &document))
		return strings.ReplaceAll(string(must(json.Marshal(document))), `\u0000`, "\uFFFD")
	}
	return strings.ReplaceAll(text, "\x00", "\uFFFD")
}
