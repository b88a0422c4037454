package editions

import (
	"bytes"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// stream does with a plan what the pullers and the merge do.
type stream struct {
	plan *pullerv1.Plan
	sub  *catalog.Subscription
	at   position.Position
	// checkpoint is the position that opens it again, and watermark the highest that it has given.
	checkpoint []byte
	watermark  uint64
	// cutOff says that every puller knows of a later edition.
	cutOff bool
}

func newStream(plan *pullerv1.Plan, sub *catalog.Subscription, watermark uint64) *stream {
	at := position.Position{TS: plan.ResumeTs, Unscanned: keys.SetFromProto(plan.Unscanned)}
	return &stream{plan: plan, sub: sub, at: at, checkpoint: plan.Position, watermark: watermark}
}

// hasNoCheckpoint reports whether the checkpoint is still the position that the stream was opened with, which may be long forgotten.
func (s *stream) hasNoCheckpoint() bool { return bytes.Equal(s.checkpoint, s.plan.Position) }

func (s *stream) part() catalog.Part { return s.sub.Parts[s.plan.Reader.Part] }

func (s *stream) inTerritory(k key) bool { return s.part().Territory.Contains([]byte(k.String())) }

// advance returns the changes up to ts and the rows of page, as far as the plan allows.
func (s *stream) advance(written store, ts uint64, page keys.Set) (sent []delivery) {
	send := func(k key, value int, ts uint64) {
		if s.part().Ranges.Contains(k.String()) && s.inTerritory(k) {
			sent = append(sent, delivery{version: version{s.plan.Reader.Epoch, ts}, key: k, value: value})
		}
	}
	if s.plan.Rolling || len(s.at.Unscanned) == 0 { // An exact snapshot comes before any change.
		distrusted, until := s.sub.FromStore(s.at.TS)
		for _, one := range written {
			fromStore := distrusted.Contains(one.key.String()) && one.ts <= until
			if one.ts > s.at.TS && one.ts <= ts && !one.bulk && (!one.erased || !fromStore) {
				send(one.key, one.value, one.ts)
			}
		}
		s.at.TS = max(s.at.TS, ts)
	}
	if !s.plan.Rolling || s.at.TS >= s.plan.MinPageTs {
		for k := range keysIn(page.Intersect(s.at.Unscanned)) {
			if row := written.latest(k, s.at.TS); row.value != 0 {
				send(k, row.value, s.at.TS)
			}
		}
		s.at.Unscanned = keys.SetFromProto(s.plan.Ranges).Outline(s.at.Unscanned.Subtract(page))
	}
	return sent
}

func (s *stream) atWatermark() bool {
	return len(s.at.Unscanned) == 0 && s.at.TS >= s.plan.WatermarkFloor
}

func (s *stream) mustReopen() bool { return s.plan.ReplanTs != 0 && s.at.TS >= s.plan.ReplanTs }
