package pipeline

import (
	"testing"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/merge"
)

func TestNoRowLiesBetweenASchemaChangeAndTheCheckpointBeforeIt(t *testing.T) {
	s := newSequencer(merge.Config{
		Memory: budget.New(1 << 20),
		Plan:   &pullerv1.Plan{ResumeTs: 4}, Changes: func([]byte) error { return nil }, Event: func(*fairfeedv1.SubscribeResponse) error { return nil },
	})
	s.started, s.pending, s.filter = true, []*schemaChange{{ts: 5}}, func(encoded []byte) []byte { return encoded }
	_ = s.passChanges([]byte("a page of a rolling snapshot"))
	if course, due, _ := s.plot(4, false); due != nil || !course.Checkpoint {
		t.Fatalf("after some rows, the course is %+v and %v is due", course, due)
	}
	_ = s.passCheckpoint(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Checkpoint{Checkpoint: &fairfeedv1.Checkpoint{ResumeTs: 4}}})
	if _, due, _ := s.plot(4, false); due == nil {
		t.Fatal("after a checkpoint, nothing is due")
	}
}
