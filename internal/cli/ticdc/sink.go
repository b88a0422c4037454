package ticdc

import (
	"cmp"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"

	"github.com/fairfeed/fairfeed/internal/tidb/filter"
)

var (
	// harmless settings tune TiCDC itself, or are for another of its sinks or protocols. One that ends in a dot is a whole table.
	harmless = strings.Fields(`
		memory-quota check-gc-safe-point enable-old-value force-replicate ignore-ineligible-table sql-mode changefeed-error-stuck-duration
		enable-table-monitor sync-point-interval sync-point-retention mounter. scheduler. consistent. integrity. synced-status.
		encoder-concurrency enable-kafka-sink-v2 advance-timeout-in-sec transaction-atomicity safe-mode
		terminator date-separator enable-partition-separator file-index-digit csv. open. cloud-storage-config. pulsar-config. encoding-format
		send-bootstrap-interval-in-sec send-bootstrap-in-msg-count send-bootstrap-to-all-partition send-all-bootstrap-at-start
		kafka-version required-acks max-batch-size dial-timeout read-timeout write-timeout timeout
		large-message-handle.claim-check-storage-uri large-message-handle.claim-check-raw-value
		worker-count max-txn-row max-multi-update-row max-multi-update-row-size batch-dml-enable enable-batch-dml
		multi-stmt-enable enable-multi-statement cache-prep-stmts enable-cache-prepared-statement tidb-txn-mode time-zone`)

	// usual has those that are harmless only with one value.
	usual = map[string]string{
		"case-sensitive": "false", "enable-sync-point": "false", "bdr-mode": "false", "filter.ignore-txn-start-ts": "",
		"consistent.level": "none", "integrity.integrity-check-level": "none", "large-message-handle.large-message-handle-option": "none",
		"large-message-handle.large-message-handle-compression": "none",
		"only-output-updated-columns":                           "false", "delete-only-output-handle-key-columns": "false", "content-compatible": "false",
		"output-raw-change-event": "false", "avro-enable-watermark": "false", "debezium.output-old-value": "true", "insecure-skip-verify": "false",
	}

	// ofKafka have the same meaning here.
	ofKafka = strings.Fields(`partition-num replication-factor max-message-bytes compression auto-create-topic enable-tidb-extension kafka-client-id
		enable-tls sasl-mechanism sasl-user sasl-oauth-client-id sasl-oauth-token-url sasl-oauth-scopes sasl-oauth-grant-type sasl-oauth-audience`)
)

// take returns a setting, which is then translated.
func (t *translation) take(name string) string {
	defer delete(t.settings, name)
	return t.settings[name]
}

// query is a URI's parameters, in the order in which a person would write them.
type query []string

var legible = strings.NewReplacer("%2A", "*", "%21", "!", "%7B", "{", "%7D", "}", "%3A", ":", "%2F", "/", "%2C", ",")

// add leaves out empty values.
func (q *query) add(name string, values ...string) {
	for _, value := range values {
		if value != "" {
			*q = append(*q, name+"="+legible.Replace(url.QueryEscape(value)))
		}
	}
}

// addSecret names a file for one that the changefeed has.
func (t *translation) addSecret(q *query, name, value, what string) {
	if value != "" {
		q.add(name, "secret:"+t.Name+"-"+name)
		t.note("Put %s in the file %s-%s of every puller's --sink-secrets.", what, t.Name, name)
	}
}

