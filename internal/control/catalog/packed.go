package catalog

import (
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// In format 3, an export may have its newer fields once more, packed behind created_digest. A program that saved it may have kept only those.

// The last fields that every program knows which can read an export of format 2.
const (
	lastCommonField     = 16
	lastCommonEditField = 6
)

// unpackNewerFields returns sub with those fields. It leaves sub as it is.
func unpackNewerFields(sub *fairfeedv1.ExportedSubscription) (*fairfeedv1.ExportedSubscription, error) {
	if len(sub.GetCreatedDigest()) <= digestBytes {
		return sub, nil
	}
	newer := new(fairfeedv1.ExportedSubscription)
	if proto.Unmarshal(sub.CreatedDigest[digestBytes:], newer) != nil || len(newer.Edits) != len(sub.Edits) {
		return nil, invalid("its created_digest is damaged")
	}
	whole := proto.CloneOf(sub)
	whole.CreatedDigest = whole.CreatedDigest[:digestBytes]
	if slices.Max(whole.CreatedDigest) == 0 {
		whole.CreatedDigest = nil
	}
	copyFieldsAfter(whole, newer, lastCommonField)
	for i, edit := range newer.Edits {
		copyFieldsAfter(whole.Edits[i], edit, lastCommonEditField)
	}
	return whole, nil
}

func copyFieldsAfter(to, from proto.Message, last protoreflect.FieldNumber) {
	for field, value := range from.ProtoReflect().Range {
		if field.Number() > last {
			to.ProtoReflect().Set(field, value)
		}
	}
}
