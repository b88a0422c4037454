package tables

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"path/filepath"
	"testing"

	driver "github.com/go-sql-driver/mysql"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/lab/proc"
)

func TestFilesAndWebhooksOutlastCrashesAndChangesAmidRandomSQL(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "mysqld")
	testtool.Find(t, "duckdb")
	f, dir := startLab(t, "--set", "pullers.flags=[--sinks, none]").addFront(t), t.TempDir()
	host, s, random := f.startSinks(t, dir), f.createDatabase(t, "shop"), rand.New(rand.NewPCG(*seed, 2))
	s.run("CREATE DATABASE elsewhere; SET sql_mode = ''")
	s.run("CREATE TABLE t (id INT PRIMARY KEY, a INT) SELECT 1 AS id; CREATE TABLE u SELECT * FROM t; CREATE TABLE elsewhere.v LIKE t")
	s.run("CREATE TABLE never_dropped SELECT * FROM t")
	sinks := f.sinkToAll(t, dir)
	began := s.landed()
	play := func() {
		for range *statements / 8 {
			statement := expand("{statement}", random)
			_, err := s.conn.ExecContext(t.Context(), statement)
			if t.Logf("%s -- %v", statement, err); err != nil && !errors.As(err, new(*driver.MySQLError)) {
				t.FailNow()
			}
			s.run("COMMIT")
		}
	}
	for _, requests := range [][]string{
		nil,
		{fmt.Sprint("seek $name --to ", began)},
		// Only t matches. A full name would be refused as a typo if the sinks had passed a DROP of that table.
		{"change $name --remove-table '*.t*'", "change $name --add-table '*.t*'"},
		{"change $name --snapshot --parts 2"},
	} {
		before := s.landed()
		play()
		// The crash comes while the sinks are among those statements.
		sinks.shared.awaitWatermark(before + 1)
		host.Kill()
		host = f.startSinks(t, dir)
		for _, request := range requests {
			t.Log("request:", request)
			asked := must(f.store.GetTimestamp(t.Context()))
			f.expect(t, "for name in parquet shared; do fairfeed subscription --timeout 2m "+request+" --force; done")
			sinks.shared.awaitEpoch(asked)
		}
		play()
		if sinks.mustEqual(s); t.Failed() {
			return
		}
	}
}

// startSinks starts a process that runs only sinks.
func (f *front) startSinks(t *testing.T, dir string) *proc.Process { return f.serve(t, "only", dir) }

func (f *front) serve(t *testing.T, sinks, dir string) *proc.Process {
	address, log := proc.NewAddress(), filepath.Join(t.TempDir(), "log")
	host := must(proc.StartLogged(exec.Command(filepath.Join(bin, "fairfeed"), "serve", "--pd", f.pd, "--listen", address,
		"--sinks", sinks, "--sink-dir", dir, "--data-dir", t.TempDir()), log))
	t.Cleanup(func() {
		if err := host.Unprompted(); err != nil {
			t.Errorf("the process at %s ended by itself: %v\n%s", address, err, proc.LogTail(log))
		}
		host.Kill()
	})
	await(t, "a process runs sinks", func() bool {
		response, err := http.Get("http://" + address + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	return host
}
