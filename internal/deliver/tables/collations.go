package tables

import (
	"cmp"
	"context"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// ComparesBytes reports whether TiDB ignores its columns' collations, as by default one does that was first started before 6.0.
// It says so in mysql.tidb, for good. The store must have the history at ts.
func (s *Service) ComparesBytes(ctx context.Context, ts uint64) (bool, error) {
	if known := s.comparesBytes.Load(); known != nil {
		return *known, nil
	}
	var found []*schema.Definition
	err := s.when(ctx, ts, ts, func(k *known) {
		found = k.history.At(ts, schema.Named("mysql", "tidb"))
	})
	for i := 0; i < len(found) && err == nil; i++ {
		if found[i].Name == "tidb" { // A table whose name cannot be read is listed too.
			err = s.readSettings(ctx, found[i], ts)
		}
	}
	return *cmp.Or(s.comparesBytes.Load(), new(false)), err
}

func (s *Service) readSettings(ctx context.Context, table *schema.Definition, ts uint64) error {
	decoder, unreadable := row.NewDecoder(table.Table)
	err := s.scan(ctx, row.Ranges(schema.PhysicalIDs(table.Table)), ts, func(key, value []byte) {
		var values []row.Value
		if unreadable == nil {
			values, unreadable = decoder.Decode(new(row.Buffer), key, value)
		}
		if unreadable == nil && len(values) > 1 && values[0].String() == "new_collation_enabled" {
			s.comparesBytes.Store(new(!strings.EqualFold(values[1].String(), "True")))
		}
	})
	if unreadable != nil {
		return status.Errorf(codes.FailedPrecondition, "cannot tell whether TiDB compares text by its collation, as --where must: %v", unreadable)
	}
	return err
}
