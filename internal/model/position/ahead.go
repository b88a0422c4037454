package position

import (
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// WithAhead returns token with a note of the keys whose changes its consumer has stored beyond it.
func WithAhead(token []byte, ahead keys.Timeline) ([]byte, error) {
	body, err := decodeBody(token)
	if err != nil {
		return nil, err
	}
	body.Ahead = ahead.Proto()
	return encodeBody(body)
}

// Ahead returns how far a consumer that gave token has stored changes which plan's stream brings again.
func Ahead(token []byte, plan *pullerv1.Plan) keys.Timeline {
	body, _ := decodeBody(token)
	issued, reader := body.GetReader(), plan.GetReader()
	if body.GetAhead() == nil || issued.Generation != reader.GetGeneration() || issued.Division != reader.GetDivision() {
		return keys.TimelineFromProto(plan.Ahead)
	}
	return NotedAhead(token, keys.SetFromProto(plan.Unscanned))
}

// NotedAhead returns what WithAhead has noted in token, less the unscanned keys: a row that is still to come may be older than its key's changes.
func NotedAhead(token []byte, unscanned keys.Set) keys.Timeline {
	body, _ := decodeBody(token)
	return keys.TimelineFromProto(body.GetAhead()).Only(keys.Set{keys.Everything}.Subtract(unscanned))
}
