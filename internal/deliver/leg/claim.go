package leg

import (
	"context"

	"github.com/fairfeed/fairfeed/internal/base/budget"
)

// awaitMemory returns once claim covers a message of so many bytes. The caller releases it, also after an error.
func (l *leg) awaitMemory(ctx context.Context, claim budget.Claim, bytes int) error {
	if claim.Cover(bytes) {
		return nil
	}
	defer l.status.hinder(atPort)()
	_, _, err := await(ctx, l, claim.Ask(bytes))
	return err
}
