package destination

import (
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
	"github.com/fairfeed/fairfeed/internal/tidb/archive"
)

// Keeps reports whether the copy is an archive that keeps the rows which a schema change takes away.
func (p Part) Keeps(c *fairfeedv1.TableChange) bool { return archive.Keeps(p.Skips, c) }

// CheckSkips must precede every write to a destination that has recorded what it skips. A restore of etcd or an import
// can bring back a URI from before the destination became an archive, and a mirror would delete the rows that it has kept.
func (p Part) CheckSkips(recorded []string) error {
	all, _ := sinkkind.Rules{Skip: slices.Concat(recorded, p.Skips.Words())}.Skips()
	if all == p.Skips {
		return nil
	}
	return Permanentf("the destination is an archive that skips %s, and the subscription would delete rows that it has kept; run `fairfeed subscription update %s --skip %s`",
		strings.Join(recorded, ", "), p.Name, strings.Join(all.Words(), ","))
}
