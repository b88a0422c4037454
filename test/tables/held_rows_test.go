package tables

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

func TestASinkHoldsNothingThatIsWithheld(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "mysqld")
	dir := t.TempDir()
	f := startLab(t, "--set", fmt.Sprintf("pullers.flags=[--sink-dir, %q]", dir)).addFront(t)
	// start has answer give the status for each request that has rows.
	start := func(t *testing.T, name, statements, params string, answer func(body []byte) int) refillCase {
		c := refillCase{topics{front: f}, f.createDatabase(t, name)}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if body, _ := io.ReadAll(r.Body); bytes.Contains(body, []byte("visa")) { // The sink may have hung up.
				w.WriteHeader(answer(body))
			}
		}))
		t.Cleanup(server.Close)
		c.run("CREATE TABLE cards (id INT PRIMARY KEY, brand TEXT, pan TEXT); INSERT cards VALUES (1, 'visa', 'private');" + statements)
		c.ask("create", fmt.Sprintf("--table %[1]s.cards --sink '%[2]s/?receiver=%[1]s%[3]s'", name, server.URL, params))
		return c
	}
	t.Run("in its retries", func(t *testing.T) {
		var tried, isUp, leaked, delivered atomic.Bool
		c := start(t, "retried", "", "", func(body []byte) int {
			if tried.Store(true); !isUp.Load() {
				return http.StatusServiceUnavailable
			}
			leaked.CompareAndSwap(false, bytes.Contains(body, []byte("private")))
			delivered.Store(true)
			return http.StatusOK
		})
		await(t, "the sink tries the row", tried.Load)
		c.ask("change", "--force --columns '!pan'")
		isUp.Store(true)
		if await(t, "the row comes", delivered.Load); leaked.Load() {
			t.Error("the column was sent after the command had succeeded")
		}
	})
	t.Run("in its dead letters", func(t *testing.T) {
		c := start(t, "buried", "ALTER TABLE cards DROP pan", "&dead-letter=file:letters", func([]byte) int { return http.StatusUnprocessableEntity })
		await(t, "the status lists the row", func() bool { return c.describe().LackCount > 0 })
		var letter struct{ Value []byte }
		check(t, json.Unmarshal(must(os.ReadFile(must(filepath.Glob(filepath.Join(dir, "letters/buried/*.json")))[0])), &letter))
		if !bytes.Contains(letter.Value, []byte("visa")) || bytes.Contains(letter.Value, []byte("private")) {
			t.Errorf("the dead letter has %q", letter.Value)
		}
	})
}
