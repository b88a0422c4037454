package tables

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/util/codec"

	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

// The product's tests prove little if the front is kinder than TiDB.
func TestTheFrontIsAsAwkwardAsTiDB(t *testing.T) {
	t.Parallel()
	f := startFront(t)
	s, store, seen := f.createDatabase(t, "d"), must(control.Dial(f.pd)), 0
	defer store.Close()
	// Commits are divided by "|". A definition is its id, its columns' ids with any state that is not public, and its partitions' ids.
	for _, step := range [][2]string{
		{"CREATE TABLE t (id INT PRIMARY KEY, n INT, KEY (n))", "4(1 2)"},
		{"INSERT INTO t VALUES (1, 1)", "put 4_i, put 4_r"},
		{"ALTER TABLE t ADD m INT DEFAULT 7", "4(1 2 3:1) | 4(1 2 3:2) | 4(1 2 3:3) | 4(1 2 3)"},
		{"ALTER TABLE t MODIFY m CHAR(1)", "4(1 2 3 4:1) | 4(1 2 3 4:2) | 4(1 2 3 4:3) | rewrite 4_r | 4(1 2 4 3:2) | 4(1 2 4 3:1) | 4(1 2 4 3:4) | 4(1 2 4)"},
		{"ALTER TABLE t DROP m; INSERT INTO t VALUES (2, 2); DELETE FROM t WHERE id = 2", "4(1 2 4:2) | put 4_i, put 4_r | 4(1 2 4:1) | delete 4_i, delete 4_r | 4(1 2 4:4) | 4(1 2)"},
		{"TRUNCATE t; INSERT INTO t VALUES (2, 2)", "9(1 2), undefine | put 9_i, put 9_r"},
		{"ALTER TABLE t PARTITION BY HASH (id) PARTITIONS 2", "9(1 2)[9] | 9(1 2)[9] | 9(1 2)[9] | put 11_i, put 11_r | 9(1 2)[11][12] | 13(1 2)[11][12], undefine"},
		{"CREATE TABLE u (id INT PRIMARY KEY, n INT, KEY (n))", "15(1 2)"},
		{"ALTER TABLE t EXCHANGE PARTITION p0 WITH TABLE u", "13(1 2)[11][12], 15(1 2) | 11(1 2), 13(1 2)[15][12], undefine"},
		{"DROP TABLE u", "11:2(1 2) | 11:1(1 2) | undefine"},
		{"CREATE TABLE v (id INT PRIMARY KEY /*T![clustered_index] NONCLUSTERED */); INSERT INTO v VALUES (1)", "19(1) | put 19_i, put 19_r"},
		{"UPDATE v SET id = 2", "delete 19_i, put 19_i, put 19_r"},
	} {
		f.runAhead(s, step[0])
		commits := must(store.Commits(t.Context(), seen))
		if got := summarize(commits); got != step[1] {
			t.Errorf("%s\n got %s\nwant %s", step[0], got, step[1])
		}
		seen += len(commits)
	}
	f.expect(t, "! fairfeed-lab sql --listen 127.0.0.1:0 --pd "+f.pd, "it has tables already")

	_, _ = s.conn.ExecContext(t.Context(), "CREATE TABLE places (at POINT)") // the front may end before MySQL answers
	await(t, "the front ends", func() bool { return !f.process.Running() })
	if log := proc.LogTail(f.log); f.process.Succeeded() || !strings.Contains(log, "column `at`: TiDB has no point") || !f.leftNothing() {
		t.Errorf("after a type that TiDB lacks, the front left %v and said: %s", must(os.ReadDir(f.dir)), log)
	}
}

func TestAKilledFrontLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	f := startFront(t)
	if f.leftNothing() {
		t.Fatal("the front has its data elsewhere")
	}
	f.process.Kill()
	await(t, "MySQL and its data are gone", f.leftNothing)
}

func (f *front) leftNothing() bool {
	conn, err := net.Dial("tcp", net.JoinHostPort(f.host, f.port))
	if err == nil {
		_ = conn.Close()
	}
	return err != nil && len(must(os.ReadDir(f.dir))) == 0
}

func await(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting until ", what)
		}
	}
}

func summarize(writes []control.Commit) string {
	var commits, words []string
	for i, w := range writes {
		if word := summarizeWrite(w); word != "" {
			words = append(words, word)
		}
		if len(words) > 0 && (i+1 == len(writes) || writes[i+1].StartTS != w.StartTS) {
			slices.Sort(words)
			commits, words = append(commits, strings.Join(words, ", ")), nil
		}
	}
	return strings.Join(commits, " | ")
}

// summarizeWrite leaves out all but the tables of the first database.
func summarizeWrite(w control.Commit) string {
	const database, lowestSystemID = 2, 1 << 47
	if rest, id, _ := codec.DecodeInt(w.Key[1:]); w.Key[0] == 't' && id < lowestSystemID {
		verb := "put"
		if w.Delete {
			verb = "delete"
		} else if w.Unfed {
			verb = "rewrite"
		}
		return fmt.Sprintf("%s %d%s", verb, id, rest[:2])
	}
	if hash, _, _ := bytes.Cut(tidbenc.TableKey(database, 0), []byte("Table:")); !bytes.HasPrefix(w.Key, append(hash, "Table:"...)) {
		return ""
	}
	if w.Delete {
		return "undefine"
	}
	var table tidbenc.Table
	must(0, json.Unmarshal(w.Value, &table))
	inState := func(id int64, state tidbenc.State) string {
		return strings.TrimSuffix(fmt.Sprint(id, ":", state), fmt.Sprint(":", tidbenc.StatePublic))
	}
	var columns []string
	for _, c := range table.Columns {
		columns = append(columns, inState(c.ID, c.State))
	}
	text := inState(table.ID, table.State) + "(" + strings.Join(columns, " ") + ")"
	for i := 0; table.Partition != nil && i < len(table.Partition.Definitions); i++ {
		text += fmt.Sprintf("[%d]", table.Partition.Definitions[i].ID)
	}
	return text
}
