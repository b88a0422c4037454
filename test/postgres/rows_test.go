package postgres

import (
	"encoding/hex"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

func TestRowsAndTheirPositionAppearTogether(t *testing.T) {
	db := newDatabase(t)
	w := db.open(asText, sinktest.Part(1))
	sinktest.Must(t, w.Write(snapshot("a=1", "b=2")), w.Flush(destination.Checkpoint{Position: []byte("scanning"), ResumeTS: 5}))
	db.expectRows("a=1", "b=2")
	db.expectWatermarks("0")

	sinktest.Must(t, commit(w, 10, "a", "b=3", "c=", "b=4", "unknown"), w.Write(sinktest.Changes(manyPuts()...)))
	db.expectRows("b=4", "c=")
	db.expectWatermarks("10")

	w.Close()
	if last := db.open(asText, sinktest.Part(2)).Last(); fmt.Sprint(last) != fmt.Sprint(at(10)) {
		t.Errorf("the next writer resumes from %+v", last)
	}
	db.expectRows("b=4", "c=")
}

// The keys and bounds include bytes that are awkward for a text column. Each writer may crash before it flushes.
func TestTheTableEqualsAModel(t *testing.T) {
	for format, asBytes := range map[string]string{"bytes": "key", "text": "convert_to(key, 'UTF8')"} {
		t.Run(format, func(t *testing.T) {
			db := newDatabase(t)
			params, session := "table=orders&create-table=true&value-format=text&key-format="+format, uint64(1)
			w, committed := db.open(params, sinktest.Part(session)), map[string]string{}
			word := func(letters ...string) *rapid.Generator[string] {
				return rapid.Map(rapid.SliceOfN(rapid.SampledFrom(letters), 1, 2), func(l []string) string { return strings.Join(l, "") })
			}
			key, bound := word("A", "b", "~", "\x7f", "é", "世"), word("", "A", "b", "~", "\x00", "\xc3", "é", "\xff")
			ops := rapid.SampledFrom([]fairfeedv1.Change_Op{fairfeedv1.Change_PUT, fairfeedv1.Change_SNAPSHOT, fairfeedv1.Change_DELETE})
			rapid.Check(t, func(r *rapid.T) {
				defer func() { // Rapid may abandon a run at any draw, so each run ends with a crash.
					w.Close()
					session++
					w = db.open(params, sinktest.Part(session))
				}()
				for range 4 {
					model := maps.Clone(committed)
					if rapid.Bool().Draw(r, "clear") {
						ranges := keys.NewSet(keys.NewRange([]byte(bound.Draw(r, "start")), []byte(bound.Draw(r, "end"))))
						cleared := rapid.SampledFrom([]keys.Share{{Ranges: ranges}, {HashedRanges: ranges, Part: 1, Parts: 2}}).Draw(r, "cleared")
						maps.DeleteFunc(model, func(key, _ string) bool { return cleared.Contains([]byte(key)) })
						sinktest.Must(t, w.Clear(cleared, 0))
					}
					var changes []change.Change
					for _, op := range rapid.SliceOfN(ops, 0, 30).Draw(r, "ops") {
						c := change.Change{Key: []byte(key.Draw(r, "key")), Value: fmt.Append(nil, session, "/", len(changes)), Op: op}
						if model[string(c.Key)] = string(c.Value); op == fairfeedv1.Change_DELETE {
							delete(model, string(c.Key))
						}
						changes = append(changes, c)
					}
					sinktest.Must(t, w.Write(slices.Values(changes)))
					if rapid.IntRange(0, 5).Draw(r, "crash") == 0 {
						return
					}
					sinktest.Must(t, w.Flush(at(session)))
					committed = model
					var want []string
					for _, key := range slices.Sorted(maps.Keys(model)) {
						want = append(want, hex.EncodeToString([]byte(key))+"="+model[key])
					}
					if got := db.query("SELECT encode(" + asBytes + ", 'hex') || '=' || value FROM orders ORDER BY key"); !slices.Equal(got, want) {
						r.Fatalf("the table holds %v, want %v", got, want)
					}
				}
			})
		})
	}
}

func TestASnapshotsRowsReplaceThoseThatArePresent(t *testing.T) {
	for name, collation := range map[string]string{"by bytes": "C", "by language": "und-x-icu"} {
		t.Run(name, func(t *testing.T) {
			db := newDatabase(t)
			db.exec(`CREATE TABLE orders (key text COLLATE "` + collation + `" PRIMARY KEY, value text, commit_ts bigint)`)
			var puts, rows []string
			for i := range 3000 {
				key := fmt.Sprintf("%c%04d", "aB"[i%2], i)
				if rows = append(rows, key+"=row"); i%7 == 0 || i > 2000 {
					puts = append(puts, key+"=put")
				}
			}
			w := db.open(asText, sinktest.Part(1))
			sinktest.Must(t, commit(w, 1, puts...), w.Write(snapshot(rows...)), w.Flush(at(2)))
			db.expect("SELECT count(*) || ' of ' || value FROM orders GROUP BY value", "3000 of row")
			// Only an upsert leaves a lock on the row that it writes.
			sinktest.Must(t, w.Write(snapshot(manyPuts()...)), w.Flush(at(3)))
			db.expect("SELECT count(*)::text FROM orders WHERE key LIKE 'many/%' AND xmax <> '0'", "0")
		})
	}
}

func TestClearTakesAnyNumberOfRows(t *testing.T) {
	db := newDatabase(t)
	w := db.open(asText, sinktest.Part(1))
	sinktest.Must(t, commit(w, 1, append(manyPuts(), "other=1")...))
	db.expect("SELECT count(*)::text FROM orders", "40001")
	sinktest.Must(t, w.Clear(keys.Share{Ranges: keys.NewSet(keys.Prefix([]byte("many/")))}, 0), commit(w, 2, "many/new=2"))
	db.expectRows("many/new=2", "other=1")
}

func TestBytesAreKeptAsTheyAre(t *testing.T) {
	db := newDatabase(t)
	w := db.open("table=orders&create-table=true", sinktest.Part(1))
	sinktest.Must(t, w.Write(snapshot("\x00\xff=\\x\x00", "empty=")), commit(w, 1, "\xfe=\n\x00"))
	db.expect("SELECT encode(key, 'hex') || '=' || encode(value, 'hex') FROM orders ORDER BY key", "00ff=5c7800", "656d707479=", "fe=0a00")
}

func TestKeysThatAreEqualAsJSONStayApart(t *testing.T) {
	db := newDatabase(t)
	w := db.open("table=orders&create-table=true&key-format=json&value-format=json", sinktest.Part(1))
	sinktest.Must(t, w.Write(snapshot(`{"id":1}={"n":1}`)), commit(w, 1, `{"id": 1}={"n":2}`, `{"id":2}=null`))
	const query = "SELECT (key->>'id') || '=' || value::text FROM orders ORDER BY key_bytes"
	db.expect(query, `1={"n": 2}`, `1={"n": 1}`, "2=null")
	sinktest.Must(t, commit(w, 2, `{"id":1}`, "not JSON"))
	db.expect(query, `1={"n": 2}`, "2=null")
}

func TestWhatPostgreSQLCannotHoldStopsTheSinkAndNamesTheKey(t *testing.T) {
	incompressible := make([]byte, 3000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(incompressible)
	long := "long" + hex.EncodeToString(incompressible)
	for name, c := range map[string]struct{ formats, row, key, reason string }{
		"NUL in a value":     {"value-format=text", "bad=a\x00b", `"bad"`, "not valid text"},
		"NUL in a key":       {"key-format=text", "b\x00d=1", `"b\x00d"`, "not valid text"},
		"not UTF-8":          {"value-format=text", "bad=\xff", `"bad"`, "not valid text"},
		"not JSON":           {"value-format=json", "bad={", `"bad"`, "invalid input syntax"},
		"NUL within JSON":    {"value-format=json", `bad="\u0000"`, `"bad"`, "Unicode escape"},
		"an oversized key":   {"", long + "=1", `"` + long[:100], "index row"},
		"a user's own check": {"", "forbidden=1", `"forbidden"`, "check constraint"},
	} {
		t.Run(name, func(t *testing.T) {
			db := newDatabase(t)
			params, rows := "table=orders&create-table=true&"+c.formats, []string{"a=1", "aa=1", c.row, "y=1", "z=1"}
			w := db.open(params, sinktest.Part(1))
			db.exec("ALTER TABLE orders ADD CHECK (key <> 'forbidden')")
			err := commit(w, 1, rows...)
			sinktest.Stops(t, err, "key "+c.key)
			sinktest.Stops(t, err, c.reason)

			w = db.open(params, sinktest.Part(2))
			sinktest.Must(t, w.Write(snapshot(rows...)))
			sinktest.Stops(t, w.Flush(at(1)), "key "+c.key)
			db.expect("SELECT count(*)::text FROM orders", "0")

			// Once the row is deleted in the store, nothing is in the way.
			key, _, _ := strings.Cut(c.row, "=")
			sinktest.Must(t, commit(db.open(params, sinktest.Part(3)), 2, append(rows, key)...))
			db.expect("SELECT count(*)::text FROM orders", "4")
		})
	}
}

func TestANameIsNeverTakenForSQL(t *testing.T) {
	db := newDatabase(t)
	db.exec(`CREATE SCHEMA "My ""Shop"`)
	params := "create-table=true&key-format=text&table=" + url.QueryEscape(`My "Shop.%s'); $guard$ $1 --`)
	w := db.open(params, sinktest.Part(1))
	sinktest.Must(t, w.Write(snapshot("a=1", "b=1")), commit(w, 1, "c=1"), w.Clear(keys.Share{Ranges: keys.NewSet(keys.Prefix([]byte("a")))}, 0), commit(w, 2, "b"))
	db.expect(`SELECT key FROM "My ""Shop"."%s'); $guard$ $1 --"`, "c")
	db.exec(`TRUNCATE "My ""Shop"."%s'); $guard$ $1 --"`)
}

func TestATableMayHaveTheUsersOwnColumnsAndCollation(t *testing.T) {
	db := newDatabase(t)
	db.exec(`CREATE TABLE orders (note text DEFAULT 'new', value jsonb, key text COLLATE "und-x-icu" PRIMARY KEY, commit_ts bigint,
		total int GENERATED ALWAYS AS ((value->>'total')::int) STORED)`)
	w := db.open("table=orders&key-format=text&value-format=json", sinktest.Part(1))
	sinktest.Must(t, w.Write(snapshot(`a={"total":1}`, `B={"total":2}`)), w.Flush(at(1)))
	db.exec("UPDATE orders SET note = 'seen'")
	sinktest.Must(t, w.Clear(keys.Share{Ranges: keys.NewSet(keys.Range{Start: "A", End: "Z"})}, 0), commit(w, 2, `a={"total":3}`))
	db.expect("SELECT concat_ws(' ', key, total, note) FROM orders", "a 3 seen")
}
