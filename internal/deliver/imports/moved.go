package imports

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// An ingested definition looks old, so a stream that opens after it sees no DDL. Its table may then be new to a copy that
// has never had the rows, or has dropped them. So a restore spares a table its scan only if it has had one name throughout.

// History reads the store's versions. Its reads fail with OUT_OF_RANGE if those are gone.
type History interface {
	// Rows gives take the rows as of ts.
	Rows(ctx context.Context, set keys.Set, ts uint64, take func(encoded []byte)) error
	// Versions gives take at least those above from and up to to, ingested ones too.
	Versions(ctx context.Context, set keys.Set, from, to uint64, take func(encoded []byte)) error
	// Hold keeps those above ts, and returns once ctx has ended.
	Hold(ctx context.Context, ts uint64)
}

// holdHistory keeps what moved will read, since a restore can outlast the collector's lifetime.
func (s *session) holdHistory(life context.Context, ts uint64) (release func()) {
	ctx, release := context.WithCancel(life)
	s.jobs.Go(func() { s.config.History.Hold(ctx, ts) })
	return release
}

// moved returns those of r's occupied ids that have had another name, or none, at some time since their witnesses were read.
func (c *Config) moved(ctx context.Context, r *Record, now uint64) ([]int64, error) {
	if !r.MayDefine() || len(r.Occupied) == 0 {
		return nil, nil
	}
	last, err := c.homes(ctx, now)
	if err != nil {
		return nil, err
	}
	moves, marks := schema.NewMoves(last), r.marks()
	first, err := c.homes(ctx, r.From)
	if err == nil {
		err = c.History.Versions(ctx, keys.Set{schema.Keys}, r.From, now, each(moves.Take))
	}
	isGone := status.Code(err) == codes.OutOfRange
	if err != nil && !isGone {
		return nil, err
	}
	return slices.DeleteFunc(slices.Collect(maps.Keys(marks)), func(id int64) bool {
		_, isDefined := last[id]
		return !isDefined || !isGone && !moves.Has(id) && last.Mark(id) == first.Mark(id) && last.Mark(id) == marks[id]
	}), nil
}

func each(take func(key, value []byte)) func(encoded []byte) {
	return func(encoded []byte) {
		for c := range change.All(encoded) {
			take(c.Key, c.Value)
		}
	}
}
