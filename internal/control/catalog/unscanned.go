package catalog

import (
	"context"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// TakenUnscanned asks etcd for the keys that a part may be taking up with no scan, until it has acknowledged that.
// No clear comes for them, so whatever rows its destination has of them stay. It fails if check does.
func (c *Catalog) TakenUnscanned(ctx context.Context, name string, part int, check func(*Subscription) error) (keys.Set, error) {
	e, err := c.refreshEntry(ctx, name)
	if err == nil {
		err = check(e.sub)
	}
	if err != nil || !e.sub.SkippedRows() {
		return nil, err
	}
	// A seek, an import and a change of parts may each have forgotten which keys were added.
	taken, acked := e.sub.Parts[part].Ranges, e.progress[part]
	if acked.Acknowledged() {
		var added keys.Set
		for _, edit := range e.sub.shape.editions.edits {
			if edit.edition > acked.edition {
				added = added.Union(edit.unscannedAdds)
			}
		}
		taken = taken.Intersect(added)
	}
	return taken.Subtract(e.sub.shape.editions.advance(acked.position(taken), acked.edition).Unscanned), nil
}
