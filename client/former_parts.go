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
}

type formerParts []formerPart

func (f formerParts) stored(c *Change) bool {
	for i := range f {
		if c.CommitTS <= f[i].ts && f[i].keys.Contains(c.Key) {
			return true
		}
	}
	return false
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
	reached := map[owner]uint64{}
	for _, token := range tokens {
		issued, at, err := position.Decode(token)
		if err != nil {
			return nil, status.Errorf(codes.InvalidArgument, "BatchOptions.Positions: %v", err)
		}
		if by := (owner{issued.Division, issued.Part}); issued.SubscriptionId == reader.SubscriptionId && issued.Generation == reader.Generation {
			reached[by] = max(reached[by], at.TS)
		}
	}
	for _, part := range planned {
		if ts, given := reached[owner{part.Division, part.Keys.GetPart()}]; given && part.Keys != nil {
			loaded = append(loaded, formerPart{keys.ShareFromProto(part.Keys), ts})
		} else if !options.AllowRepeats {
			return nil, status.Errorf(codes.FailedPrecondition, "keys of subscription %q have changed parts with no scan, so changes that its former part %d has stored may come again; "+
				"give that part's last position in BatchOptions.Positions, or if repeats do no harm or it stored none, set BatchOptions.AllowRepeats", reader.Name, part.Keys.GetPart())
		}
	}
	return loaded, nil
}
