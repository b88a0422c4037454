package postgres

import (
	"fmt"
	"os"
	"regexp"
	"testing"

	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

func TestTheManualsReadersAreRightWhileTheTableIsRewritten(t *testing.T) {
	manual, err := os.ReadFile("../../docs/raw-keys.md")
	sinktest.Must(t, err)
	query := regexp.MustCompile(`(?s)SELECT \(SELECT sum.*?;`).Find(manual)
	begin := regexp.MustCompile(`BEGIN ISOLATION.*;`).Find(manual)
	if query == nil || begin == nil {
		t.Fatal("the manual lacks its query or its transaction")
	}
	for opening, afterAlter := range map[string]string{"BEGIN;": "70 t", string(begin): "70 t", "BEGIN ISOLATION LEVEL REPEATABLE READ;": " f"} {
		for rewrite, want := range map[string]string{
			"ALTER TABLE orders ADD total numeric GENERATED ALWAYS AS ((value->>'total')::numeric) STORED": afterAlter,
			"TRUNCATE orders": " f",
		} {
			t.Run(opening+rewrite, func(t *testing.T) {
				db := newDatabase(t)
				sinktest.Must(t, commit(db.open("table=orders&create-table=true&value-format=json", sinktest.Part(1)), 1, `a={"total": 70}`))
				reader, rewriter := db.connect(), db.connect()
				_, err := rewriter.Exec(t.Context(), "BEGIN; "+rewrite)
				sinktest.Must(t, err)
				var got string
				read := inBackground(func() error {
					if _, err := reader.Exec(t.Context(), opening); err != nil {
						return err
					}
					results, err := reader.PgConn().Exec(t.Context(), string(query)).ReadAll()
					if err == nil {
						got = fmt.Sprintf("%s %s", results[0].Rows[0][0], results[0].Rows[0][1])
					}
					return err
				})
				db.await(fmt.Sprintf("SELECT '' WHERE pg_blocking_pids(%d) <> '{}'", reader.PgConn().PID()))
				_, err = rewriter.Exec(t.Context(), "COMMIT")
				sinktest.Must(t, err, awaitError(t, read))
				if got != want {
					t.Errorf("the total and whole are %q, want %q", got, want)
				}
			})
		}
	}
}

func TestAReaderInRepeatableReadWhoTakesNoLockIsRightAfterARewrite(t *testing.T) {
	for _, rewrite := range []string{"ALTER TABLE orders ADD size integer GENERATED ALWAYS AS (length(value)) STORED", "TRUNCATE orders"} {
		t.Run(rewrite, func(t *testing.T) {
			db := newDatabase(t)
			sinktest.Must(t, commit(db.open(asText, sinktest.Part(1)), 1, "a=1"))
			rewriter := db.connect()

			// One who has seen the watermark may go on to read the rows.
			db.exec("BEGIN ISOLATION LEVEL REPEATABLE READ")
			db.expectWatermarks("1")
			_, err := rewriter.Exec(t.Context(), "SET LOCAL lock_timeout = '50ms'; "+rewrite)
			sinktest.Fails(t, err, "lock timeout")

			db.exec("COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
			_, err = rewriter.Exec(t.Context(), rewrite)
			sinktest.Must(t, err)
			db.expectRows()
			db.expectWatermarks("0")
		})
	}
}