func (t *translation) translateSink() (translated string) {
	// url.Parse refuses some lists of brokers.
	scheme, rest, _ := strings.Cut(t.SinkURI, "://")
	rest, rawQuery, _ := strings.Cut(rest, "?")
	params, err := url.ParseQuery(rawQuery)
	if err != nil {
		t.refuse("the URI's parameters are not NAME=VALUE&NAME=VALUE")
	}
	for name, values := range params {
		t.settings[name] = values[0]
	}
	switch scheme = strings.ToLower(scheme); scheme {
	case "kafka", "kafka+ssl":
		if scheme != "kafka" && t.settings["enable-tls"]+t.settings["ca"] == "" {
			t.refuse("kafka+ssl: say with enable-tls=true or false whether the brokers have TLS")
		}
		translated = t.translateKafka(rest)
	case "mysql", "mysql+ssl":
		translated = t.translateMySQL(rest)
	default:
		t.refuse("the URI must begin with kafka:// or mysql://; fairfeed has no sink for TiDB or Pulsar, and its files have their own layout")
	}
	for _, name := range slices.Sorted(maps.Keys(t.settings)) {
		value, isUsual := usual[name]
		isHarmless := slices.ContainsFunc(harmless, func(h string) bool { return h == name || strings.HasSuffix(h, ".") && strings.HasPrefix(name, h) })
		switch {
		case t.settings[name] == "", isUsual && strings.EqualFold(t.settings[name], value):
		case isUsual:
			t.refuse("%s: fairfeed works only as TiCDC does by default", name)
		case !isHarmless:
			t.refuse("%.60s: fairfeed has no such setting for this sink", name)
		}
	}
	return translated
}

func (t *translation) addTLS(q *query, prefix string) {
	for _, name := range []string{"ca", "cert", "key"} {
		t.addSecret(q, name, t.take(prefix+name), "the PEM of "+prefix+name)
	}
}

func (t *translation) translateMySQL(rest string) string {
	uri, err := url.Parse("//" + rest)
	if err != nil || uri.Host == "" {
		t.refuse("the URI is not mysql://USER:PASSWORD@HOST:PORT/")
		return ""
	}
	var q query
	password, _ := uri.User.Password()
	t.addSecret(&q, "password", password, "the password")
	if t.settings["ssl-ca"] == "" {
		q.add("sslmode", "prefer") // TiCDC then uses no TLS.
	}
	if t.addTLS(&q, "ssl-"); t.CheckpointTS != 0 {
		q.add("adopt", "true")
	}
	if t.take("protocol"); t.Sink.ColumnSelectors != nil {
		t.refuse("column-selectors: TiCDC applies them only to Kafka, so the replica has every column; if you want them, add columns to the result")
	}
	return fmt.Sprintf("mysql://%s@%s/?%s", url.User(cmp.Or(uri.User.Username(), "root")), uri.Host, strings.Join(q, "&"))
}

// translateKafka writes what TiCDC's readers expect: its partitions and numbers, DDL messages, and no old row or made-up delete.
func (t *translation) translateKafka(rest string) string {
	brokers, topic, _ := strings.Cut(rest, "/")
	if topic, _ = url.PathUnescape(strings.Trim(topic, "/")); topic == "" || strings.Contains(brokers, "@") {
		t.refuse("the URI is not kafka://HOST:PORT,HOST:PORT/TOPIC")
	}
	var q query
	switch t.addProtocol(&q); {
	case t.CheckpointTS == 0 && t.Readers == "":
		t.refuse("say what the topics are for: --readers=events as in TiCDC, where a DDL brings no deletes and no rows, or --readers=copies")
	case t.CheckpointTS != 0 && t.Readers == "copies":
		t.refuse("--readers=copies needs every row, so it cannot go on from --start-ts")
	case t.Readers != "copies":
		q.add("readers", "events")
		t.note("As with TiCDC, a reader that keeps a copy from these events keeps truncated and dropped rows. For copies, give --readers=copies and no --start-ts.")
	}
	topic = t.addDispatchers(&q, topic)
	for _, name := range ofKafka {
		q.add(name, t.take(name))
	}
	t.addSecret(&q, "sasl-password", t.take("sasl-password"), "the password")
	t.addSecret(&q, "sasl-oauth-client-secret", t.take("sasl-oauth-client-secret"), "the client's secret, decoded from base64,")
	if t.addTLS(&q, ""); t.Readers != "copies" {
		q.add("substitute", "true") // TiCDC refuses no date and no text.
	}
	t.translateSelectors()
	if t.rules.Routes != nil {
		t.refuse("target-schema and target-table: in Kafka, TiCDC chooses topics and partitions by a table's own name, and fairfeed by its new one")
	}
	t.note("Readers must set isolation.level=read_committed, and the sink's user needs the rights that docs/kafka.md lists.")
	return fmt.Sprintf("kafka://%s/%s?%s", brokers, topic, strings.Join(q, "&"))
}

