package admin

import (
	"context"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// Shards and pages end at the keys of rows, whether or not the rules send those.

// withheldKeys returns those of the tables of which rules withhold some rows now.
func (s *Service) withheldKeys(ctx context.Context, rules catalog.Rules) (keys.Set, error) {
	if !rules.WithholdRows() {
		return nil, nil
	}
	parsed, err := rules.View()
	if err != nil {
		return nil, err
	}
	trail, err := s.trail(ctx, rules.Tables, nil)
	if err != nil {
		return nil, err
	}
	var ids []int64
	for _, c := range trail[0]().Changes {
		if parsed.WithholdsRows(c.After) {
			ids = append(ids, schema.PhysicalIDs(c.After)...)
		}
	}
	return row.Ranges(ids), nil
}

// concealRanges widens those of a status to whole tables.
func concealRanges(out *fairfeedv1.Subscription) {
	for _, shard := range out.SlowestShards {
		shard.Range = row.Widen(keys.FromProto(shard.Range)).Proto()
	}
	if pacing := out.Scan.GetPacing(); pacing != nil {
		pacing.HeldBack = row.WidenAll(keys.SetFromProto(pacing.HeldBack)).Proto()
	}
}
