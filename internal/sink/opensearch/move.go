package opensearch

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strings"
	"sync"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/keyed"
)

// Aside implements keyed.Mover.
func (*store) Aside(place, suffix string) string {
	return strings.ToValidUTF8(place[:min(len(place), maxNameBytes-len(suffix))], "") + suffix
}

// Move implements keyed.Mover. It deletes no row until all are copied, so an index that refuses some may be deleted.
// The server's own reindexing would keep the documents' versions, which mean nothing under another index's offset.
// A sweep would leave deletes above the move's version, which would refuse rows that come back at that version.
func (s *store) Move(ctx context.Context, from, to string, version destination.Version, pacer keyed.Pacer) error {
	if source, err := s.open(ctx, from, nil); err != nil || source.alias == "" {
		return err
	}
	_, like, err := s.describe(ctx, from)
	if err != nil {
		return err
	}
	if source := like.Mappings.Source; source.Enabled != nil || source.Includes != nil || source.Excludes != nil {
		return destination.Permanentf("the archive's rows must move from index %s, whose _source lacks some of their fields; clone it to keep them, delete it, and `resume`", from)
	}
	prepare := sync.OnceValue(func() error { return s.prepareLike(ctx, to, from, like) })
	err = s.inBatches(ctx, from, version, pacer, func(ops []keyed.Op) error {
		if err := prepare(); err != nil {
			return err
		}
		for i := range ops {
			ops[i].Place, ops[i].Key = to, append([]byte(to), ops[i].Key[len(from):]...)
		}
		refusals, err := s.apply(ctx, ops, true)
		if len(refusals) > 0 {
			return destination.Permanentf("the archive's rows must move from index %s to %s, which refuses one, since %w; mend that, or delete %[2]s, and `resume`",
				from, to, refusals[0].Reason)
		}
		return err
	})
	if err == nil { // Searches must find each row in one index or the other.
		err = s.refresh(ctx, "?ignore_unavailable=true", to)
	}
	if err != nil {
		return err
	}
	return s.inBatches(ctx, from, version, pacer, func(ops []keyed.Op) error {
		for i := range ops {
			ops[i].Row = nil
		}
		_, err := s.apply(ctx, ops, true)
		return err
	})
}

// inBatches visits the rows that the sink has written to a place, as ops of some version.
func (s *store) inBatches(ctx context.Context, place string, version destination.Version, pacer keyed.Pacer, visit func([]keyed.Op) error) error {
	reading, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var ops []keyed.Op
	size := 0
	err := s.Read(reading, place, func(op *keyed.Op) {
		if op.StoreKey == nil || reading.Err() != nil {
			return
		}
		op.Layout, op.Version = (*layout)(nil), version
		if ops, size = append(ops, *op), size+len(op.Key)+len(op.Row); size < pacer.Size() {
			return
		}
		if err := pacer.Timed(size, func() error { return visit(ops) }); err != nil {
			fail(err)
		}
		ops, size = nil, 0
	})
	if err = cmp.Or(context.Cause(reading), err); err != nil || len(ops) == 0 {
		return err
	}
	return pacer.Timed(size, func() error { return visit(ops) })
}

// prepareLike makes sure that a place has an index, with the fields that the sink has mapped in another's, unless it has its own.
func (s *store) prepareLike(ctx context.Context, place, model string, like description) error {
	_, d, err := s.describe(ctx, place)
	if isMissing(err) {
		if err = s.create(ctx, place, object{}); err == nil {
			_, d, err = s.describe(ctx, place)
		}
	}
	if err != nil || d.hasOwnRules() {
		return err
	}
	var spelled map[string]struct {
		Mappings struct{ Properties map[string]json.RawMessage }
	}
	if err := s.Call(ctx, http.MethodGet, url.PathEscape(model)+"/_mapping", nil, &spelled); err != nil {
		return err
	}
	wanted := object{}
	for _, index := range spelled {
		for name, mapping := range index.Mappings.Properties {
			if like.Mappings.Properties[name].isSinks() && !d.Mappings.Properties[name].exists() {
				wanted[name] = mapping
			}
		}
	}
	return s.Call(ctx, http.MethodPut, url.PathEscape(place)+"/_mapping", object{"properties": wanted}, nil)
}
