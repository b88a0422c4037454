package postgres

import (
	"errors"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// trigger returns the SQL that has body run on some occasion, such as "AFTER DELETE ON orders FOR EACH ROW".
func trigger(occasion, body string) string {
	kind := "TRIGGER"
	if strings.Contains(occasion, "DEFERRED") {
		kind = "CONSTRAINT TRIGGER"
	}
	return "CREATE FUNCTION own() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN " + body + "; END $$; CREATE " + kind + " own " + occasion + " EXECUTE FUNCTION own()"
}

var everyKey = keys.Share{Ranges: keys.Set{keys.Everything}}

func TestADeleteIsNeverDropped(t *testing.T) {
	for name, obstacle := range map[string]string{
		"bad data in a trigger": trigger("AFTER DELETE ON orders FOR EACH ROW", "PERFORM old.value::int; RETURN NULL"),
		"bad text in a trigger": trigger("AFTER DELETE ON orders FOR EACH ROW", `PERFORM convert_from('\xff', 'UTF8'); RETURN NULL`),
		"a trigger that skips":  trigger("BEFORE DELETE ON orders FOR EACH ROW", "RETURN NULL"),
		"a foreign key":         "CREATE TABLE notes (about text REFERENCES orders); INSERT INTO notes VALUES ('a')",
	} {
		t.Run(name, func(t *testing.T) {
			db := newDatabase(t)
			sinktest.Must(t, commit(db.open(asText, sinktest.Part(1)), 1, "a=old"))
			db.exec(obstacle)
			// The second is a refused put, whose older value must go.
			for i, change := range []string{"a", "a=\x00"} {
				part := sinktest.Part(uint64(2 + i))
				sinktest.PassRefused(&part)
				err := commit(db.open(asText, part), 2, change, "b=1")
				sinktest.Stops(t, err, `the row of key "a" at 1 cannot be deleted`)
			}
			w := db.open(asText, sinktest.Part(4))
			if errors.Join(w.Clear(everyKey, 0), w.Flush(at(2))) == nil {
				t.Error("a clear left the row")
			}
			db.expectWatermarks("1")
		})
	}
}

func TestAPutThatATriggerSkipsIsRefusedUnlessItChangesNothing(t *testing.T) {
	db := newDatabase(t)
	part := sinktest.Part(1)
	refused := sinktest.PassRefused(&part)
	w := db.open(asText, part)
	db.exec(trigger("BEFORE INSERT ON orders FOR EACH ROW", "RETURN CASE WHEN new.value <> 'skip' THEN new END"))
	db.exec("CREATE TRIGGER same BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()")
	sinktest.Must(t, commit(w, 1, "a=1", "b=1"), commit(w, 2, "a=1", "x=1", "b=skip"), w.Write(snapshot("c=skip", "d=1")), w.Flush(at(3)))
	db.expectRows("a=1", "d=1", "x=1")
	if got := strings.Join(refused(), " "); got != "b c" {
		t.Errorf("%q were refused", got)
	}
}

func TestARowThatATriggerAltersIsRefused(t *testing.T) {
	for _, c := range []struct{ alteration, refused, rows string }{
		{"new.value := 'other'", "a b c", "d=2 e=2"},
		{"new.value := NULL", "a b c", "d=2 e=2"},
		{"new.key := upper(new.key)", "a b c", "d=2 e=2"},
		{"new.commit_ts := 0", "a b c", "d=2 e=2"},
		{"new.note := 'seen'", "", "a=1 b=1 c=1 d=2 e=2"},
	} {
		t.Run(c.alteration, func(t *testing.T) {
			db := newDatabase(t)
			part := sinktest.Part(1)
			refused := sinktest.PassRefused(&part)
			db.exec("CREATE TABLE orders (" + ordersColumns + ", note text)")
			w := db.open(asText, part)
			sinktest.Must(t, commit(w, 1, "a=old"))
			db.exec(trigger("BEFORE INSERT OR UPDATE ON orders FOR EACH ROW", "IF new.value = '1' THEN "+c.alteration+"; END IF; RETURN new"))
			sinktest.Must(t, commit(w, 2, "a=1", "b=1", "d=2"), w.Write(snapshot("c=1", "e=2")), w.Flush(at(3)))
			db.expectRows(strings.Fields(c.rows)...)
			if got := strings.Join(refused(), " "); got != c.refused {
				t.Errorf("%q were refused, want %q", got, c.refused)
			}
		})
	}
}

func TestATableWithATriggerTakesEveryFormat(t *testing.T) {
	for _, format := range []string{"bytes", "text", "json"} {
		t.Run(format, func(t *testing.T) {
			db := newDatabase(t)
			w := db.open("table=orders&create-table=true&key-format="+format+"&value-format="+format, sinktest.Part(1))
			db.exec(trigger("BEFORE INSERT OR UPDATE ON orders FOR EACH ROW", "RETURN new"))
			sinktest.Must(t, commit(w, 1, `{"b":1, "a":2}=[1.0]`, "1=null", "2"), w.Write(snapshot("1=2", `""=""`)), w.Flush(at(2)))
			db.expect("SELECT count(*)::text FROM orders", "3")
		})
	}
}

func TestNoRowIsBlamedForTheTablesFault(t *testing.T) {
	for name, fault := range map[string]string{
		"a trigger that refuses every statement": trigger("BEFORE INSERT ON orders", "RAISE 'closed for maintenance'"),
		"a sequence that has run out":            "CREATE SEQUENCE few MAXVALUE 2; SELECT setval('few', 2); ALTER TABLE orders ADD n int DEFAULT nextval('few')",
	} {
		t.Run(name, func(t *testing.T) {
			db := newDatabase(t)
			part := sinktest.Part(1)
			refused := sinktest.PassRefused(&part)
			w := db.open(asText, part)
			db.exec(fault)
			if err := commit(w, 1, "a=1", "b=1"); err == nil || destination.IsPermanent(err) || len(refused()) > 0 {
				t.Errorf("got %v, and %q were refused", err, refused())
			}
		})
	}
}

func TestNoRowIsBlamedWhenTransactionIDsRunOut(t *testing.T) {
	t.Parallel()
	db := newDatabaseOn(t, startServer(t, "fsync=off", "max_prepared_transactions=1"))
	sinktest.Must(t, commit(db.open(asText, sinktest.Part(1)), 1, "a=old", "b=old"))
	sinktest.Must(t, db.server.Age(t.Context(), 50))
	db.conn = db.connect()
	part := sinktest.Part(2)
	refused := sinktest.PassRefused(&part)
	w := db.open(asText, part)
	// The writer's transaction gets its id, and then others take the rest.
	sinktest.Must(t, w.Clear(keys.Share{}, 0))
	db.await(sinkHasWritten)
	for err := error(nil); err == nil; {
		_, err = db.conn.Exec(t.Context(), "SELECT pg_current_xact_id()")
	}
	err := commit(w, 2, "a=new", "b")
	sinktest.Fails(t, err, "wraparound")
	if destination.IsPermanent(err) || len(refused()) > 0 {
		t.Errorf("got %v, and %q were refused", err, refused())
	}
	db.expectWatermarks("1")
}

func TestNoErrorQuotesAValue(t *testing.T) {
	const value = "4111 1111"
	for name, sql := range map[string]string{
		"a generated column": "ALTER TABLE orders ADD n bigint GENERATED ALWAYS AS (value::bigint) STORED",
		"an index":           "CREATE INDEX ON orders ((value::bigint))",
		"a trigger":          trigger("AFTER INSERT ON orders FOR EACH ROW", "RAISE 'not %', new.value USING CONSTRAINT = new.value"),
		"a borrowed code":    trigger("AFTER INSERT ON orders FOR EACH ROW", "RAISE insufficient_privilege USING MESSAGE = new.value"),
		"a built statement":  trigger("AFTER INSERT ON orders FOR EACH ROW", "EXECUTE format('TABLE %I', new.value)"),
		"the commit":         trigger("AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW", "PERFORM new.value::bigint; RETURN NULL"),
	} {
		t.Run(name, func(t *testing.T) {
			db := newDatabase(t)
			part := sinktest.Part(1)
			part.Refuse = func(_ *change.Change, reason error) error { return reason }
			w := db.open(asText, part)
			db.exec(sql)
			err := commit(w, 1, "a="+value)
			sinktest.Fails(t, err, "SQLSTATE")
			if quoting, _ := errors.AsType[destination.Quoting](err); strings.Contains(err.Error(), value) || !strings.Contains(quoting.Full, value) {
				t.Errorf("a log would get %q, and a dead letter %q", err, quoting.Full)
			}
		})
	}
}
