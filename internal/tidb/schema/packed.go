package schema

import (
	"fmt"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

var (
	packer, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(128<<10))
	unpacker, _ = zstd.NewReader(nil)
)

// Pack returns what c does to the wanted tables, and the memory that takes. They have only their ids and names until they are unpacked.
func (c Commit) Pack(wanted Wanted) (packed Commit, bytes int64) {
	pack := func(d *Definition) *Definition {
		if d == nil {
			return nil
		}
		encoded, err := proto.Marshal(d.Table)
		if err != nil { // Whoever sends it meets the error again.
			bytes += Weigh(d.Table, nil)
			return d
		}
		small := *d
		small.Table, small.packed = &fairfeedv1.Table{Id: d.Id, Database: d.Database, Name: d.Name}, string(packer.EncodeAll(encoded, nil))
		bytes += tableBytes + int64(len(small.packed))
		return &small
	}
	packed = c
	packed.Changes, packed.Tables = nil, nil
	for _, change := range c.Changes {
		// A table may be renumbered while it is not wanted, and come back.
		if change.Renumbers() || wanted.Has(change.Before) || wanted.Has(change.After) {
			packed.Changes = append(packed.Changes, Change{pack(change.Before), pack(change.After)})
		}
	}
	return packed, bytes
}

// Unpacked returns c with whole definitions.
func (c Commit) Unpacked() Commit {
	changes := make([]Change, len(c.Changes))
	for i, change := range c.Changes {
		changes[i] = Change{change.Before.Unpacked(), change.After.Unpacked()}
	}
	c.Changes = changes
	return c
}

// Unpacked returns the whole definition, or nil for nil.
func (d *Definition) Unpacked() *Definition {
	if d == nil || d.packed == "" {
		return d
	}
	whole, table := *d, new(fairfeedv1.Table)
	encoded, err := unpacker.DecodeAll([]byte(d.packed), nil)
	if err == nil {
		err = proto.Unmarshal(encoded, table)
	}
	if err != nil {
		panic(fmt.Sprintf("cannot unpack what Pack has made: %v", err))
	}
	whole.Table, whole.packed = table, ""
	return &whole
}
