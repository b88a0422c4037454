package sink

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// refuse decides what becomes of a row that the destination can never take. It returns nil once the row
// is on record, as a dead letter or as passed by the operator. Otherwise the row stops the sink.
func (d *delivery) refuse(ctx context.Context, target Target, passed passes, c *change.Change, reason error) error {
	row := destination.NameRow(c)
	var outcome string
	switch {
	case target.deadLetters != nil:
		full := reason
		if quoting, ok := errors.AsType[destination.Quoting](reason); ok {
			full = errors.New(quoting.Full)
		}
		name, err := target.deadLetters.Store(ctx, d.host.Environment, d.Name, c, describe(full))
		if err != nil {
			return fmt.Errorf("store the dead letter of %s: %w", row, err)
		}
		outcome = "it is the dead letter " + name
	case passed.cover(c):
		outcome = "it was passed on request"
	default:
		return destination.Permanentf("%s is refused: %w; to go on without it, run `fairfeed subscription pass %s 'KEY'`, or give the sink a dead-letter place",
			row, reason, d.Name)
	}
	d.host.refused.Inc()
	d.logger.Warn("a sink left out a row", "row", row, "reason", reason, "outcome", outcome)
	d.recordError(fmt.Errorf("%s was left out, and %s: %w", row, outcome, reason))
	return nil
}

// recordError leaves the part's state as it is, since only a flush shows that the destination works.
func (d *delivery) recordError(err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.state.Error, d.state.ErrorTime = describe(err), time.Now()
	d.host.changed.Raise()
}

// passes are the keys that the operator has passed, as they bear on the rows of one epoch.
type passes struct {
	keys  []*fairfeedv1.PassedKey
	epoch uint64
}

// cover reports whether the operator has passed a refused row. That covers the key's changes up to the time of the request.
// It also covers its row in the snapshot that was then under way, which each try reads at a later time.
func (p passes) cover(c *change.Change) bool {
	name := change.NamedKey(c.Key)
	return slices.ContainsFunc(p.keys, func(passed *fairfeedv1.PassedKey) bool {
		covered := c.CommitTS <= passed.Ts || c.Op == fairfeedv1.Change_SNAPSHOT && p.epoch <= passed.Ts
		return covered && bytes.Equal(passed.Key, name)
	})
}
