// Package encoding writes keys' changes as their raw bytes or in Debezium's envelope, and tables' rows in TiCDC's protocols.
package encoding

import (
	"bytes"
	"cmp"
	"fmt"
	"strconv"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// Options is a URI's choice of encoding.
type Options struct {
	Debezium bool
	// Schemas wraps Debezium's keys and envelopes with their Kafka Connect schemas.
	Schemas      bool
	Keys, Values Format
}

// Parse reads the parameters protocol, key-format, value-format and schemas.
func Parse(params *destination.Params) Options {
	options, _ := parseFormats(params, params.Choice("protocol", "raw", "raw", "debezium") == "debezium")
	return options
}

// parseFormats also returns the parameter schemas as it was given.
func parseFormats(params *destination.Params, isDebezium bool) (_ Options, schemas string) {
	format := func(name string) Format {
		return Format(params.Choice(name, string(Bytes), string(Text), string(JSON), string(Base64)))
	}
	o := Options{Debezium: isDebezium, Keys: format("key-format"), Values: format("value-format")}
	schemas = params.Choice("schemas", "", "true", "false")
	switch o.Schemas = schemas == "true"; {
	case o.Schemas && !o.Debezium:
		params.Failf("schemas=true needs protocol=debezium")
	case o.Schemas && (o.Keys == JSON || o.Values == JSON):
		params.Failf("schemas=true cannot describe the format json; use text")
	}
	return o, schemas
}

// JSONShape describes the rows that AppendJSON writes. Options that write the same rows have the same shape.
func (o Options) JSONShape() string {
	protocol := "raw"
	if o.Debezium {
		protocol = fmt.Sprintf("debezium&schemas=%t", o.Schemas)
	}
	return fmt.Sprintf("protocol=%s&key-format=%s&value-format=%s", protocol, cmp.Or(o.Keys, Base64), cmp.Or(o.Values, Base64))
}

// Encoder writes one subscription's changes. It belongs to one goroutine.
type Encoder struct {
	Options
	previousValues, keysOnly bool
	// wholeCharacters keeps half a surrogate pair from fitting the format json.
	wholeCharacters bool
	envelope        envelope
	recordKeys      destination.RecordKeys
}

// New returns an encoder for source.
func New(options Options, source destination.Source) *Encoder {
	e := &Encoder{Options: options, previousValues: source.PreviousValues, keysOnly: source.KeysOnly, envelope: newEnvelope(options, source.Name)}
	e.SetTime(time.Now())
	return e
}

// WithWholeCharacters returns an encoder whose Fields suit a column of JSON that readers validate.
// The grammar allows half a surrogate pair, but for one of those DuckDB refuses the whole file.
func (e *Encoder) WithWholeCharacters() *Encoder {
	with := *e
	with.wholeCharacters = true
	return &with
}

// check says why data does not fit f.
func (e *Encoder) check(f Format, data []byte) error {
	err := f.check(data)
	if err == nil && f == JSON && e.wholeCharacters && hasHalfCharacter(data) {
		return errHalfCharacter
	}
	return err
}

// plain returns data as a field of its own, such as a Kafka value or a Parquet cell.
func (e *Encoder) plain(f Format, data []byte) ([]byte, error) {
	if err := e.check(f, data); err != nil {
		return nil, err
	}
	return f.encodePlain(data), nil
}

// omitsPrevious reports whether c has a previous value that is not written.
func (e *Encoder) omitsPrevious(c *change.Change) bool {
	return c.HasPrevious() && (c.OmitPrevious || e.check(e.Values, c.PreviousValue) != nil)
}

// OpName returns the name of an operation in the raw encoding.
func OpName(op fairfeedv1.Change_Op) string {
	switch op {
	case fairfeedv1.Change_DELETE:
		return "delete"
	case fairfeedv1.Change_SNAPSHOT:
		return "snapshot"
	default:
		return "put"
	}
}

// Fields is a change's bytes, for a destination that keeps each in a field of its own. An absent one is nil.
type Fields struct {
	Key, Value, Previous []byte
	// PreviousOmitted says that the change has a previous value, which is left out.
	PreviousOmitted bool
	// ValueOmitted says that Value is empty only because the subscription has none.
	ValueOmitted bool
}

// Fields returns c in the raw encoding. The result may point into c.
func (e *Encoder) Fields(c *change.Change) (f Fields, err error) {
	if f.Key, err = e.plain(e.Keys, c.Key); err != nil {
		return f, misfit(theKey, err)
	}
	switch {
	case c.Op == fairfeedv1.Change_DELETE:
	case e.keysOnly:
		f.Value, f.ValueOmitted = []byte{}, true
	default:
		if f.Value, err = e.plain(e.Values, c.Value); err != nil {
			return f, misfit(theValue, err)
		}
		if f.Value == nil {
			f.Value = []byte{}
		}
	}
	if f.PreviousOmitted = e.omitsPrevious(c); c.HasPrevious() && !f.PreviousOmitted {
		if f.Previous = e.Values.encodePlain(c.PreviousValue); f.Previous == nil {
			f.Previous = []byte{}
		}
	}
	return f, nil
}

// AppendJSON appends c as one JSON object, with no line break.
func (e *Encoder) AppendJSON(dst []byte, c *change.Change) ([]byte, error) {
	if e.Debezium {
		return e.appendEnvelope(dst, c)
	}
	dst = append(append(append(dst, `{"op":"`...), OpName(c.Op)...), `","commit_ts":"`...)
	dst = append(strconv.AppendUint(dst, c.CommitTS, 10), `",`...)
	dst, err := e.appendRow(dst, c, theValue)
	if err == nil && e.previousValues {
		dst, err = e.appendValue(append(dst, `,"previous_value":`...), c, thePrevious)
		if e.omitsPrevious(c) {
			dst = append(dst, `,"previous_value_omitted":true`...)
		}
	}
	return append(dst, '}'), err
}

// field names one of a change's fields.
type field string

const (
	theKey      field = "key"
	theValue    field = "value"
	thePrevious field = "previous value"
)

// appendRow appends the members key and value. Clears and versions go by a key's bytes, so a key in JSON keeps
// its spaces, short of breaking the line. Parsers drop them, and so such a key also comes as key_bytes.
func (e *Encoder) appendRow(dst []byte, c *change.Change, value field) ([]byte, error) {
	dst = append(dst, `"key":`...)
	keyAt := len(dst)
	dst, err := e.Keys.appendJSON(dst, c.Key)
	if err != nil {
		return dst, misfit(theKey, err)
	}
	spaced := e.Keys == JSON && len(dst)-keyAt < len(c.Key)
	if spaced && !bytes.ContainsAny(c.Key, "\r\n") {
		dst = append(dst[:keyAt], c.Key...)
	}
	if !e.keysOnly {
		dst, err = e.appendValue(append(dst, `,"value":`...), c, value)
	}
	if spaced && err == nil {
		dst, err = Base64.appendJSON(append(dst, `,"key_bytes":`...), c.Key)
	}
	return dst, err
}

func (e *Encoder) appendValue(dst []byte, c *change.Change, which field) ([]byte, error) {
	data, absent := c.Value, c.Op == fairfeedv1.Change_DELETE
	if which == thePrevious {
		data, absent = c.PreviousValue, !c.HasPrevious() || e.omitsPrevious(c)
	}
	if absent {
		return append(dst, "null"...), nil
	}
	dst, err := e.Values.appendJSON(dst, data)
	return dst, misfit(which, err)
}

// misfit says why a row cannot be encoded.
func misfit(which field, err error) error {
	if err == nil {
		return nil
	}
	parameter := "value-format"
	if which == theKey {
		parameter = "key-format"
	}
	return fmt.Errorf("its %s %w, as %s demands", which, err, parameter)
}
