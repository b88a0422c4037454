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

// WithUndone returns token with a note of the keys whose changes its copy has lost, although former parts had stored them.
func WithUndone(token []byte, since keys.Timeline) ([]byte, error) {
	body, err := decodeBody(token)
	if err != nil {
		return nil, err
	}
	body.Undone = since.Proto()
	return encodeBody(body)
}

// Undone returns what WithUndone has noted in token, if it is of that division.
func Undone(token []byte, division uint64) keys.Timeline {
	if body, _ := decodeBody(token); body.GetReader().GetDivision() == division {
		return keys.TimelineFromProto(body.GetUndone())
	}
	return nil
}

// OfBatch returns token marked as one that is stored in one transaction with its rows. Its copy has then had nothing since.
func OfBatch(token []byte) ([]byte, error) {
	body, err := decodeBody(token)
	if err != nil {
		return nil, err
	}
	body.OfBatch = true
	return encodeBody(body)
}

// IsOfBatch reports whether OfBatch has marked token.
func IsOfBatch(token []byte) bool {
	body, _ := decodeBody(token)
	return body.GetOfBatch()
}

// Ahead returns how far a consumer that gave token has stored changes which plan's stream brings again.
func Ahead(token []byte, plan *pullerv1.Plan) keys.Timeline {
	body, _ := decodeBody(token)
	issued, reader := body.GetReader(), plan.GetReader()
	if body.GetAhead() == nil || issued.Generation != reader.GetGeneration() || issued.Division != reader.GetDivision() {
		return keys.TimelineFromProto(plan.Ahead)
	}
	return Droppable(NotedAhead(token), plan)
}

// NotedAhead returns what WithAhead has noted in token.
func NotedAhead(token []byte) keys.Timeline {
	body, _ := decodeBody(token)
	return keys.TimelineFromProto(body.GetAhead())
}

// Droppable returns those of the stored changes that plan's stream need not apply again. It must apply the ones that may be
// newer than a row which is still to come. A rolling snapshot's rows are no older than the edition, however often the stream reconnects.
func Droppable(stored keys.Timeline, plan *pullerv1.Plan) keys.Timeline {
	unscanned := keys.SetFromProto(plan.Unscanned)
	droppable := stored.Only(keys.Set{keys.Everything}.Subtract(unscanned))
	if !plan.Rolling {
		return droppable
	}
	var beforeRows keys.Timeline
	for _, step := range stored.Only(unscanned) {
		beforeRows.Add(step.Range, min(step.TS, plan.Reader.Edition))
	}
	return droppable.Join(beforeRows)
}
