package ticdc

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/sink"
)

const canal = "kafka://k/t?protocol=canal-json"

func TestChangefeedsAreTranslated(t *testing.T) {
	for _, test := range []struct{ uri, config, want string }{
		{"mysql://db/", "[filter]\nrules = ['a.*', ' !a.b', '!a.c*']", "[a.* !a.b !a.c*] [] [] [] mysql://root@db/?sslmode=prefer&adopt=true"},
		{"mysql://db/", "[filter]\nrules = ['a.*', '!a.c*']", "Choose: these rules withhold data"},
		{"mysql://u:hunter2@db:3/x?ssl-ca=/ca&time-zone=", "", "[*.*] [] [] [] mysql://u@db:3/?password=secret:n-password&ca=secret:n-ca&adopt=true"},
		{"mysql://db/", "[[sink.dispatchers]]\nmatcher = ['a.*', 'b.t']\ntarget-table = 'x_{table}'", "route=a.*={schema}.x_{table}&route=b.t={schema}.x_{table}"},
		{"mysql://db/", "[[filter.event-filters]]\nmatcher = ['*.*']\nignore-event = ['drop table', 'DROP DATABASE', 'drop table partition']", "skip=drop"},
		{"mysql://db/", `[[filter.event-filters]]
			matcher = ['a.t']
			ignore-insert-value-expr = "n LIKE 'x%'"
			ignore-update-old-value-expr = "n LIKE 'x%'"
			ignore-update-new-value-expr = "n LIKE 'x%'"
			ignore-delete-value-expr = "n LIKE 'x%'"`, "[] [a.t: (n LIKE 'x%') IS NOT TRUE] []"},
		{"kafka://a:1,b:2/t?kafka-version=2.4.0&required-acks=1", "case-sensitive = false\n[sink]\nprotocol = 'canal-json'\n[consistent]\nlevel = 'none'\nmax-log-size = 64",
			"kafka://a:1,b:2/t?protocol=canal-json&ddl=true&time-zone=Asia/Shanghai&readers=events&partition=table&substitute=true"},
		{canal + "&partition-num=2", "[sink.kafka-config]\npartition-num = 9\nmax-message-bytes = 1_048_576", "partition-num=2&max-message-bytes=1048576"},
		{canal, "[sink]\ndispatchers = [{matcher = ['a.*', '!a.b'], dispatcher = 'index-value', index = 'u'}, {matcher = ['*.*'], topic = '{table}'}, {matcher = ['c.*']}]",
			"kafka://k/{table}?protocol=canal-json&ddl=true&time-zone=Asia/Shanghai&readers=events&matcher.1=a.*&matcher.1=!a.b&topic.1=t&partition.1=index-value&index.1=u&partition=table"},
		{canal, "[sink]\ncolumn-selectors = [{matcher = ['a.b', 'c.*'], columns = ['x*', '!xy']}, {matcher = ['a.c'], columns = ['id']}]", "[a.b: x*, !xy c.*: x*, !xy a.c: id] [] []"},
		{canal, `[sink.kafka-config]
			sasl-mechanism = "OAUTHBEARER"
			sasl-oauth-client-id = "feed"
			sasl-oauth-client-secret = "hunter2"
			sasl-oauth-token-url = "https://id/token?a=1&b=2"
			sasl-oauth-scopes = ["x", "y"]`, "sasl-oauth-token-url=https://id/token%3Fa%3D1%26b%3D2&sasl-oauth-scopes=x+y&sasl-oauth-client-secret=secret:n-sasl-oauth-client-secret"},
		{"kafka://k/t?protocol=avro", "[sink]\nschema-registry = 'https://u:hunter2@r'", "schema-registry=https://r&schema-registry-user=u&schema-registry-password=secret:n-"},
		{"kafka://k/t?protocol=debezium", "", "debezium-decimal-handling-mode=double&debezium-bigint-unsigned-handling-mode=long&readers=events"},
	} {
		spec, notes, err := Translate(Changefeed{Name: "n", Config: test.config, SinkURI: test.uri, TimeZone: "Asia/Shanghai", CheckpointTS: 2})
		if err != nil {
			t.Errorf("%s %s: %v", test.uri, test.config, err)
			continue
		}
		got := fmt.Sprintln(spec.Tables, spec.Columns, spec.Where, spec.NewTables, spec.Sink, notes)
		if _, err := sink.Parse(spec.Sink); err != nil || !strings.Contains(got, test.want) || strings.Contains(got, "hunter2") {
			t.Errorf("%s %s gives %s (%v), want %s", test.uri, test.config, got, err, test.want)
		}
	}
}

