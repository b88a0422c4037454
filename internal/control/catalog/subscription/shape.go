package subscription

import (
	"slices"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/convert"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Shape is what the revisions of one acceptance share. It may be large.
type Shape struct {
	Ranges   keys.Set
	Division admission.Division
	Editions Editions
	Census   admission.Census

	// These follow from ranges and division. The parts have no sessions.
	Parts    []Part
	KeyBytes int
}

// NewShape works out each part's keys. The result has no edits.
func NewShape(ranges keys.Set, division admission.Division, census admission.Census) *Shape {
	s := &Shape{Ranges: ranges, Division: division, Census: census, KeyBytes: KeyBytes(ranges)}
	hashed := division.Hashed()
	for i, spans := range division {
		part := Part{Ranges: ranges, Territory: keys.Share{Ranges: spans, HashedRanges: hashed, Part: uint32(i), Parts: uint32(len(division))}}
		// Parts that have keys in every range share them in memory.
		if bounds := part.Territory.Bounds(); !slices.Equal(bounds, keys.Set{keys.Everything}) {
			part.Ranges = ranges.Intersect(bounds)
		}
		if len(part.Ranges) == 0 {
			// A part with no keys still needs watermarks, so it follows one key, and keeps nothing.
			part.Ranges = keys.Set{{Start: ranges[0].Start, End: keys.Next(ranges[0].Start)}}
			part.Keep = part.Territory.Contains
		} else if len(hashed) > 0 {
			part.Keep = part.Territory.Contains
		}
		s.Parts = append(s.Parts, part)
	}
	return s
}

// HeldBytes is what a shape takes in every puller, in the catalog and in the feed. journal/bugs/ranges-pass-smaller-pullers-limit.md has the measurements.
func (s *Shape) HeldBytes() int64 { return 200*int64(len(s.Ranges)) + 3*int64(s.KeyBytes)/2 }

// LoadingBytes is what it takes beside that, while it is loaded and its keys are first followed.
func (s *Shape) LoadingBytes() int64 { return 400*int64(len(s.Ranges)) + 7*int64(s.KeyBytes)/2 }

// With valid options these constructors cannot fail.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(4*MaxRangeBytes))
)

func (s *Shape) Encode() []byte {
	stored := &catalogv1.Shape{
		Ranges: s.Ranges.Proto(), FormerKeys: s.Editions.Former.Proto(), ChangesOnlyKeys: s.Editions.ChangesOnly.Proto(),
		Census: &catalogv1.Census{Shards: s.Census.Shards, ShardsByNode: s.Census.ByNode},
	}
	stored.BaseEdition, stored.ForgottenDivision, stored.Edits = s.Editions.Base, s.Editions.ForgottenDivision(), s.Editions.Proto()
	if cuts, contiguous := s.Division.Cuts(); contiguous {
		stored.Cuts = convert.Each(cuts, func(cut string) []byte { return []byte(cut) })
	} else {
		stored.Territories = convert.Each(s.Division, func(spans keys.Set) *catalogv1.Shape_Territory {
			return &catalogv1.Shape_Territory{Spans: spans.Proto()}
		})
	}
	for _, mark := range s.Census.Marks {
		stored.Census.Marks = append(stored.Census.Marks, &catalogv1.Census_Mark{Key: []byte(mark.Key), ShardsBefore: mark.Before})
	}
	for _, section := range s.Census.Sections {
		stored.Census.Sections = append(stored.Census.Sections, &catalogv1.Census_Section{Shards: section.Shards, Rows: section.Rows, Bytes: section.Bytes})
	}
	return compressor.EncodeAll(convert.Bytes(stored), nil)
}

// DecodeShape reads what Encode has written.
func DecodeShape(compressed []byte) (*Shape, error) {
	data, err := decompressor.DecodeAll(compressed, nil)
	if err != nil {
		return nil, err
	}
	var stored catalogv1.Shape
	if err := proto.Unmarshal(data, &stored); err != nil {
		return nil, err
	}
	division := admission.Contiguous(convert.Each(stored.Cuts, func(cut []byte) string { return string(cut) }))
	if len(stored.Territories) > 0 {
		division = convert.Each(stored.Territories, func(t *catalogv1.Shape_Territory) keys.Set { return keys.SetFromProto(t.Spans) })
	}
	census := admission.Census{Shards: stored.Census.GetShards(), ByNode: stored.Census.GetShardsByNode()}
	for _, mark := range stored.Census.GetMarks() {
		census.Marks = append(census.Marks, admission.Mark{Key: string(mark.Key), Before: mark.ShardsBefore})
	}
	for _, section := range stored.Census.GetSections() {
		census.Sections = append(census.Sections, admission.Section{Shards: section.Shards, Rows: section.Rows, Bytes: section.Bytes})
	}
	shape := NewShape(keys.SetFromProto(stored.Ranges), division, census)
	shape.Editions = EditionsFromProto(&stored)
	return shape, nil
}
