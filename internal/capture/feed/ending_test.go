package feed

import (
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/capture/locks"
)

func TestWhenTheFeedEndsARegistration(t *testing.T) {
	const liveLock = locks.Lifetime + time.Second
	for name, c := range map[string]struct{ got, want ending }{
		"a backlog at the limit":        {reasonToEnd(queuedAtNode{192 << 20, 1}), keep},
		"a backlog past it":             {reasonToEnd(queuedAtNode{193 << 20, 1}), endBacklog},
		"a backlog at its share":        {reasonToEnd(queuedAtNode{80 << 20, 0.25}), keep},
		"a backlog past its share":      {reasonToEnd(queuedAtNode{81 << 20, 0.25}), endBacklog},
		"a brief silence":               {reasonToEnd(nodeSilence{50, 50, true}), keep},
		"a longer one":                  {reasonToEnd(nodeSilence{51, 50, true}), endToTestNode},
		"a node that is being tested":   {reasonToEnd(nodeSilence{200, 50, false}), keep},
		"20 s with no round":            {reasonToEnd(nodeSilence{201, 50, false}), endUnresolved},
		"the same at a late puller":     {reasonToEnd(nodeSilence{201, 300, true}), keep},
		"a few shards leave":            {reasonToEnd(departure{needed: 1}), keep},
		"enough leave":                  {reasonToEnd(departure{}), endFailedOver},
		"they leave a dead node":        {reasonToEnd(departure{down: true}), keep},
		"a long catch-up alone":         {reasonToEnd(growingCatchUp{bytes: longCatchUpBytes + 1}), keep},
		"a long catch-up in a crowd":    {reasonToEnd(growingCatchUp{bytes: longCatchUpBytes + 1, crowded: true}), endLongCatchUp},
		"its second try":                {reasonToEnd(growingCatchUp{bytes: longCatchUpBytes + 1, crowded: true, knownLong: true}), keep},
		"a quiet catch-up":              {reasonToEnd(quietCatchUpFor{time.Minute, time.Minute}), keep},
		"a stalled one":                 {reasonToEnd(quietCatchUpFor{time.Minute + 1, time.Minute}), endStalledCatchUp},
		"a silent shard":                {reasonToEnd(unheardShard{}), endSilent},
		"a silent shard that is barred": {reasonToEnd(unheardShard{barred: true}), keep},
		"a missed round":                {reasonToEnd(passedShard{gainTS: 2, worthTS: 1}), endMissedRound},
		"one that would gain nothing":   {reasonToEnd(passedShard{gainTS: 1, worthTS: 1}), keep},
		"one at a barred shard":         {reasonToEnd(passedShard{gainTS: 2, worthTS: 1, barred: true}), keep},
		"a young lock":                  {reasonToEnd(heldShard{lockAge: time.Second - 1, shared: true}), keep},
		"an old lock":                   {reasonToEnd(heldShard{lockAge: time.Second, shared: true}), endHeldByTransaction},
		"an old lock in its own group":  {reasonToEnd(heldShard{lockAge: liveLock, groupFits: true}), keep},
		"an old lock, barred":           {reasonToEnd(heldShard{lockAge: liveLock, shared: true, barred: true, registeredFor: time.Second}), keep},
		"the same after 2 s":            {reasonToEnd(heldShard{lockAge: liveLock, shared: true, barred: true, registeredFor: 2 * time.Second}), endHeldByTransaction},
		"slow commits":                  {reasonToEnd(heldShard{shared: true, slowCommits: true, barred: true}), endHeldByTransaction},
		"held by others for a round":    {reasonToEnd(heldShard{heldUpTicks: 10, roundTicks: 10}), keep},
		"held by them for longer":       {reasonToEnd(heldShard{heldUpTicks: 12, roundTicks: 10}), endHeldByGroup},
	} {
		if c.got != c.want {
			t.Errorf("%s: reason %d, want %d", name, c.got, c.want)
		}
	}
}
