package consumers

import (
	"context"
	"fmt"
	"time"

	"github.com/tikv/client-go/v2/oracle"

	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/extras"
)

// beat is how often, by the store's clock, the subscriptions of the sharing extra may start snapshots.
// A puller reads the whole store in a fraction of a second, so others seldom meet.
const beat = 3 * time.Second

// addSharers adds subscriptions whose snapshots start together. Each is then treated as those of one of the other extras are.
func (f *Fleet) addSharers(faults context.Context) {
	if !f.Extras.Has(extras.Sharing) {
		return
	}
	for i, extra := range []extras.Name{"", "", extras.Rolling, extras.Rolling, extras.Edits} {
		f.add(f.open, faults, &subscription{index: i, name: fmt.Sprint("sharing-", extra, i), extra: extra, sharer: true}, false)
		if i%2 == 0 && f.Extras.Has(extras.Tables) {
			f.add(f.open, faults, &subscription{index: i, name: fmt.Sprint("sharing-tables-", extra, i), extra: extra, sharer: true, byName: true}, false)
		}
	}
}

// scanOnTheBeat starts a snapshot at the next beat or just after it. An exact one is as of the beat, and so are some rolling ones.
func (s *subscription) scanOnTheBeat(ctx, faults context.Context) error {
	now, err := s.fleet.Now(ctx)
	if err != nil {
		return err
	}
	storeTime := oracle.GetTimeFromTS(now)
	next := storeTime.Truncate(beat).Add(beat)
	if !chance.Sleep(faults, next.Sub(storeTime)+chance.Between(s.random, 0, 40*time.Millisecond)) {
		return nil
	}
	from := start{snapshot: true, rolling: s.random.IntN(3) > 0}
	if !from.rolling || s.random.IntN(2) == 0 {
		from.ts = oracle.GoTimeToTS(next)
	}
	if err := s.seek(ctx, from); err != nil {
		return err
	}
	chance.Sleep(faults, chance.Between(s.random, 0, 300*time.Millisecond))
	return nil
}
