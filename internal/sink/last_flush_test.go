package sink

import (
	"context"
	"errors"
	"iter"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

var errUnsuited = status.Error(codes.FailedPrecondition, "the condition does not suit the table")

// haltingStream has one batch.
type haltingStream struct{ handed bool }

func (s *haltingStream) Next(context.Context) (*client.Batch, error) {
	if s.handed {
		return nil, errUnsuited
	}
	s.handed = true
	return &client.Batch{Position: []byte("before the DDL")}, nil
}

type discardingWriter struct{ destination.Writer }

func (discardingWriter) Write(iter.Seq[client.Change]) error { return nil }
func (discardingWriter) Flush(destination.Checkpoint) error  { return nil }

func TestASinkGetsAsFarAsWhatStopsItsStream(t *testing.T) {
	var acked string
	p := &pump{writer: discardingWriter{}, interval: time.Hour, flushed: func(c destination.Checkpoint, _ int) { acked = string(c.Position) }}
	if err := p.run(t.Context(), p.batches(new(haltingStream))); !errors.Is(err, errUnsuited) || acked != "before the DDL" {
		t.Errorf("it acknowledged %q, and ended with %v", acked, err)
	}
}