func TestAllThatCannotBeTranslatedIsListedAtOnce(t *testing.T) {
	_, _, err := Translate(Changefeed{SinkURI: "kafka://k/t?protocol=open-protocol&sasl-gssapi-password=hunter2&insecure-skip-verify=true", Config: `
		case-sensitive = true
		rules = ['misplaced.*']
		[filter]
		rules = ['shop.*', 'shop', '-shop.t']
		ignore-txn-start-ts = [1]
		[[filter.event-filters]]
		matcher = ['shop.a']
		ignore-event = ['delete', 'insert', 'drop table partition']
		ignore-sql = ['^drop']
		ignore-insert-value-expr = 'id > 1'
		ignore-something = true
		[sink]
		dispatchers = [{matcher = ['a.*'], partition = 'ts'}, {matcher = ['b.*', '!b.c'], target-schema = '{db}'}, {topic = 'x'}]
		column-selectors = [{matcher = ['a.b'], columns = ['x']}, {matcher = ['a.*'], columns = ['y']}, {matcher = ['c.d'], columns = ['!x', '*']}]
		[consistent]
		level = 'eventual'`})
	for _, want := range []string{
		"protocol:", "sasl-gssapi-password:", "insecure-skip-verify:", "case-sensitive:", "  rules:", `"shop": it must be`, "begins with -", "ignore-txn-start-ts:",
		"all its tables or of none", `"insert"`, `"drop table partition"`, "ignore-sql:", "all four", "ignore-something:", `partition "ts"`, "with no ! rule",
		"no other braces", "target-schema and", "dispatcher 3's matcher", "column selector 2: its matcher", "column selector 3: list", "consistent.level:",
	} {
		if !strings.Contains(fmt.Sprint(err), want) || strings.Contains(err.Error(), "hunter2") {
			t.Fatalf("%v\nlacks %s", err, want)
		}
	}
}

func TestWithNoCheckpointNothingIsSkippedOrTakenOver(t *testing.T) {
	spec, notes, err := Translate(Changefeed{Name: "n", SinkURI: "mysql://db/"})
	if err != nil || spec.Start.String() != "ROLLING" || strings.Contains(spec.Sink, "adopt") || !strings.Contains(notes[0], "--start-ts") {
		t.Errorf("got %v, %q, %v", spec, notes, err)
	}
}

func TestWhatWouldChangeItsMeaningIsRefused(t *testing.T) {
	const events = "[[filter.event-filters]]\nmatcher = ['*.*']\n"
	day := events
	for _, event := range []string{"insert", "update-old", "update-new", "delete"} {
		day += fmt.Sprintf("ignore-%s-value-expr = \"at < '2026-03-01'\"\n", event)
	}
	for want, changefeed := range map[string]Changefeed{
		"in its own zone": {SinkURI: "mysql://db/", Config: day, TimeZone: "Asia/Shanghai"},
		"<nil>":           {SinkURI: "mysql://db/", Config: day, TimeZone: "UTC"},
		`add ["drop table partition" "drop schema"]`: {SinkURI: "mysql://db/", Config: events + "ignore-event = ['drop table']"},
		`add ["truncate table partition"]`:           {SinkURI: "mysql://db/", Config: events + "ignore-event = ['truncate table']"},
		"rules belong under":                         {SinkURI: "mysql://db/", Config: "[scheduler]\nrules = ['shop.*']"},
		"handle-compression:":                        {SinkURI: canal, Config: "[sink.kafka-config.large-message-handle]\nlarge-message-handle-compression = 'lz4'", CheckpointTS: 9},
		"enable-tls":                                 {SinkURI: "kafka+ssl://k/t?protocol=canal-json", CheckpointTS: 9},
		"what the topics are for":                    {SinkURI: canal},
		"needs every row":                            {SinkURI: canal, Readers: "copies", CheckpointTS: 9},
	} {
		if _, _, err := Translate(changefeed); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%+v gave %v, want %s", changefeed, err, want)
		}
	}
}

func TestCopiesGetEveryRowAndDigit(t *testing.T) {
	spec, _, err := Translate(Changefeed{SinkURI: "kafka://k/t?protocol=debezium", Readers: "copies"})
	if err != nil || spec.Sink != "kafka://k/t?protocol=debezium&partition=table" || spec.Start.String() != "ROLLING" {
		t.Errorf("got %v and %v", spec, err)
	}
}

func TestADDLAtTheCheckpointIsNotPassed(t *testing.T) {
	const selectors = "[sink]\ncolumn-selectors = [{matcher = ['a.b'], columns = ['*', '!email']}]"
	spec, notes, err := Translate(Changefeed{SinkURI: canal, Config: selectors, CheckpointTS: 9})
	if err != nil || spec.StartTs != 8 || !strings.Contains(fmt.Sprint(notes), "generated column") {
		t.Errorf("got %v, %q and %v", spec, notes, err)
	}
}
