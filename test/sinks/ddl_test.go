package sinks

import (
	"encoding/base64"
	"fmt"
	"maps"
	"testing"

	"github.com/tikv/client-go/v2/util/codec"

	"github.com/fairfeed/fairfeed/test/kafkaserver"
)

// TestSinksOfRawKeysFollowADropAndAnImport keeps a copy of two tables' keys from each kind of sink.
func TestSinksOfRawKeysFollowADropAndAnImport(t *testing.T) {
	t.Parallel()
	const params = "key-format=base64&flush-interval=100ms"
	r := startRig(t, "testdata/sink-source.yaml", []string{"pullers.flags=[]", "pullers.memory_gib=4", "writes=[]"})
	field := func(hash, name string) string {
		return string(codec.EncodeBytes(codec.EncodeUint(codec.EncodeBytes([]byte("m"), []byte(hash)), 'h'), []byte(name)))
	}
	define := func(id int, more string) {
		r.put(field("DB:1", fmt.Sprint("Table:", id)), fmt.Sprintf(`{"id":%d,"name":{"O":"t%[1]d"},"cols":[{"id":1,"state":5}],%s}`, id, more))
	}
	rows := func(id int64, value string) table {
		rows := table{}
		for handle := range int64(6) {
			rows[string(codec.EncodeInt(append(codec.EncodeInt([]byte("t"), id), "_r"...), handle))] = value
		}
		return rows
	}
	r.put(field("DBs", "DB:1"), `{"id":1,"db_name":{"O":"shop"},"state":5}`)
	define(2, `"state":5`)
	define(3, `"state":5`)

	decode := func(key string) string { return string(must(base64.StdEncoding.DecodeString(key))) }
	byVersions := func(deliveries []delivery) table {
		for _, d := range deliveries {
			for i := range d.rows {
				d.rows[i].key = []byte(decode(string(d.rows[i].key)))
			}
		}
		return follow(deliveries)
	}
	hook, files := startReceiver(r, direct), directory{r.fileDir}
	uris := map[string]string{"hook": hook.uri("ddl", params), "files": files.uri("ddl", params)}
	copies := map[string]func() table{
		"hook": func() table { return byVersions(hook.deliveries("ddl")) }, "files": func() table { return byVersions(files.deliveries("ddl")) },
	}
	if have(t, "kcat", kafkaserver.Program) {
		kafka := startKafka(r, direct)
		uris["kafka"], copies["kafka"] = kafka.uri("ddl", params), func() table {
			rows := table{}
			for key, value := range kafka.compacted("ddl") {
				rows[decode(key)] = value
			}
			return rows
		}
	}
	if db := startPostgres(r, direct); db != nil {
		uris["postgres"], copies["postgres"] = db.uri("ddl", ""), func() table {
			rows := table{}
			must(db.tryRead(t.Context(), "ddl", func(row record) { rows[string(row.key)] = string(row.value) }))
			return rows
		}
	}
	for name, uri := range uris {
		r.run("subscription", "create", name, "--prefix", "t", "--sql-keys-only", "--parts", "2", "--sink", uri)
	}
	expect := func(step string, tables ...table) {
		want := table{}
		for _, rows := range tables {
			maps.Copy(want, rows)
		}
		for name, read := range copies {
			if r.awaitDelivery(name); !maps.Equal(read(), want) {
				t.Fatalf("after %s, %s has %q, want %q", step, name, read(), want)
			}
		}
	}

	written, imported := rows(2, "written"), rows(3, "imported")
	for key, value := range written {
		r.put(key, value)
	}
	expect("some puts", written)
	define(3, `"state":5,"mode":1`)
	check(r.store.Ingest(t.Context(), 1, imported))
	define(3, `"state":5`)
	expect("an import", written, imported)
	define(2, `"state":2`)
	expect("a drop", imported)
	define(2, `"state":5`)
	expect("a recovery", written, imported)
}
