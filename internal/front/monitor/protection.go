package monitor

import (
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// Protection says which shards have a second copy, and what a crash would cost the others.
func Protection(p *fairfeedv1.Protection) string {
	shards := int(p.GetUnprotectedShards())
	switch {
	case p == nil:
		return "not known"
	case shards == 0:
		return "of every shard"
	}
	return fmt.Sprintf("missing for %s %s; taking them over from a lost puller would take about %.1f s",
		humanize.Comma(int64(shards)), english.PluralWord(shards, "shard", ""), p.TakeoverSeconds)
}

// ClusterProtection counts the unprotected shards of all pullers, and takes the longest takeover. It is nil if one does not answer.
func ClusterProtection(pullers []*fairfeedv1.PullerStatus) *fairfeedv1.Protection {
	sum := new(fairfeedv1.Protection)
	for _, p := range pullers {
		if p.GetError() != "" || p.GetProtection() == nil {
			return nil
		}
		sum.UnprotectedShards += p.Protection.UnprotectedShards
		sum.TakeoverSeconds = max(sum.TakeoverSeconds, p.Protection.TakeoverSeconds)
	}
	return sum
}

// StandbyShortages says why the first few pullers that lack second copies do.
func StandbyShortages(pullers []*fairfeedv1.PullerStatus) (lines []string) {
	for _, p := range pullers {
		if shortage := p.GetStandbyShortage(); shortage != "" && len(lines) < maxNamed {
			lines = append(lines, fmt.Sprintf("Puller %s lacks some: %s.", p.GetAddress(), shortage))
		}
	}
	return lines
}
