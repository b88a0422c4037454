package opensearch

import (
	"cmp"
	"context"
	"encoding/json"
	"math"
	"net/http"
	"net/url"
	"strings"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/keyed"
)

// movedBytes is about how much one request of a move writes.
const movedBytes = 512 << 10

// Aside implements keyed.Mover.
func (*store) Aside(place, suffix string) string {
	return strings.ToValidUTF8(place[:min(len(place), maxNameBytes-len(suffix))], "") + suffix
}

// Move implements keyed.Mover. It deletes no row until all are copied, so an index that refuses some may be deleted.
// The server's own reindexing would keep the documents' versions, which mean nothing under another index's offset.
func (s *store) Move(ctx context.Context, from, to string, version destination.Version) error {
	if source, err := s.open(ctx, from, nil); err != nil || source.alias == "" {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var ops []keyed.Op
	size, isPrepared := 0, false
	send := func() {
		if len(ops) > 0 && !isPrepared {
			isPrepared = true
			if err := s.prepareLike(ctx, to, from); err != nil {
				fail(err)
			}
		}
		if refusals, err := s.Apply(ctx, ops); err != nil {
			fail(err)
		} else if len(refusals) > 0 {
			fail(destination.Permanentf("the archive's rows must move from index %s to %s, which refuses one, since %w; mend that, or delete %[2]s, and `resume`", from, to, refusals[0].Reason))
		}
		ops, size = nil, 0
	}
	err := s.Read(ctx, from, func(op *keyed.Op) {
		if op.StoreKey == nil {
			return
		}
		key := append([]byte(to), op.Key[len(from):]...)
		ops = append(ops, keyed.Op{Place: to, Layout: (*layout)(nil), Key: key, Row: op.Row, StoreKey: op.StoreKey, Version: version})
		if size += len(op.Row); size >= movedBytes {
			send()
		}
	})
	if send(); err != nil || ctx.Err() != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return s.Sweep(ctx, []keyed.Sweep{{Place: from, Keys: keys.Set{keys.Everything}, Below: destination.Version{Epoch: math.MaxUint64}}})
}

// prepareLike makes sure that a place has an index, with the fields that the sink has mapped in another's, unless it has its own.
func (s *store) prepareLike(ctx context.Context, place, model string) error {
	_, like, err := s.describe(ctx, model)
	if err != nil {
		return err
	}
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
