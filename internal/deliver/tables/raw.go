package tables

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// A stream that opens waits lookFor to hear that the store has no tables. Otherwise it is read as if it had, until a look succeeds.
const lookFor = 2 * time.Second

func (s *Service) hasTiDB() bool { return s.withoutTiDB.Err() != nil }

// TableKeys implements leg.Selector.
func (s *Service) TableKeys(ctx context.Context, set keys.Set) keys.Set {
	if !set.Overlaps(schema.TableKeys) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, lookFor)
	defer cancel()
	if s.lacksTables(ctx) {
		return nil
	}
	return keys.Set{schema.TableKeys}
}

// lacksTables reports whether the store is proved to have none. It reads the definitions' keys, and does
// not wait for their shard to resolve, since any transaction on a neighbouring key would hold that up.
func (s *Service) lacksTables(ctx context.Context) bool {
	if s.hasTiDB() || s.looked.Load() {
		return !s.hasTiDB()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.withoutTiDB, cancel)()
	now := s.config.Now()
	if s.scan(ctx, keys.Set{schema.Keys}, now, func(key, _ []byte) { s.defines(key) }) == nil {
		_ = s.when(ctx, now, 1, func(k *known) { // That follower sees a table that comes later.
			s.mu.Lock()
			defer s.mu.Unlock()
			if slices.Contains(s.followers, k.follower) {
				s.looked.Store(true)
			}
		})
	}
	return !s.hasTiDB() && s.looked.Load()
}

// untilNoTables returns a context for a leg of schemas. It ends with position.Changed once a stream of keys proves to need no such leg.
func (s *Service) untilNoTables(ctx context.Context, sub *catalog.Subscription) (_ context.Context, stop func()) {
	var looking sync.WaitGroup
	ctx, cancel := context.WithCancelCause(ctx)
	if len(sub.Tables) == 0 {
		looking.Go(func() {
			// The pause is for a table of which the puller that made the plan has heard first.
			for !s.hasTiDB() && wait.Sleep(ctx, lookFor) {
				if s.lacksTables(ctx) {
					cancel(position.Changed())
				}
			}
		})
	}
	return ctx, func() {
		cancel(nil)
		looking.Wait()
	}
}

// CheckKeys refuses keys of which a stream from ts on would leave out rows: those under ids that no table has, which TiDB
// deletes unannounced. With sqlKeysOnly it refuses them only if it would leave out every row. A ts of 0 is the present.
func (s *Service) CheckKeys(ctx context.Context, set keys.Set, ts uint64, sqlKeysOnly bool) error {
	within := func(r keys.Range) bool { return len(set.Subtract(keys.Set{r})) == 0 }
	ids := schema.IDKeys(1, schema.MaxGivenID)
	if !set.Overlaps(ids) || sqlKeysOnly && !within(ids) || s.TableKeys(ctx, set) == nil || !s.hasTiDB() {
		return nil
	}
	unused, allGiven := set.Clip(ids), true
	isStray := func() bool { return allGiven && slices.Equal(unused, set) }
	isRefused := func() bool { return isStray() || len(unused) > 0 && !sqlKeysOnly }
	look := func(k *known, from uint64) {
		unused, allGiven = unused.Subtract(k.history.UsedKeys(unused, from)), allGiven && within(schema.IDKeys(1, k.highestID))
	}
	now := s.config.Now()
	err := s.when(ctx, now, 1, func(k *known) { look(k, k.history.From) })
	if ts = min(cmp.Or(ts, now), now); err == nil && isRefused() { // The table may be older or newer than what this puller knows.
		err = s.when(ctx, ts, tso.Add(now, time.Second), func(k *known) { look(k, k.from) })
	}
	switch {
	case err != nil || !isRefused():
		return err
	case isStray():
		return status.Error(codes.InvalidArgument, "no table or partition has the id in these keys, and a stream leaves out the keys under such an id, since TiDB deletes them unannounced; "+
			"take the id from TIDB_TABLE_ID in information_schema.tables, or follow the table by name")
	}
	return status.Errorf(codes.InvalidArgument, "these keys include ids that no table of TiDB's has, as at hex:%x, and a stream leaves out whatever is spelt like a row under such an id; "+
		"add --sql-keys-only if you want only the rows and index entries that SQL sees there, or leave out the keys that begin with hex:7480", unused[0].Start)
}

// OmitsKeys reports whether a set has ids that no table has, as far as this puller has read the definitions.
func (s *Service) OmitsKeys(ctx context.Context, set keys.Set) (omits bool) {
	if ids := set.Clip(schema.IDKeys(1, schema.MaxGivenID)); len(ids) > 0 && s.hasTiDB() {
		_ = s.when(ctx, s.config.Now(), 1, func(k *known) { omits = len(ids.Subtract(k.history.UsedKeys(ids, k.history.To))) > 0 })
	}
	return omits
}

// WithoutTables implements leg.Selector.
func (s *Service) WithoutTables(set keys.Set) context.Context {
	if !set.Overlaps(schema.TableKeys) {
		return context.Background()
	}
	return s.withoutTiDB
}
