package catalog

import (
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// A program that saves an export as JSON leaves out the fields that it does not know. Nothing tells such a program
// from one that knows them all, so it cannot be refused. It gets those fields once more, packed behind created_digest.

// The last fields that every program knows which can read an export of format 2.
const (
	lastCommonField     = 16
	lastCommonEditField = 6
)

// PackNewerFields makes an export whole even if it is saved without its newer fields.
func PackNewerFields(export *fairfeedv1.Export) {
	for _, sub := range export.Subscriptions {
		newer := fieldsAfter(sub, lastCommonField)
		for _, edit := range sub.Edits {
			newer.Edits = append(newer.Edits, fieldsAfter(edit, lastCommonEditField))
		}
		padded := make([]byte, digestBytes)
		copy(padded, sub.CreatedDigest)
		sub.CreatedDigest = append(padded, marshal(newer)...)
	}
}

// unpackNewerFields returns sub as it was before PackNewerFields. It leaves sub as it is.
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

func fieldsAfter[M proto.Message](from M, last protoreflect.FieldNumber) M {
	to := from.ProtoReflect().New().Interface().(M) //nolint:forcetypeassert // New keeps the type.
	copyFieldsAfter(to, from, last)
	return to
}

func copyFieldsAfter(to, from proto.Message, last protoreflect.FieldNumber) {
	for field, value := range from.ProtoReflect().Range {
		if field.Number() > last {
			to.ProtoReflect().Set(field, value)
		}
	}
}