func (t *translation) addProtocol(q *query) {
	protocol, registry := strings.ToLower(t.take("protocol")), cmp.Or(t.SchemaRegistry, t.take("schema-registry"))
	decimals, unsigned, bare := t.take("avro-decimal-handling-mode"), t.take("avro-bigint-unsigned-handling-mode"), t.take("debezium-disable-schema")
	lossy := func(mode string) string { // TiCDC's defaults round decimals and wrap unsigned numbers, which no copy may.
		if t.Readers == "copies" {
			return ""
		}
		return mode
	}
	switch q.add("protocol", protocol); protocol {
	case "canal-json":
		q.add("ddl", "true")
	case "avro":
		t.addRegistry(q, registry)
		q.add("avro-decimal-handling-mode", decimals)
		q.add("avro-bigint-unsigned-handling-mode", cmp.Or(unsigned, lossy("long")))
	case "debezium":
		q.add("debezium-disable-schema", bare)
		q.add("debezium-decimal-handling-mode", lossy("double"))
		q.add("debezium-bigint-unsigned-handling-mode", lossy("long"))
		t.note("Only TiCDC's new architecture sends DDLs and watermarks in Debezium. If yours does, add ddl=true; if not, remove any enable-tidb-extension.")
		if t.TimeZone != "" {
			t.note("With Debezium a TIMESTAMP is hashed in UTC. If a dispatcher hashes one, let readers finish TiCDC's records first, since its rows change partition.")
		}
		return
	default:
		t.refuse("protocol: fairfeed writes canal-json, avro and debezium")
	}
	if q.add("time-zone", t.TimeZone); t.TimeZone == "" {
		t.note("Each TIMESTAMP will be in UTC. If TiCDC's servers have another time zone, give it with --tz.")
	}
}

func (t *translation) addRegistry(q *query, text string) {
	registry, err := url.Parse(text)
	if err != nil || registry.Host == "" {
		t.refuse("protocol=avro needs --schema-registry URL")
		return
	}
	user := registry.User
	password, _ := user.Password()
	registry.User = nil
	q.add("schema-registry", registry.String())
	q.add("schema-registry-user", user.Username())
	t.addSecret(q, "schema-registry-password", password, "the registry's password")
}

// addDispatchers returns the topic for the tables that they do not match. One that matches every table takes the place of that.
func (t *translation) addDispatchers(q *query, topic string) string {
	last := dispatcher{}
	for i, d := range t.Sink.Dispatchers {
		where := fmt.Sprint("dispatcher ", i+1)
		if d.Topic = cmp.Or(d.Topic, topic); t.checkRules(where+"'s matcher", d.Matcher) && len(d.Matcher) == 1 && filter.IsEveryTable(d.Matcher[0]) {
			last = d
			break
		}
		suffix := fmt.Sprint(".", i+1)
		q.add("matcher"+suffix, d.Matcher...)
		q.add("topic"+suffix, d.Topic)
		t.addPartition(q, where, suffix, d)
	}
	t.addPartition(q, "the last dispatcher", "", last)
	return cmp.Or(last.Topic, topic)
}

func (t *translation) addPartition(q *query, where, suffix string, d dispatcher) {
	switch kind := strings.ToLower(cmp.Or(d.Partition, d.Dispatcher)); kind {
	case "", "default", "table":
		q.add("partition"+suffix, "table")
	case "index-value", "rowid":
		q.add("partition"+suffix, "index-value")
		q.add("index"+suffix, d.Index)
	case "columns":
		q.add("partition"+suffix, kind)
		q.add("columns"+suffix, d.Columns...)
	default:
		t.refuse("%s: partition %q: fairfeed keeps each row's changes in order, and so partitions only by table, index-value or columns", where, kind)
	}
	if t.Readers == "copies" && (d.Index != "" || d.Columns != nil) {
		t.note("A sink of copies stops at a table that is partitioned by columns outside its key. docs/kafka.md says when to add readers=partitions.")
	}
}
