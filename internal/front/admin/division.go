package admin

import (
	"context"
	"time"

	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
)

const (
	// maxHotShards bounds the look-ups for a division, and the spans that they add to it.
	maxHotShards = 512
	hotPatience  = 2 * time.Second
)

// prepareDivision adds to a census what only the division among several parts needs.
func (s *Service) prepareDivision(ctx context.Context, census *admission.Census, rules catalog.Rules) (err error) {
	asking, cancel := context.WithTimeout(ctx, hotPatience)
	defer cancel()
	hot, err := s.cfg.Store.HotShards(asking, maxHotShards)
	if err != nil {
		s.cfg.Logger.Warn("parts will be even in rows, and perhaps not in writes", "error", err)
	}
	for _, shard := range hot {
		census.Hot = append(census.Hot, admission.HotShard(shard))
	}
	census.Uncut, err = s.withheldKeys(ctx, rules)
	return err
}
