package encoding

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/version"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// envelope is the text that all of a subscription's envelopes share.
type envelope struct {
	// With schemas, these go around each key and each envelope. Without, they are empty.
	keyOpening, opening, closing string
	// source runs from the end of after to the commit's time, and ending from the end of op.
	source, ending string
}

func newEnvelope(options Options, name string) envelope {
	e := envelope{source: fmt.Sprintf(`,"source":{"version":%s,"connector":"fairfeed","name":%s,"db":"","ts_ms":`,
		marshal(version.String()), marshal(name))}
	if options.Schemas {
		key, value := schemas(options, name)
		const opening = `{"schema":%s,"payload":`
		e.keyOpening, e.opening, e.closing = fmt.Sprintf(opening, marshal(key)), fmt.Sprintf(opening, marshal(value)), "}"
	}
	return e
}

// SetTime sets when the following changes were processed, which Debezium calls ts_ms.
func (e *Encoder) SetTime(now time.Time) {
	e.envelope.ending = `","ts_ms":` + strconv.FormatInt(now.UnixMilli(), 10) + `,"transaction":null}` + e.envelope.closing
}

// RecordKey returns the row's key from the key of a Kafka record, or false if this encoder would not have written that.
func (e *Encoder) RecordKey(written []byte) (key []byte, ok bool) {
	if !e.Debezium {
		return e.Keys.ReadPlain(written)
	}
	written, opened := bytes.CutPrefix(written, []byte(e.envelope.keyOpening+`{"key":`))
	written, closed := bytes.CutSuffix(written, []byte("}"+e.envelope.closing))
	key, ok = e.Keys.readJSON(written)
	return key, ok && opened && closed
}

// AppendKey appends the key of c's Kafka record in Debezium's encoding, and reports whether the record must also have c's own.
// That is so for a key in JSON that has lost its spaces, and wherever keys keep them, which shows the next sink that they do.
func (e *Encoder) AppendKey(dst []byte, c *change.Change) (_ []byte, needsBytes bool, _ error) {
	dst = append(append(dst, e.envelope.keyOpening...), `{"key":`...)
	keyAt := len(dst)
	dst, err := e.Keys.appendJSON(dst, c.Key)
	needsBytes = e.Keys == JSON && (e.recordKeys.Spaced || len(dst)-keyAt < len(c.Key))
	if needsBytes && e.recordKeys.Spaced {
		dst = append(dst[:keyAt], c.Key...)
	}
	return append(append(dst, '}'), e.envelope.closing...), needsBytes, misfit(theKey, err)
}

// SetRecordKeys makes AppendKey and RecordKey go by how a topic has its keys.
func (e *Encoder) SetRecordKeys(as destination.RecordKeys) {
	if as.SchemaName != "" && as.SchemaName != e.recordKeys.SchemaName {
		e.envelope.keyOpening = newEnvelope(e.Options, as.SchemaName).keyOpening
	}
	e.recordKeys = as
}

var keySchemaOpening = regexp.MustCompile(`^\{"schema":\{"type":"struct","name":"([A-Za-z0-9._-]{1,128})\.Key"`)

// SchemaName returns the subscription's name from the schema in a Kafka record's key, or "".
func SchemaName(recordKey []byte) string {
	if found := keySchemaOpening.FindSubmatch(recordKey); found != nil {
		return string(found[1])
	}
	return ""
}

// UnderOwnName returns a Kafka record's key as it would be with the schema's name that e writes.
func (e *Encoder) UnderOwnName(recordKey []byte) []byte {
	if bytes.HasPrefix(recordKey, []byte(e.envelope.keyOpening)) { // It always has without schemas.
		return recordKey
	}
	found := keySchemaOpening.Find(recordKey)
	if found == nil {
		return recordKey
	}
	return slices.Concat(keySchemaOpening.Find([]byte(e.envelope.keyOpening)), recordKey[len(found):])
}

