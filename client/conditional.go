package client

import (
	"maps"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// sendConditionally has a request that would do harm if it arrived late name its subscription's state, unless it does.
// Once one try has succeeded the state is another, so those that are still on their way are void.
func sendConditionally(request any, send func(request any) error) error {
	message, ok := request.(proto.Message)
	if !ok || len(unsetConditions(message)) == 0 {
		return send(request)
	}
	message = proto.Clone(message)
	fields := unsetConditions(message)
	for _, field := range fields {
		*field = new(uint64)
	}
	for {
		err, stale := send(message), false
		for condition, field := range fields {
			if current, failed := condition.Current(err); failed {
				*field, stale = &current, true
			}
		}
		if !stale {
			return err
		}
	}
}

func unsetConditions(request proto.Message) (fields map[position.Condition]**uint64) {
	switch r := request.(type) {
	case *fairfeedv1.SeekSubscriptionRequest:
		fields = map[position.Condition]**uint64{position.IfEpoch: &r.IfEpoch}
	case *fairfeedv1.ChangeSubscriptionRequest:
		fields = map[position.Condition]**uint64{position.IfEpoch: &r.IfEpoch}
	case *fairfeedv1.DeleteSubscriptionRequest:
		fields = map[position.Condition]**uint64{position.IfEpoch: &r.IfEpoch}
	case *fairfeedv1.UpdateSubscriptionRequest:
		fields = map[position.Condition]**uint64{position.IfRevision: &r.IfRevision}
		if r.GetSink() != "" {
			fields[position.IfEpoch] = &r.IfEpoch
		}
	}
	maps.DeleteFunc(fields, func(_ position.Condition, field **uint64) bool { return *field != nil })
	return fields
}
