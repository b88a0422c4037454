package client

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// formerPart is how far a part had stored the changes of its keys when a change of parts ended it.
type formerPart struct {
	keys keys.Share
	ts   uint64
	// undone is what the parts of later divisions have lost of that.
	undone keys.Timeline
}

type formerParts []formerPart

func (f formerParts) stored(c *Change) bool {
	for i := range f {
		if c.CommitTS <= f[i].ts && f[i].keys.Contains(c.Key) && !isUndone(c, f[i].undone) {
			return true
		}
	}
	return false
}

func isUndone(c *Change, undone keys.Timeline) bool {
	since := undone.At(c.Key)
	return since != 0 && c.CommitTS >= since
}

// loadFormerParts must be called once the consumers of those parts have stopped.
func loadFormerParts(ctx context.Context, options BatchOptions, reader *pullerv1.Reader, planned []*pullerv1.FormerPart) (loaded formerParts, err error) {
	var tokens [][]byte
	if options.Positions != nil {
		if tokens, err = options.Positions(ctx); err != nil {
			return nil, err
		}
	}
	type owner struct {
		division uint64
		part     uint32
	}
	reached, undone := map[owner]uint64{}, map[uint64]keys.Timeline{}
	for _, token := range tokens {
		issued, at, err := position.Decode(token)
		if err != nil {
			return nil, status.Errorf(codes.InvalidArgument, "BatchOptions.Positions: %v", err)
		}
		if by := (owner{issued.Division, issued.Part}); issued.SubscriptionId == reader.SubscriptionId && issued.Generation == reader.Generation {
			reached[by] = max(reached[by], at.TS)
			if by.division != reader.Division || by.part == reader.Part { // Its own stream may have begun with no position.
				undone[by.division] = undone[by.division].Earliest(position.Undone(token, by.division))
			}
		}
	}
	for _, part := range planned {
		if ts, given := reached[owner{part.Division, part.Keys.GetPart()}]; given && ts < part.AcknowledgedTs {
			return nil, status.Errorf(codes.FailedPrecondition, "former part %d of subscription %q has acknowledged a later position than BatchOptions.Positions has; "+
				"if your copy was restored from a backup, seek with a snapshot", part.Keys.GetPart(), reader.Name)
		} else if given && part.Keys != nil {
			former := formerPart{keys: keys.ShareFromProto(part.Keys), ts: ts}
			for division, lost := range undone {
				if division > part.Division && division <= reader.Division {
					former.undone = former.undone.Earliest(lost)
				}
			}
			loaded = append(loaded, former)
		} else if !options.AllowRepeats {
			return nil, status.Errorf(codes.FailedPrecondition, "keys of subscription %q have changed parts with no scan, so changes that its former part %d has stored may come again; "+
				"give that part's last position in BatchOptions.Positions, or if repeats do no harm or it stored none, set BatchOptions.AllowRepeats", reader.Name, part.Keys.GetPart())
		}
	}
	return loaded, nil
}