func (e *Encoder) appendEnvelope(dst []byte, c *change.Change) ([]byte, error) {
	op := e.debeziumOp(c)
	dst = append(append(dst, e.envelope.opening...), `{"before":`...)
	// Flink refuses an update with no before. Where the previous value is unknown, before has only the key.
	dst, err := e.appendImage(dst, c, thePrevious, op == 'u' || op == 'd')
	if err != nil {
		return dst, err
	}
	dst, err = e.appendImage(append(dst, `,"after":`...), c, theValue, op != 'd')
	return e.appendSource(dst, c.CommitTS, op), err
}

func (e *Encoder) appendImage(dst []byte, c *change.Change, value field, present bool) ([]byte, error) {
	if !present {
		return append(dst, "null"...), nil
	}
	dst, err := e.appendRow(append(dst, '{'), c, value)
	return append(dst, '}'), err
}

// appendSource appends all that follows after.
func (e *Encoder) appendSource(dst []byte, ts uint64, op byte) []byte {
	dst = strconv.AppendInt(append(dst, e.envelope.source...), tso.Time(ts).UnixMilli(), 10)
	dst = strconv.AppendBool(append(dst, `,"snapshot":"`...), op == 'r')
	dst = strconv.AppendUint(append(dst, `","commit_ts":"`...), ts, 10)
	return append(append(append(dst, `"},"op":"`...), op), e.envelope.ending...)
}

// debeziumOp can tell an insert from an update only by the previous value.
func (e *Encoder) debeziumOp(c *change.Change) byte {
	switch {
	case c.Op == fairfeedv1.Change_SNAPSHOT:
		return 'r'
	case c.Op == fairfeedv1.Change_DELETE:
		return 'd'
	case e.previousValues && !c.HasPrevious():
		return 'c'
	}
	return 'u'
}

// connectSchema is a Kafka Connect schema, as its JSON converter reads it.
type connectSchema struct {
	Type       string            `json:"type"`
	Name       string            `json:"name,omitempty"`
	Version    int               `json:"version,omitempty"`
	Parameters map[string]string `json:"parameters,omitempty"`
	Default    string            `json:"default,omitempty"`
	Field      string            `json:"field,omitempty"`
	Optional   bool              `json:"optional"`
	Fields     []connectSchema   `json:"fields,omitzero"`
	Items      *connectSchema    `json:"items,omitempty"`
}

func required(field, kind string) connectSchema { return connectSchema{Type: kind, Field: field} }

func optional(field, kind string) connectSchema {
	return connectSchema{Type: kind, Field: field, Optional: true}
}

func record(field, name string, fields ...connectSchema) connectSchema {
	return connectSchema{Type: "struct", Name: name, Field: field, Optional: true, Fields: fields}
}

func arrayOf(field string, items connectSchema) connectSchema {
	return connectSchema{Type: "array", Field: field, Optional: true, Items: &items}
}

func schemas(options Options, name string) (key, envelope connectSchema) {
	connectType := map[Format]string{Bytes: "bytes", Base64: "bytes", Text: "string"}
	row := []connectSchema{required("key", connectType[options.Keys]), optional("value", connectType[options.Values])}
	cleared := record("", "fairfeed.Range", required("start", "bytes"), required("end", "bytes"), optional("hashed", "boolean"), required("before_ts", "string"))
	leftOut := record("", "fairfeed.LeftOut", required("key", "bytes"), required("commit_ts", "string"))
	return connectSchema{Type: "struct", Name: name + ".Key", Fields: row[:1]}, connectSchema{Type: "struct", Name: name + ".Envelope", Fields: []connectSchema{
		record("before", name+".Value", row...),
		record("after", name+".Value", row...),
		record("source", "fairfeed.Source",
			required("version", "string"), required("connector", "string"), required("name", "string"), required("db", "string"),
			required("ts_ms", "int64"), optional("snapshot", "string"), required("commit_ts", "string")),
		record("message", "fairfeed.Notice",
			required("subscription", "string"), required("part", "int32"), required("parts", "int32"), required("generation", "int64"),
			required("session", "int64"), optional("epoch", "string"), optional("watermark", "string"),
			arrayOf("clear", cleared), arrayOf("clear_own", cleared), arrayOf("left_out", leftOut)),
		required("op", "string"),
		optional("ts_ms", "int64"),
	}}
}

// marshal is for values that cannot fail to be JSON.
func marshal(value any) []byte {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return text
}
