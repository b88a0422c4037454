package encoding

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

type writtenRow struct {
	Key      json.RawMessage `json:"key"`
	Value    json.RawMessage `json:"value"`
	KeyBytes []byte          `json:"key_bytes"`
}

type writtenTime struct {
	CommitTS uint64 `json:"commit_ts,string"`
}

// writtenChange has the members of both encodings.
type writtenChange struct {
	Op string `json:"op"`
	writtenRow
	writtenTime
	Before  writtenRow     `json:"before"`
	After   writtenRow     `json:"after"`
	Source  writtenTime    `json:"source"`
	Payload *writtenChange `json:"payload"`
}

// ReadJSON undoes an Encoder's AppendJSON, as far as a copy needs: the result is a put or a delete, and a value in JSON has lost its spaces.
func (o Options) ReadJSON(text []byte) (c change.Change, ok bool) {
	var w writtenChange
	if json.Unmarshal(text, &w) != nil {
		return c, false
	}
	if w.Payload != nil {
		w = *w.Payload
	}
	deleted := w.Op == "delete" || w.Op == "d"
	switch {
	case o.Debezium && deleted:
		w.writtenRow, w.writtenTime = w.Before, w.Source
	case o.Debezium:
		w.writtenRow, w.writtenTime = w.After, w.Source
	}
	if c.Key, ok = o.Keys.readJSON(w.Key); w.KeyBytes != nil {
		c.Key = w.KeyBytes
	}
	if c.Op, c.CommitTS = fairfeedv1.Change_DELETE, w.CommitTS; ok && !deleted {
		c.Op = fairfeedv1.Change_PUT
		c.Value, ok = o.Values.readJSON(w.Value)
	}
	return c, ok
}

// KeyReader reads the key of a Kafka record whose encoding is not known.
type KeyReader struct{ enveloped, plain []*Encoder }

// NewKeyReader returns one for every encoding.
func NewKeyReader() *KeyReader {
	with := func(debezium, schemas bool, formats ...Format) (encoders []*Encoder) {
		for _, format := range formats {
			encoders = append(encoders, New(Options{Debezium: debezium, Schemas: schemas, Keys: format}, destination.Source{Name: "any"}))
		}
		return encoders
	}
	return &KeyReader{enveloped: append(with(true, false, Base64, Text, JSON), with(true, true, Base64, Text)...), plain: with(false, false, Bytes, Base64)}
}

// Readings returns each key of the store that may have been written so.
func (r *KeyReader) Readings(recordKey []byte) (all [][]byte) {
	for _, encoders := range [][]*Encoder{r.enveloped, r.plain} {
		for _, e := range encoders {
			if key, ok := e.RecordKey(e.UnderOwnName(recordKey)); ok {
				all = append(all, key)
			}
		}
		if all != nil {
			break
		}
	}
	return all
}

// KeyForm returns a digest of the key of a table's record, without its columns' values. Topics' registers store it.
func KeyForm(key []byte) string {
	var outer map[string]any
	_ = json.Unmarshal(key, &outer) // A sink has written it.
	columns := outer
	for _, wrapper := range []string{"payload", "key"} {
		if inner, wrapped := outer[wrapper].(map[string]any); wrapped {
			columns = inner
		}
	}
	for name := range columns {
		if name != "__dbz__physicalTableIdentifier" {
			columns[name] = nil
		}
	}
	return fmt.Sprintf("%.12x", sha256.Sum256(marshal(outer)))
}

// HasDecimal reports whether a key's schema has Kafka Connect's type of that name.
func HasDecimal(key []byte) bool { return bytes.Contains(key, []byte(`"name":"`+connectDecimal+`"`)) }

// TableIn returns the names in a record's value, in canal-json or Debezium. A tombstone has none.
func TableIn(value []byte) (database, table string) {
	type envelope struct{ Source struct{ DB, Table string } }
	var v struct {
		Database, Table string
		envelope
		Payload envelope
	}
	_ = json.Unmarshal(value, &v)
	return v.Database + v.Source.DB + v.Payload.Source.DB, v.Table + v.Source.Table + v.Payload.Source.Table
}

// ColumnsIn returns the names of the columns in the value of an insert or an update, in canal-json or Debezium.
func ColumnsIn(value []byte) (names []string) {
	type envelope struct{ After map[string]json.RawMessage }
	var v struct {
		Data [1]map[string]json.RawMessage
		envelope
		Payload envelope
	}
	_ = json.Unmarshal(value, &v) // A tombstone has none.
	for _, columns := range []map[string]json.RawMessage{v.Data[0], v.After, v.Payload.After} {
		names = slices.AppendSeq(names, maps.Keys(columns))
	}
	return names
}
