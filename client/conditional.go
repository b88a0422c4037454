package client

import (
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// sendAtCurrentEpoch has a request that would do harm if it arrived late name its subscription's epoch, unless it does.
// Once one try has succeeded the epoch is another, so those that are still on their way are void.
func sendAtCurrentEpoch(request any, send func(request any) error) error {
	message, ok := request.(proto.Message)
	if !ok || !needsEpoch(message) {
		return send(request)
	}
	message = proto.Clone(message)
	for epoch := uint64(0); ; {
		*epochField(message) = new(epoch)
		err := send(message)
		var stale bool
		if epoch, stale = position.CurrentEpoch(err); !stale {
			return err
		}
	}
}

func needsEpoch(request proto.Message) bool {
	field := epochField(request)
	return field != nil && *field == nil
}

func epochField(request proto.Message) **uint64 {
	switch r := request.(type) {
	case *fairfeedv1.SeekSubscriptionRequest:
		return &r.IfEpoch
	case *fairfeedv1.ChangeSubscriptionRequest:
		return &r.IfEpoch
	case *fairfeedv1.DeleteSubscriptionRequest:
		return &r.IfEpoch
	case *fairfeedv1.UpdateSubscriptionRequest:
		if r.GetSink() != "" {
			return &r.IfEpoch
		}
	}
	return nil
}
