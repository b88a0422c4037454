package encoding

import (
	"bytes"
	"encoding/json"
	"maps"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/jsontext"
	"github.com/fairfeed/fairfeed/internal/base/version"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

const (
	put         = fairfeedv1.Change_PUT
	deleted     = fairfeedv1.Change_DELETE
	snapshotRow = fairfeedv1.Change_SNAPSHOT
	// ts is 1,000 ms, and a count of 1.
	ts = 1000<<18 + 1
)

func newEncoder(t testing.TB, query string, previousValues bool) *Encoder {
	params := destination.NewParams(query)
	e := New(Parse(params), destination.Source{Name: "orders", PreviousValues: previousValues})
	if err := params.Err(); err != nil {
		t.Fatal(err)
	}
	e.SetTime(time.UnixMilli(2000))
	return e
}

func newChange(op fairfeedv1.Change_Op, value, previous string) *change.Change {
	return &change.Change{Key: []byte("k"), Value: []byte(value), PreviousValue: []byte(previous), CommitTS: ts, Op: op}
}

func withKey(key string) *change.Change {
	return &change.Change{Key: []byte(key), CommitTS: ts, Op: put}
}

func TestFieldsLeaveOutAPreviousValueThatDoesNotFit(t *testing.T) {
	got, err := newEncoder(t, "value-format=text", true).Fields(newChange(put, "mended", "\xff"))
	if err != nil || string(got.Value) != "mended" || got.Previous != nil || !got.PreviousOmitted {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestEncodings(t *testing.T) {
	const debezium = "protocol=debezium&key-format=text&value-format=json"
	envelope := func(before, after, snapshot, op string) string {
		return `{"before":` + before + `,"after":` + after + `,"source":{"version":"` + version.String() + `","connector":"fairfeed","name":"orders","db":"",` +
			`"ts_ms":1000,"snapshot":"` + snapshot + `","commit_ts":"262144001"},"op":"` + op + `","ts_ms":2000,"transaction":null}`
	}
	for _, c := range []struct {
		query          string
		previousValues bool
		change         *change.Change
		want           string
	}{
		{"", false, newChange(put, "\xff", ""), `{"op":"put","commit_ts":"262144001","key":"aw==","value":"/w=="}`},
		{"key-format=text&value-format=text", false, newChange(snapshotRow, "é\n\"", ""), `{"op":"snapshot","commit_ts":"262144001","key":"k","value":"é\n\""}`},
		{"value-format=json", true, newChange(deleted, "", "{\r\n \"n\": 12345678901234567890.10 }"),
			`{"op":"delete","commit_ts":"262144001","key":"aw==","value":null,"previous_value":{"n":12345678901234567890.10}}`},
		{debezium, false, newChange(snapshotRow, "1", ""), envelope("null", `{"key":"k","value":1}`, "true", "r")},
		{debezium, false, newChange(put, "1", ""), envelope(`{"key":"k","value":null}`, `{"key":"k","value":1}`, "false", "u")},
		{debezium, true, newChange(put, "1", ""), envelope("null", `{"key":"k","value":1}`, "false", "c")},
		{debezium, true, newChange(put, "2", "1"), envelope(`{"key":"k","value":1}`, `{"key":"k","value":2}`, "false", "u")},
		{debezium, true, newChange(deleted, "", "2"), envelope(`{"key":"k","value":2}`, "null", "false", "d")},
		{debezium, false, newChange(deleted, "", ""), envelope(`{"key":"k","value":null}`, "null", "false", "d")},

		// A previous value that does not fit is left out.
		{"value-format=json", true, newChange(deleted, "", "paid"),
			`{"op":"delete","commit_ts":"262144001","key":"aw==","value":null,"previous_value":null,"previous_value_omitted":true}`},
		{debezium, true, newChange(put, "2", "paid"), envelope(`{"key":"k","value":null}`, `{"key":"k","value":2}`, "false", "u")},
		// A key in JSON keeps its bytes.
		{"key-format=json", false, withKey(`[1,2]`), `{"op":"put","commit_ts":"262144001","key":[1,2],"value":""}`},
		{"key-format=json", false, withKey(`[1, 2]`), `{"op":"put","commit_ts":"262144001","key":[1, 2],"value":"","key_bytes":"WzEsIDJd"}`},
		{"key-format=json", false, withKey("[1,\n2]"), `{"op":"put","commit_ts":"262144001","key":[1,2],"value":"","key_bytes":"WzEsCjJd"}`},
	} {
		if got, err := newEncoder(t, c.query, c.previousValues).AppendJSON(nil, c.change); string(got) != c.want || err != nil {
			t.Errorf("%s:\n got %s, %v\nwant %s", c.query, got, err, c.want)
		}
	}
}

func TestSchemasDescribeTheirPayloads(t *testing.T) {
	e := newEncoder(t, "protocol=debezium&schemas=true&key-format=text", true)
	key, _, _ := e.AppendKey(nil, newChange(put, "2", "1"))
	value, _ := e.AppendJSON(nil, newChange(put, "2", "1"))
	ranges := []Range{{Start: []byte("a"), End: []byte{}, Hashed: true}}
	notice := e.Message(Notice{Epoch: 1, Watermark: ts, Clear: ranges, ClearOwn: ranges})
	// Kafka Connect copies only the fields that a schema declares.
	var match func(s connectSchema, value any)
	match = func(s connectSchema, value any) {
		switch v := value.(type) {
		case map[string]any:
			for _, field := range s.Fields {
				match(field, v[field.Field])
				delete(v, field.Field)
			}
			if maps.DeleteFunc(v, func(_ string, value any) bool { return value == nil }); len(v) > 0 {
				t.Errorf("%s does not declare %v", s.Name, v)
			}
		case []any:
			match(*s.Items, v[0])
		case nil:
			if !s.Optional {
				t.Errorf("%s is missing", s.Field)
			}
		case string:
			if s.Type != "string" && s.Type != "bytes" {
				t.Errorf("%s is a %s, and holds %q", s.Field, s.Type, v)
			}
		default:
			if !strings.HasPrefix(s.Type, "int") && s.Type != "boolean" {
				t.Errorf("%s is a %s, and holds %v", s.Field, s.Type, v)
			}
		}
	}
	for text, name := range map[string]string{string(key): "orders.Key", string(value): "orders.Envelope", string(notice): "orders.Envelope"} {
		var wrapped struct {
			Schema  connectSchema
			Payload any
		}
		if err := json.Unmarshal([]byte(text), &wrapped); err != nil || wrapped.Schema.Name != name {
			t.Fatalf("%s: %v in %s", name, err, text)
		}
		match(wrapped.Schema, wrapped.Payload)
	}
	if !json.Valid(e.Message(Notice{Watermark: ts})) || !json.Valid(e.MessageKey("name")) {
		t.Error("a message is not JSON")
	}
}

func TestBytesThatDoNotFitAreRefused(t *testing.T) {
	binaryKey := newChange(put, "1", "")
	binaryKey.Key = []byte("k\xff")
	for _, c := range []struct {
		query  string
		change *change.Change
		want   string
	}{
		{"key-format=text", binaryKey, "its key is not UTF-8 text, as key-format demands"},
		{"value-format=text", newChange(put, "\xff", ""), "its value is not UTF-8 text, as value-format demands"},
		{"value-format=json", newChange(put, "{} {}", ""), "its value is not JSON"},
		{"value-format=json", newChange(put, "\"\xff\"", ""), "its value is not UTF-8"},
	} {
		_, raw := newEncoder(t, c.query, true).AppendJSON(nil, c.change)
		_, envelope := newEncoder(t, c.query+"&protocol=debezium", true).AppendJSON(nil, c.change)
		_, fields := newEncoder(t, c.query, true).Fields(c.change)
		for _, err := range []error{raw, envelope, fields} {
			if err == nil || !strings.Contains(err.Error(), c.want) {
				t.Errorf("%s: got %v, want %q", c.query, err, c.want)
			}
		}
	}
}

func TestARecordsKeyComesBack(t *testing.T) {
	c := &change.Change{Key: []byte(`"é\n"`)}
	for _, protocol := range []string{"protocol=raw", "protocol=debezium", "protocol=debezium&schemas=true"} {
		for _, format := range []string{"", "text", "base64"} {
			e := newEncoder(t, protocol+"&key-format="+format, false)
			fields, _ := e.Fields(c)
			if e.Debezium {
				fields.Key, _, _ = e.AppendKey(nil, c)
			}
			if key, ok := e.RecordKey(fields.Key); !ok || !bytes.Equal(key, c.Key) {
				t.Errorf("%s, %s: %s came back as %q", protocol, format, fields.Key, key)
			}
		}
	}
}

func TestAnyTextComesBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := strings.Join(rapid.SliceOf(rapid.OneOf(rapid.String(), rapid.StringMatching(`[a-z ]{0,20}["\\\x00-\x1f]?`))).Draw(t, "pieces"), "")
		quoted := jsontext.AppendString(nil, []byte(text))
		var got string
		if err := json.Unmarshal(quoted, &got); err != nil || got != text || bytes.ContainsRune(quoted, '\n') {
			t.Fatalf("%q became %s: %v", text, quoted, err)
		}
	})
}

