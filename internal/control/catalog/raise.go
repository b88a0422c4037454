package catalog

import (
	"context"
	"strings"
)

// RequireFormat must precede a write that the last release would misread. It raises the catalog's format, which
// stops every process of that release. So it fails with UNAVAILABLE while such a puller still serves.
func (c *Catalog) RequireFormat(ctx context.Context) error {
	for !c.raised.Load() {
		found, err := c.sightUnrestored(ctx)
		if err != nil {
			return err
		}
		if found.meta.FormatVersion == formatVersion {
			c.raised.Store(true)
			break
		}
		if err := c.checkUpgraded(ctx); err != nil {
			return err
		}
		if _, err := c.renewMeta(ctx, found, false); err != nil {
			return err
		}
	}
	return nil
}

func (c *Catalog) checkUpgraded(ctx context.Context) error {
	if c.config.OlderPullers == nil {
		return nil
	}
	switch older, err := c.config.OlderPullers(ctx); {
	case err != nil:
		return unavailable("cannot tell whether every puller is upgraded: %v", err)
	case len(older) > 0:
		return unavailable("this waits for the upgrade of the pullers %s", strings.Join(older, ", "))
	}
	return nil
}
