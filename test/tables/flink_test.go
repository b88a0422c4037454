package tables

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

// flinkColumns has each column's type in MySQL. Then, for canal-json and for Debezium, its type in Flink, and what MySQL must select to print the same.
var flinkColumns = []struct {
	name, sqlType   string
	canal, debezium [2]string
}{
	{"id", "INT", [2]string{"INT", "id"}, [2]string{"INT", "id"}},
	{"big", "BIGINT UNSIGNED", [2]string{"DECIMAL(20)", "big"}, [2]string{"DECIMAL(20)", "big"}},
	{"price", "DECIMAL(30,4)", [2]string{"DECIMAL(30,4)", "price"}, [2]string{"DECIMAL(30,4)", "price"}},
	{"ratio", "DOUBLE", [2]string{"DOUBLE", "ratio"}, [2]string{"DOUBLE", "ratio"}},
	{"note", "VARCHAR(40)", [2]string{"STRING", "note"}, [2]string{"STRING", "note"}},
	{"raw", "VARBINARY(9)", [2]string{"STRING", "CONVERT(raw USING latin1)"}, [2]string{"BYTES", "CONVERT(raw USING utf8mb4)"}},
	{"state", "ENUM('new', 'paid')", [2]string{"INT", "state + 0"}, [2]string{"STRING", "state"}},
	{"flag", "BIT(1)", [2]string{"INT", "flag + 0"}, [2]string{"BOOLEAN", "ELT(flag + 1, 'FALSE', 'TRUE')"}},
	{"born", "DATE", [2]string{"DATE", "born"}, [2]string{"INT", "DATEDIFF(born, '1970-01-01')"}},
	{"seen", "DATETIME(6)", [2]string{"TIMESTAMP(6)", "seen"}, [2]string{"BIGINT", "TIMESTAMPDIFF(MICROSECOND, '1970-01-01', seen)"}},
	{"stamp", "TIMESTAMP(3) NULL", [2]string{"TIMESTAMP(3)", "stamp"}, [2]string{"TIMESTAMP_LTZ(3)", "stamp"}},
	{"doc", "JSON", [2]string{"STRING", "doc"}, [2]string{"STRING", "doc"}},
}

func TestFlinkReadsTopicsIntoTheRightTable(t *testing.T) {
	t.Parallel()
	python := testtool.Find(t, "flink-python")
	k := startTopics(t)
	s := k.createDatabase(t, "shop")
	var definitions []string
	for _, c := range flinkColumns {
		definitions = append(definitions, c.name+" "+c.sqlType)
	}
	const values = `18446744073709551615, 12345678901234567890123456.789, 0.25, 'a "🦊" \\ é', 'é', 'paid', 1, '1969-07-20', '1492-10-12 02:00:00.000450', '2030-12-25 18:30:00.125', '{"a": [1, null]}'`
	s.run(fmt.Sprintf(`SET time_zone = '+00:00'; CREATE TABLE orders (%s, PRIMARY KEY (id) /*T![clustered_index] NONCLUSTERED */); CREATE TABLE next LIKE orders;
		INSERT INTO orders VALUES (1, %[2]s), (90, %[2]s); INSERT INTO next VALUES (1, %[2]s), (2, %[2]s), (3, %[2]s), (4, %[2]s)`, strings.Join(definitions, ", "), values))
	sinks := map[string][2]string{
		"canal":    {"canal-json", "canal-json"},
		"schemas":  {"debezium", "debezium-json+schema"},
		"payloads": {"debezium&debezium-disable-schema=true&debezium-decimal-handling-mode=string", "debezium-json+schema"},
		"bare":     {"debezium&schemas=false", "debezium-json"},
	}
	for name, sink := range sinks {
		k.create(s, name, "{table}?protocol="+sink[0])
	}
	for name := range sinks {
		k.awaitSink(t, name, s.landed())
	}
	s.run(`TRUNCATE orders; INSERT INTO orders (id) VALUES (1), (91); RENAME TABLE orders TO aside, next TO orders; INSERT INTO orders (id) VALUES (5);
		UPDATE orders SET note = NULL, price = -0.5 WHERE id = 1; UPDATE orders SET id = id + 1 ORDER BY id DESC; DELETE FROM orders WHERE id = 4`)

	flink, want, dir := exec.CommandContext(t.Context(), python, "testdata/flink_rows.py", k.addresses), []string(nil), t.TempDir()
	for name, sink := range sinks {
		k.awaitSink(t, name, s.landed())
		topic := name + ".orders"
		check(t, k.kafka.AwaitMarkers(t.Context(), topic))
		var columns, selected []string
		for _, c := range flinkColumns {
			as := map[bool][2]string{true: c.canal, false: c.debezium}[name == "canal"]
			columns, selected = append(columns, quote(c.name)+" "+as[0]), append(selected, as[1])
		}
		flink.Args = append(flink.Args, fmt.Sprintf("%s:%s:%s, PRIMARY KEY (id) NOT ENFORCED", topic, sink[1], strings.Join(columns, ", ")))
		for _, row := range s.query("SELECT " + strings.Join(selected, ", ") + " FROM orders") {
			want = append(want, topic+"\t"+strings.ReplaceAll(strings.Join(row, "|"), null, "NULL"))
		}
	}
	var log strings.Builder
	flink.Stderr, flink.Env = &log, append(os.Environ(), "FLINK_LOG_DIR="+dir, "PYTHONIOENCODING=utf-8")
	output, err := flink.Output()
	if err != nil {
		t.Fatalf("%v: %s", err, &log)
	}
	compareLines(t, "Flink", strings.Split(strings.TrimSpace(string(output)), "\n"), want)
}