// BenchmarkEnvelope compares the encoder with encoding/json, on values of 100 bytes.
func BenchmarkEnvelope(b *testing.B) {
	c := newChange(put, `{"id":1234567,"status":"paid","customer":"Ada Lovelace","note":"leave it at the door","total":19.99}`, "")
	for _, format := range []string{"base64", "text", "json"} {
		b.Run(format, func(b *testing.B) {
			e := newEncoder(b, "protocol=debezium&key-format=text&value-format="+format, false)
			for buffer := []byte(nil); b.Loop(); {
				buffer, _ = e.AppendJSON(buffer[:0], c)
			}
		})
	}
	b.Run("base64 with reflection", func(b *testing.B) {
		type image struct {
			Key   string
			Value []byte
		}
		var envelope struct {
			Before, After *image
			Source        struct {
				Version, Connector, Name, DB, Snapshot string
				Millis                                 int64
				CommitTS                               uint64 `json:",string"`
			}
			Op     string
			Millis int64
		}
		var buffer bytes.Buffer
		for encoder := json.NewEncoder(&buffer); b.Loop(); buffer.Reset() {
			envelope.After, envelope.Source.CommitTS = &image{string(c.Key), c.Value}, c.CommitTS
			_ = encoder.Encode(&envelope)
		}
	})
}

func TestAnEmptyPreviousValueIsNotAMissingOne(t *testing.T) {
	c := change.Change{Key: []byte("k"), Value: []byte("1"), Op: fairfeedv1.Change_PUT, PreviousEmpty: true}
	for options, want := range map[Options]string{
		{}: `"previous_value":""`, {Values: JSON}: `"previous_value_omitted":true`, {Debezium: true}: `"before":{"key":"aw==","value":""}`, {Debezium: true, Values: JSON}: `"op":"u"`,
	} {
		if got, err := New(options, destination.Source{PreviousValues: true}).AppendJSON(nil, &c); err != nil || !bytes.Contains(got, []byte(want)) {
			t.Errorf("%+v gives %s and %v", options, got, err)
		}
	}
	if fields, err := New(Options{}, destination.Source{}).Fields(&c); err != nil || fields.Previous == nil {
		t.Errorf("its fields are %#v: %v", fields, err)
	}
}
