package tables

import (
	"cmp"
	"database/sql"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	_ "github.com/go-sql-driver/mysql"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/lab/proc"
)

// front is a lab with a running `fairfeed-lab sql`.
type front struct {
	*lab
	process    *proc.Process
	host, port string
	// dir is its TMPDIR.
	dir, log string
	db       *sql.DB
}

func startFront(t *testing.T, options ...string) *front {
	testtool.Find(t, "mysqld")
	return startLab(t).addFront(t, options...)
}

func (l *lab) addFront(t *testing.T, options ...string) *front {
	address := proc.NewAddress()
	// A socket's path is limited to 107 bytes, which the test's own directory can exceed.
	f := &front{lab: l, dir: must(os.MkdirTemp("", "front")), log: filepath.Join(t.TempDir(), "front.log")}
	f.host, f.port, _ = net.SplitHostPort(address)
	cmd := exec.Command(filepath.Join(bin, "fairfeed-lab"), append([]string{"sql", "--pd", f.pd, "--listen", address}, options...)...)
	cmd.Env = append(os.Environ(), "TMPDIR="+f.dir)
	f.process = must(proc.StartLogged(cmd, f.log))
	f.db = must(sql.Open("mysql", "root@tcp("+address+")/?multiStatements=true&interpolateParams=true"))
	f.db.SetMaxIdleConns(0) // so that no session has another's settings
	t.Cleanup(func() {
		_ = f.db.Close()
		f.process.Terminate()
		<-f.process.Done()
		if _ = os.RemoveAll(f.dir); t.Failed() {
			t.Log(proc.LogTail(f.log))
		}
	})
	for !strings.Contains(proc.LogTail(f.log), "Ready") {
		if time.Sleep(50 * time.Millisecond); !f.process.Running() {
			t.FailNow()
		}
	}
	return f
}

// session is a client of the front, in a database of its own.
type session struct {
	t        *testing.T
	conn     *sql.Conn
	database string
}

func (f *front) createDatabase(t *testing.T, database string) *session {
	conn, err := f.db.Conn(t.Context())
	check(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	s := &session{t, conn, database}
	s.run("CREATE DATABASE " + quote(database) + "; USE " + quote(database))
	return s
}

func quote(name string) string { return "`" + strings.ReplaceAll(name, "`", "``") + "`" }

func (s *session) run(statements string) {
	s.t.Helper()
	_, err := s.conn.ExecContext(s.t.Context(), statements)
	check(s.t, err)
}

// null stands for SQL's NULL among texts.
const null = "\x00NULL"

func (s *session) query(query string, args ...any) (all [][]string) {
	s.t.Helper()
	rows, err := s.conn.QueryContext(s.t.Context(), query, args...)
	check(s.t, err)
	defer rows.Close()
	cells := make([]any, len(must(rows.Columns())))
	for i := range cells {
		cells[i] = new(sql.NullString)
	}
	for rows.Next() {
		check(s.t, rows.Scan(cells...))
		row := slices.Repeat([]string{null}, len(cells))
		for i, cell := range cells {
			if cell := cell.(*sql.NullString); cell.Valid {
				row[i] = cell.String
			}
		}
		all = append(all, row)
	}
	check(s.t, rows.Err())
	return all
}

// landed returns a timestamp by which the store has all that MySQL has committed.
func (s *session) landed() (ts uint64) {
	s.t.Helper()
	check(s.t, s.conn.QueryRowContext(s.t.Context(), "CALL sys.landed()").Scan(&ts))
	return ts
}

// runAhead has MySQL commit all the statements before the front sees any, so that it commits rows between a DDL's last steps.
func (f *front) runAhead(s *session, statements string) {
	f.process.Pause()
	await(s.t, "the front is paused", f.process.Paused)
	_, err := s.conn.ExecContext(s.t.Context(), statements)
	f.process.Resume()
	check(s.t, err)
	s.landed()
}

// exactForms is by type. A plain SELECT rounds a FLOAT to six digits, and pads for ZEROFILL.
var exactForms = map[string]string{"FLOAT": "CAST(%s AS DOUBLE)", "BIT": "%s + 0", "YEAR": "%s + 0", "INT": "%s + 0", "DECIMAL": "%s + 0"}

// dump has a line for each column, each part of an index, each partition and each row in the database.
func (s *session) dump() (lines []string) {
	const its = " WHERE table_schema = DATABASE() AND table_name = ?"
	for _, table := range s.query("SHOW FULL TABLES WHERE table_type = 'BASE TABLE'") {
		name := table[0]
		var selected, types []string
		for _, c := range s.query(`SELECT ordinal_position - 1, column_name, UPPER(data_type), IF(is_nullable = 'YES', 'true', 'false'), extra
			FROM information_schema.columns`+its+" ORDER BY 1", name) {
			if lines = append(lines, line(name, "column", c[:4]...)); strings.Contains(c[4], "VIRTUAL") {
				continue
			}
			selected, types = append(selected, fmt.Sprintf(cmp.Or(exactForms[c[2]], "%s"), quote(c[1]))), append(types, c[2])
		}
		for _, part := range s.query("SELECT index_name, IF(non_unique, 'false', 'true'), seq_in_index - 1, IFNULL(column_name, '') FROM information_schema.statistics"+its, name) {
			lines = append(lines, line(name, "index", part...))
		}
		for _, partition := range s.query("SELECT IFNULL(partition_name, '') FROM information_schema.partitions"+its, name) {
			from := quote(name)
			if partition[0] != "" {
				lines, from = append(lines, line(name, "partition", partition[0])), from+" PARTITION ("+quote(partition[0])+")"
			}
			for _, row := range s.query("SELECT " + strings.Join(selected, ", ") + " FROM " + from) {
				for i := range row {
					row[i] = canonical(types[i], row[i])
				}
				lines = append(lines, line(name, "row "+partition[0], row...))
			}
		}
	}
	return lines
}

func line(table, kind string, fields ...string) string {
	return fmt.Sprintf("%s %s %q", table, kind, fields)
}

// canonical returns one spelling for a value that has several.
func canonical(sqlType, text string) string {
	switch {
	case text == null:
	case sqlType == "FLOAT":
		return fmt.Sprint(float32(must(strconv.ParseFloat(text, 32))) + 0) // TiDB has no negative zero
	case sqlType == "DOUBLE":
		return fmt.Sprint(must(strconv.ParseFloat(text, 64)) + 0)
	case strings.Contains(sqlType, "TIME") && strings.Contains(text, "."): // more digits can be added with no rewrite
		return strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
	case sqlType == "JSON": // MySQL puts shorter keys first
		var document any
		decoder := json.NewDecoder(strings.NewReader(text))
		decoder.UseNumber()
		must(0, decoder.Decode(&document))
		return string(must(json.Marshal(document)))
	}
	return text
}
