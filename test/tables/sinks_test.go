package tables

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

// selected is a table as MySQL's SELECT gives it, with binary values in base64.
type selected struct {
	database, name string
	columns, types []string
	rows           [][]string
}

func (s selected) fullName() string { return s.database + "." + s.name }

func isBinary(sqlType string) bool {
	return strings.HasSuffix(sqlType, "BLOB") || strings.HasSuffix(sqlType, "BINARY")
}

func (s *session) selectEverything() []selected {
	return s.selectWhere("table_schema NOT IN ('mysql', 'sys', 'performance_schema')")
}

func (s *session) selectWhere(condition string) (all []selected) {
	for _, name := range s.query("SELECT table_schema, table_name FROM information_schema.tables WHERE table_type = 'BASE TABLE' AND " + condition) {
		table, forms := selected{database: name[0], name: name[1]}, []string(nil)
		for _, c := range s.query(`SELECT column_name, UPPER(data_type) FROM information_schema.columns
			WHERE table_schema = ? AND table_name = ? AND extra NOT LIKE '%VIRTUAL%' ORDER BY ordinal_position`, name[0], name[1]) {
			table.columns, table.types = append(table.columns, c[0]), append(table.types, c[1])
			forms = append(forms, fmt.Sprintf(cmp.Or(exactForms[c[1]], "%s"), quote(c[0])))
		}
		table.rows = s.query("SELECT " + strings.Join(forms, ", ") + " FROM " + quote(name[0]) + "." + quote(name[1]))
		for _, row := range table.rows {
			for i, cell := range row {
				if isBinary(table.types[i]) && cell != null {
					row[i] = base64.StdEncoding.EncodeToString([]byte(cell))
				}
			}
		}
		all = append(all, table)
	}
	return all
}

// mustEqual compares the table with a copy's rows, which are by the columns' names.
func (s selected) mustEqual(t *testing.T, what string, copied []map[string]string) {
	t.Helper()
	surplus := map[string]int{}
	count := func(row []string, n int) {
		for i := range row {
			if row[i] = canonical(s.types[i], row[i]); s.types[i] == "DECIMAL" && strings.HasPrefix(strings.TrimPrefix(row[i], "-"), ".") {
				row[i] = strings.Replace(row[i], ".", "0.", 1) // as DuckDB does not
			}
		}
		surplus[fmt.Sprintf("%q", row)] += n
	}
	for _, row := range s.rows {
		count(slices.Clone(row), -1)
	}
	for _, byName := range copied {
		if got := slices.Sorted(maps.Keys(byName)); !slices.Equal(got, slices.Sorted(slices.Values(s.columns))) {
			t.Errorf("%s gives %s the columns %q, want %q", what, s.fullName(), got, s.columns)
			return
		}
		var row []string
		for _, column := range s.columns {
			row = append(row, byName[column])
		}
		count(row, 1)
	}
	maps.DeleteFunc(surplus, func(_ string, n int) bool { return n == 0 })
	for _, row := range slices.Sorted(maps.Keys(surplus))[:min(len(surplus), 4)] {
		t.Errorf("in %s, %s has %+d of: %.2000s", s.fullName(), what, surplus[row], row)
	}
}

func (l *lab) sinkEverything(t *testing.T, name, uri string, parts uint32) {
	spec := &fairfeedv1.SubscriptionSpec{Name: name, Tables: []string{"*.*"}, Sink: uri, Parts: parts, PreviousValues: parts > 1}
	_, err := l.api.CreateSubscription(t.Context(), &fairfeedv1.CreateSubscriptionRequest{Spec: spec})
	check(t, err)
}

const quick = "flush-interval=200ms&idle-interval=200ms"

// typedSinks are the destinations of four subscriptions of the same names.
type typedSinks struct {
	parquet, lines  tableFolder
	shared, ordered *tableHook
}

func (l *lab) sinkToAll(t *testing.T, dir string) typedSinks {
	to := typedSinks{tableFolder(dir + "/parquet"), tableFolder(dir + "/lines"), newTableHook(t), newTableHook(t)}
	to.ordered.byVersion = false
	l.sinkEverything(t, "parquet", "file:parquet?format=parquet&"+quick, 3)
	l.sinkEverything(t, "lines", "file:lines?"+quick, 1)
	l.sinkEverything(t, "shared", to.shared.url+"&receiver=shared&batch-bytes=8KiB", 3)
	l.sinkEverything(t, "ordered", to.ordered.url+"&receiver=ordered&transactions=true&batch-rows=3", 1)
	return to
}

func (to typedSinks) mustEqual(s *session) []selected {
	s.t.Helper()
	ts, want := s.landed(), s.selectEverything()
	to.parquet.await(s.t, ts).mustEqualInDuckDB(s.t, want)
	to.lines.await(s.t, ts).replay(s.t).mustEqual("NDJSON", want)
	to.shared.mustEqualAt(ts, "a receiver that the parts share", want)
	to.ordered.mustEqualAt(ts, "a receiver of transactions", want)
	return want
}

// All the scripts run at once, a paragraph at a time. Between paragraphs, the sinks that have several parts are divided anew or sought.
func TestFilesAndWebhooksEqualMySQLsOwnSelect(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "mysqld")
	testtool.Find(t, "duckdb")
	dir := t.TempDir()
	f := startLab(t, "--set", fmt.Sprintf("pullers.flags=[--sink-dir, %q, --memory-limit, 4GiB]", dir)).addFront(t)
	sinks := f.sinkToAll(t, dir)
	paragraphs := map[*session][]string{}
	for _, file := range must(filepath.Glob(*sqlFiles)) {
		paragraphs[f.createDatabase(t, strings.TrimSuffix(filepath.Base(file), ".sql"))] = strings.Split(string(must(os.ReadFile(file))), "\n\n")
	}
	s := f.createDatabase(t, "reader")
	var want []selected
	for round := 0; len(paragraphs) > 0 && !t.Failed(); round++ {
		var playing errgroup.Group
		for player, left := range paragraphs {
			playing.Go(func() error {
				_, err := player.conn.ExecContext(t.Context(), left[0])
				return err
			})
			if paragraphs[player] = left[1:]; len(left) == 1 {
				delete(paragraphs, player)
			}
		}
		if step := map[int]string{1: "change $name --parts 2", 3: "seek $name --to now --snapshot=rolling"}[round]; step != "" {
			f.expect(t, "for name in parquet shared; do fairfeed subscription --timeout 2m "+step+" --force; done")
		}
		check(t, playing.Wait())
		want = sinks.mustEqual(s)
	}
	f.expect(t, "for name in parquet lines; do fairfeed subscription verify $name "+patiently+"; done", "equals the store", "equals the store")
	f.sinkEverything(t, "late", "file:late?format=parquet&compression=zstd&"+quick, 1)
	tableFolder(dir+"/late").await(t, s.landed()).mustEqualInDuckDB(t, want)
	f.expect(t, "for name in parquet lines shared ordered late; do fairfeed subscription --timeout 2m pause $name; done")
	t.Run("Spark", func(t *testing.T) { sinks.parquet.mustEqualInSpark(t, want) })
}
