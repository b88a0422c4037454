package sink

import (
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// endsAcker stores a log's ends with each position. It belongs to the writer's goroutine, but for Flush.
type endsAcker struct {
	acker
	log  destination.Log
	last []byte
}

func (a *endsAcker) Ack(token []byte) {
	receipt, _ := position.ReceiptOf(token)
	receipt.Ends, a.last = string(a.log.Ends()), token
	if stamped, err := position.Stamp(token, receipt); err == nil { // The stream has issued the token.
		a.acker.Ack(stamped)
	}
}

// repeat stores what the writer has learned since its last position, such as a loss.
func (a *endsAcker) repeat() {
	if a.last != nil {
		a.Ack(a.last)
	}
}

// ackedEnds returns every part's, since keys move among the parts.
func (t Turn) ackedEnds() (all []byte) {
	for part, due := range t.Dues {
		if part != t.Part {
			all = append(all, due.Ends...)
		}
	}
	return append(all, t.Dues[t.Part].Ends...)
}
