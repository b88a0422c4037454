package encoding

import (
	"bytes"
	"encoding/json"
	"slices"
)

func (avro) OnlyKey(_, value []byte) []byte { return value } // Its deletes have no value.

func (canal) OnlyKey(key, value []byte) []byte {
	var written struct{ Key map[string]json.RawMessage }
	if json.Unmarshal(key, &written) != nil {
		return nil
	}
	return nullOthers(value, `,"data":[`, written.Key)
}

func (d debezium) OnlyKey(key, value []byte) []byte {
	var written struct{ Payload map[string]json.RawMessage }
	var into any = &written
	if !d.wrapped {
		into = &written.Payload
	}
	schemas, rest, found := bytes.Cut(value, []byte(`{"before":`))
	if json.Unmarshal(key, into) != nil || !found {
		return nil
	}
	// The schemas of the row's columns precede that of the source.
	end := max(0, bytes.Index(schemas, []byte(`"name":"io.debezium.connector.mysql.Source"`)))
	start := max(0, bytes.Index(schemas[:end], []byte(`"fields":`)))
	schemas = slices.Concat(schemas[:start], bytes.ReplaceAll(schemas[start:end], []byte(`"optional":false`), []byte(`"optional":true`)), schemas[end:])
	return nullOthers(slices.Concat(schemas, []byte(`{"before":`), rest), `,"after":`, written.Payload)
}

// nullOthers rewrites the object that follows a mark, which is as for cutAt. Only the members that kept has keep their values.
func nullOthers(value []byte, mark string, kept map[string]json.RawMessage) []byte {
	start := 0
	for !bytes.HasPrefix(value[start:], []byte("{")) || start == 0 { // A column of an earlier image may be named as the mark.
		at := bytes.Index(value[start:], []byte(mark))
		if at < 0 {
			return nil
		}
		start += at + len(mark)
	}
	decoder, dst := json.NewDecoder(bytes.NewReader(value[start:])), slices.Clone(value[:start])
	_, err := decoder.Token()
	for err == nil && decoder.More() {
		token, _ := decoder.Token() // Decode fails too.
		name, _ := token.(string)
		var cell json.RawMessage
		if err = decoder.Decode(&cell); kept[name] == nil {
			cell = []byte("null")
		}
		dst = append(append(dst, ","+quoted(name)+":"...), cell...)
	}
	if _, endErr := decoder.Token(); err != nil || endErr != nil {
		return nil
	}
	return append(endObject(dst, start), value[start+int(decoder.InputOffset()):]...)
}
