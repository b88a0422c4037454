package tables

import (
	"context"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// A stream that opens waits lookFor to hear that the store had no tables until lately. Otherwise it is read as if it had.
const lookFor, lately = 2 * time.Second, 2 * time.Second

func (s *Service) hasTiDB() bool { return s.withoutTiDB.Err() != nil }

// TableKeys implements leg.Selector.
func (s *Service) TableKeys(ctx context.Context, set keys.Set) keys.Set {
	if !set.Overlaps(schema.TableKeys) {
		return nil
	}
	if !s.hasTiDB() && !s.looked.Load() {
		ctx, cancel := context.WithTimeout(ctx, lookFor)
		defer cancel()
		defer context.AfterFunc(s.withoutTiDB, cancel)()
		now := s.config.Now()
		_ = s.when(ctx, now, tso.Add(now, -lately), func(*follower) { s.looked.Store(true) })
	}
	if !s.hasTiDB() && s.looked.Load() {
		return nil
	}
	return keys.Set{schema.TableKeys}
}

// WithoutTables implements leg.Selector.
func (s *Service) WithoutTables(set keys.Set) context.Context {
	if !set.Overlaps(schema.TableKeys) {
		return context.Background()
	}
	return s.withoutTiDB
}
