package leg

import (
	"context"
	"math"
	"slices"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/capture/changelog"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// Copies receive one message of over largeCopyBytes at a time. They are no call of the port, which would ration those.
const largeCopyBytes = 4 * changelog.BatchBytes

// Inherit plans copies of what peers' logs have of one slice, from needs up to where this puller's log begins. The caller must run each.
// Probes count on them at once, since legs read at the peer meanwhile. settled is false if another try may find more.
func (s *Service) Inherit(ctx context.Context, needs keys.Timeline) (copies []func(context.Context) error, settled bool) {
	log, set := s.config.Log, needs.Reached(1)
	floor, from := log.FloorOf(set), needs.Min(set)
	defer log.Pin(set, floor).Close()
	start := s.config.Feed.Given(set, from, 0).Stretches[0].Since.Join(keys.Timeline{{Range: set.Span(), TS: floor}})
	// lower moves start back over a stretch. Keys that lack nothing leave it, as do those that are not followed.
	lower := func(over changelog.Stretch) {
		start = start.Earliest(over.Since).Combine(needs, func(begins, needed uint64) uint64 {
			if needed == 0 || begins <= needed || begins == math.MaxUint64 {
				return 0
			}
			return begins
		})
	}
	lower(changelog.Stretch{})
	joins := start.Max()
	// extend goes back through holdings for as long as one leads up to start.
	extend := func(holdings []holding, take func(holding)) {
		for i := 0; i < len(holdings); i++ {
			h := holdings[i]
			if h.Stretch = h.Above(needs).Before(start); len(h.Until) > 0 {
				take(h)
				lower(h.Stretch)
				i = -1
			}
		}
	}
	var holdings []holding
	for _, stretch := range log.Annexed(set) {
		holdings = append(holdings, holding{s.config.Self, stretch})
	}
	if extend(holdings, func(holding) {}); len(start) == 0 {
		return nil, true
	}
	settled = s.askPeers(ctx, s.peers(), start.Reached(1), from, start.Max(), func(some []holding) bool {
		holdings = append(holdings, some...)
		return true
	})
	var chains []*chain
	extend(holdings, func(h holding) {
		if h.puller != s.config.Self && !slices.ContainsFunc(chains, func(c *chain) bool { return c.prepend(h) }) {
			chains = append(chains, &chain{h})
		}
	})
	for _, c := range chains {
		if annex := log.NewAnnex(c.whole(), joins); annex != nil {
			copies = append(copies, func(ctx context.Context) error { return s.copyChain(ctx, *c, annex) })
		}
	}
	// A peer that has older changes may have yet to resolve as far as this log's start.
	return copies, settled && !slices.ContainsFunc(holdings, func(h holding) bool {
		h.Until = start.Only(h.Keys())
		return len(h.Above(needs).Until) > 0
	})
}

// chain is the holdings that one annex copies, oldest first. Each has only keys of the next, and ends just where that begins.
// Without chains, every move would add to a slice's annexes.
type chain []holding

// prepend reports whether h leads up to the chain. It must do so at about one time, or the annex would lack watermarks.
func (c *chain) prepend(h holding) bool {
	oldest, set := (*c)[0], h.Keys()
	leadsUp := slices.Equal(h.Before(oldest.Since).Keys(), set)
	if h.Until = oldest.Since.Only(set); !leadsUp || tso.Sub(h.Until.Max(), oldest.Start()) > briefGap {
		return false
	}
	*c = slices.Insert(*c, 0, h)
	return true
}

func (c chain) whole() changelog.Stretch {
	whole := c[len(c)-1].Stretch
	for _, h := range c {
		whole.Since = whole.Since.Earliest(h.Since)
		for previous, since := range h.PreviousSince {
			whole.PreviousSince[previous] = max(whole.PreviousSince[previous], since)
		}
	}
	return whole
}

func (s *Service) copyChain(ctx context.Context, c chain, annex *changelog.Annex) error {
	for i, h := range c {
		// The keys that h lacks, or ends early, have come only to where the later holdings begin.
		most := uint64(math.MaxUint64)
		for _, later := range c[i+1:] {
			most = min(most, later.Start())
		}
		if err := s.copyLog(ctx, h, annex, most); err != nil {
			annex.Abandon()
			return err
		}
	}
	annex.Finish()
	return nil
}

// copyLog goes at the pace of a newcomer's backlog, at both pullers. It vouches for no timestamp above most.
func (s *Service) copyLog(ctx context.Context, h holding, annex *changelog.Annex, most uint64) error {
	began, bytes := time.Now(), 0
	t := turn{lane: queue.BySize(queue.Page, s.config.Feed.Count(h.Keys()).Total), rank: h.Start()}
	var isLarge bool
	release := func() {
		if isLarge {
			isLarge = false
			s.largeCopy.Unlock()
		}
	}
	defer release()
	err := s.readPeersLog(ctx, h, peerRead{
		request: &pullerv1.ReadLogRequest{Copy: true}, turn: t,
		reserve: func(bytes int) error {
			if bytes > largeCopyBytes && !isLarge {
				s.largeCopy.Lock()
				isLarge = true
			}
			return nil
		},
		take: func(message *pullerv1.ReadResponse) error {
			defer release()
			bytes += len(message.Changes)
			return annex.Add(message.Changes, min(message.ResolvedTs, most), time.Duration(message.CoversNs))
		},
	})
	if covers := tso.Sub(h.Until.Max(), h.Start()); covers > maxStride {
		s.config.Logger.Info("copied a slice's log", "from", h.puller, "keys", h.Keys().Span(), "covers", covers, "bytes", bytes, "took", time.Since(began), "error", err)
	}
	return err
}

// Reserve makes the changes of set above ts the last that a full disk drops, for a few seconds, unless the store must send them anyway.
func (s *Service) Reserve(sub *catalog.Subscription, set keys.Set, ts uint64) {
	if missing, _ := s.unlogged(set, sub, keys.Progress{TS: ts}); len(set.Subtract(missing)) > 0 {
		s.config.Log.Reserve(set.Span(), ts)
	}
}

// unlogged is missing, less the keys that the log's annexes bring as far as the log.
func (s *Service) unlogged(set keys.Set, sub *catalog.Subscription, progress keys.Progress) (missing keys.Set, upTo uint64) {
	if missing, upTo = s.missing(set, sub, progress); len(missing) == 0 {
		return nil, 0
	}
	lacking := missing.Subtract(distrusted(missing, sub, progress))
	annexed := s.config.Log.Annexed(lacking)
	if len(annexed) == 0 {
		return missing, upTo
	}
	return s.missing(set, sub, progress.Advance(0, through(annexed, progress.Within(lacking.Span()), NeededPrevious(sub))))
}

// LoggedElsewhere returns how far other pullers' logs can bring a reader that has come to from.
func (s *Service) LoggedElsewhere(ctx context.Context, from keys.Timeline) keys.Timeline {
	var stretches []changelog.Stretch
	set := from.Reached(1)
	s.askPeers(ctx, s.peers(), set, from.Min(set), s.config.Feed.Now(), func(holdings []holding) bool {
		for _, h := range holdings {
			stretches = append(stretches, h.Stretch)
		}
		return true
	})
	return through(stretches, from, change.NoPrevious)
}

// through returns how far one stretch after another brings a reader from progress.
func through(stretches []changelog.Stretch, progress keys.Timeline, previous change.Previous) keys.Timeline {
	for i := 0; i < len(stretches); i++ {
		if until := stretches[i].After(progress, previous).Until; len(until) > 0 {
			progress, i = progress.Join(until), -1
		}
	}
	return progress
}
