package tables

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// tableFolder is the place of a file sink.
type tableFolder string

type tableMarker struct {
	encoding.Notice
	Files  []struct{ Path string }
	Schema struct {
		Whole bool
		Files []struct{ Path string }
	} `json:"schema"`
}

func (f tableFolder) markers() (all []tableMarker) {
	for _, name := range must(filepath.Glob(string(f) + "/part-*/*/*.json")) {
		all = append(all, tableMarker{})
		must(0, json.Unmarshal(must(os.ReadFile(name)), &all[len(all)-1]))
	}
	return all
}

// watermark is the lowest among the parts' newest markers.
func (f tableFolder) watermark() uint64 {
	newest, parts := map[int]uint64{}, 1
	for _, m := range f.markers() {
		newest[m.Part], parts = m.Watermark, m.Parts
	}
	if len(newest) < parts {
		return 0
	}
	return slices.Min(slices.Collect(maps.Values(newest)))
}

func (f tableFolder) await(t *testing.T, ts uint64) tableFolder {
	t.Helper()
	await(t, string(f)+" has a watermark", func() bool {
		time.Sleep(200 * time.Millisecond)
		reached := map[[2]uint64]map[int]bool{}
		for _, m := range f.markers() {
			if state := [2]uint64{m.Epoch, uint64(m.Parts)}; m.Watermark >= ts {
				if reached[state] == nil {
					reached[state] = map[int]bool{}
				}
				if reached[state][m.Part] = true; len(reached[state]) == m.Parts {
					return true
				}
			}
		}
		return false
	})
	return f
}

func eachLine[T any](f tableFolder, files []struct{ Path string }, take func(T)) {
	for _, file := range files {
		for line := range bytes.Lines(must(os.ReadFile(filepath.Join(string(f), file.Path)))) {
			var value T
			must(0, json.Unmarshal(line, &value))
			take(value)
		}
	}
}

// replay reads one part's NDJSON in the order of its markers.
func (f tableFolder) replay(t *testing.T) *jsonCopy {
	return f.replayEach(t, func(tableMarker, *jsonCopy) {})
}

// replayEach shows the copy after each marker.
func (f tableFolder) replayEach(t *testing.T, visit func(tableMarker, *jsonCopy)) *jsonCopy {
	type definition struct {
		ID      int64 `json:"id,string"`
		Dropped bool
		Source  json.RawMessage
	}
	c := &jsonCopy{t: t, tables: map[int64]*jsonTable{}}
	for _, m := range f.markers() {
		before := maps.Clone(c.tables)
		c.isArchive = len(m.Archive) > 0
		if c.clear(m.Notice); m.Schema.Whole && !c.isArchive {
			clear(c.tables)
		}
		eachLine(f, m.Schema.Files, func(d definition) {
			if !c.isArchive {
				delete(c.tables, d.ID)
			}
			if !d.Dropped {
				table := new(fairfeedv1.Table)
				must(0, protojson.Unmarshal(d.Source, table))
				for _, former := range before {
					if before[d.ID] == nil && slices.Equal(schema.PhysicalIDs(former.Table), schema.PhysicalIDs(table)) {
						before[d.ID] = former
					}
				}
				c.redefine(table, before[d.ID])
			}
		})
		eachLine(f, m.Files, c.apply)
		visit(m, c)
	}
	return c
}

// mustEqualInParquet reads a reader's lines, each a JSON array of a table's name and a row. A null row only says that the table exists.
func mustEqualInParquet(t *testing.T, what string, reader *exec.Cmd, want []selected) {
	t.Helper()
	var complaints bytes.Buffer
	reader.Stderr = &complaints
	output, err := reader.Output()
	if err != nil {
		t.Fatalf("%s: %v: %s\n%s", what, err, complaints.Bytes()[max(0, complaints.Len()-3000):], output[max(0, len(output)-3000):])
	}
	copied := map[string][]map[string]string{}
	for line := range bytes.Lines(output) {
		var name string
		var row map[string]json.RawMessage
		if json.Unmarshal(line, &[]any{&name, &row}) != nil {
			continue // Spark logs there too.
		}
		if copied[name] == nil {
			copied[name] = []map[string]string{}
		}
		if byName := map[string]string{}; row != nil {
			for column, value := range row {
				byName[column] = jsonCell(value)
			}
			copied[name] = append(copied[name], byName)
		}
	}
	want = slices.Clone(want)
	for i := range want {
		want[i].rows = want[i].withoutFalseDates()
	}
	mustAllEqual(t, what, copied, want)
}

