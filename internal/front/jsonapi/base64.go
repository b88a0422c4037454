package jsonapi

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// plainBase64 turns each form that protobuf's JSON allows into the standard alphabet with no padding.
var plainBase64 = strings.NewReplacer("-", "+", "_", "/", "=", "")

// checkBase64 refuses bytes that no encoder would have written. Protobuf's decoder ignores the bits of a last character
// that stand for no byte, and so takes most keys that were never encoded for other keys.
// The text must be valid JSON for that message.
func checkBase64(text []byte, of protoreflect.MessageDescriptor) error {
	return checkValue(json.NewDecoder(bytes.NewReader(text)), nil, of)
}

// checkValue reads the next value, which is of that field, or a list of such. of is the field's message, if it has one.
func checkValue(tokens *json.Decoder, field protoreflect.FieldDescriptor, of protoreflect.MessageDescriptor) error {
	token, err := tokens.Token()
	if text, ok := token.(string); ok && field != nil && field.Kind() == protoreflect.BytesKind {
		if _, err := base64.RawStdEncoding.Strict().DecodeString(plainBase64.Replace(text)); err != nil {
			return fmt.Errorf("%.200q in %s is not base64: encode it", text, field.Name())
		}
	}
	if _, opens := token.(json.Delim); !opens {
		return err
	}
	for err == nil && tokens.More() {
		if token == json.Delim('[') {
			err = checkValue(tokens, field, of)
		} else {
			err = checkMember(tokens, of)
		}
	}
	if err == nil {
		_, err = tokens.Token()
	}
	return err
}

func checkMember(tokens *json.Decoder, of protoreflect.MessageDescriptor) error {
	name, err := tokens.Token()
	if err != nil {
		return err
	}
	field := cmp.Or(of.Fields().ByTextName(name.(string)), of.Fields().ByJSONName(name.(string)))
	return checkValue(tokens, field, field.Message())
}