// withoutFalseDates returns the rows with NULL for each date that no calendar has.
func (s selected) withoutFalseDates() (rows [][]string) {
	for _, row := range s.rows {
		row = slices.Clone(row)
		for i, cell := range row {
			if cell != null && (strings.HasPrefix(s.types[i], "DATE") || s.types[i] == "TIMESTAMP") {
				if _, err := time.Parse(time.DateOnly, cell[:len(time.DateOnly)]); err != nil {
					row[i] = null
				}
			}
		}
		rows = append(rows, row)
	}
	return rows
}

func (f tableFolder) mustEqualInDuckDB(t *testing.T, want []selected) {
	t.Helper()
	literal := func(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }
	script := "SET threads = 2; SET VARIABLE place = " + literal(string(f)) + `;
.read ../../examples/duckdb/rows.sql
CREATE MACRO cell(v) AS CASE WHEN typeof(v) = 'BLOB' THEN to_base64(v::VARCHAR::BLOB)
	WHEN typeof(v) LIKE '%ZONE' THEN replace(v::VARCHAR, '+00', '') ELSE v::VARCHAR END;
SELECT json_array(database || '.' || name, NULL) FROM tables;
`
	for _, table := range want {
		script += fmt.Sprintf("SELECT json_array(%s, _row) FROM (SELECT cell(COLUMNS(*)) FROM table_rows(%s, %s)) _row;\n",
			literal(table.fullName()), literal(table.database), literal(table.name))
	}
	duckdb := exec.CommandContext(t.Context(), testtool.Find(t, "duckdb"), "-list", "-noheader", "-bail")
	duckdb.Stdin, duckdb.Env = strings.NewReader(script), append(os.Environ(), "TZ=UTC")
	mustEqualInParquet(t, "DuckDB", duckdb, want)
}

// inDuckDB returns each row of a query's answer, by the columns' names.
func (f tableFolder) inDuckDB(t *testing.T, query string) (rows []map[string]string) {
	duckdb := exec.CommandContext(t.Context(), testtool.Find(t, "duckdb"), "-jsonlines", "-bail")
	duckdb.Stdin = strings.NewReader(fmt.Sprintf("SET threads = 2; SET VARIABLE place = '%s';\n.read ../../examples/duckdb/rows.sql\n%s;", f, query))
	output, err := duckdb.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v: %.3000s", query, err, output)
	}
	for line := range bytes.Lines(bytes.TrimPrefix(output, []byte("{\n"))) { // That is all of an answer of no rows.
		var row map[string]json.RawMessage
		check(t, json.Unmarshal(line, &row))
		rows = append(rows, map[string]string{})
		for column, value := range row {
			rows[len(rows)-1][column] = jsonCell(value)
		}
	}
	return rows
}

// Spark takes seconds over each table, so it reads those whose files differ most, and one of each kind of DDL.
var sparkDatabases = flag.String("spark", "every-type|added-defaults|odd-names|exchange-partition|swap-names|truncate", "a pattern for the databases that Spark reads")

func (f tableFolder) mustEqualInSpark(t *testing.T, want []selected) {
	spark := exec.CommandContext(t.Context(), testtool.Find(t, "spark-submit"), "--master", "local[2]", "--py-files", must(filepath.Abs("../../examples/spark/tables.py")),
		"--conf", "spark.ui.enabled=false", "--conf", "spark.sql.shuffle.partitions=2", "--conf", "spark.sql.session.timeZone=UTC",
		must(filepath.Abs("testdata/print_tables.py")), string(f), *sparkDatabases)
	spark.Dir, spark.Env = t.TempDir(), append(os.Environ(), "SPARK_LOCAL_IP=127.0.0.1", "PYTHONDONTWRITEBYTECODE=1")
	picked := regexp.MustCompile(*sparkDatabases)
	mustEqualInParquet(t, "Spark", spark, slices.DeleteFunc(slices.Clone(want), func(s selected) bool { return !picked.MatchString(s.database) }))
}
