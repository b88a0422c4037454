package pipeline

import (
	"fmt"
	"strings"
	"testing"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/merge"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

func TestNoRowLiesBetweenASchemaChangeAndTheCheckpointBeforeIt(t *testing.T) {
	s := newSequencer(merge.Config{
		Memory: budget.New(1 << 20),
		Plan:   &pullerv1.Plan{ResumeTs: 4}, Changes: func([]byte) error { return nil }, Event: func(*fairfeedv1.SubscribeResponse) error { return nil },
	}, nil)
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

// History comes in key order, so most of a long debt arrives before the position can reach a schema change within it.
func TestADebtThatOutgrowsMemoryIsNotReadAgainForASchemaChange(t *testing.T) {
	const keys, versions, ddl = 2000, 10, 3
	latest := make(map[string]uint64)
	disk := scratch.Open(t.TempDir(), 1<<30)
	s := newSequencer(merge.Config{Memory: budget.New(256 << 10), Plan: new(pullerv1.Plan), Changes: func(encoded []byte) error {
		for c := range change.All(encoded) {
			if latest[string(c.Key)]++; latest[string(c.Key)] != c.CommitTS {
				t.Fatalf("change %d of %q has the timestamp %d", latest[string(c.Key)], c.Key, c.CommitTS)
			}
		}
		return nil
	}}, disk)
	s.started, s.resolved, s.pending, s.filter = true, versions, []*schemaChange{{ts: ddl}}, func(encoded []byte) []byte { return encoded }
	expect := func(ts uint64) {
		t.Helper()
		if _, err := s.follow(merge.Course{}); err != nil || len(latest) != keys {
			t.Fatalf("it has passed on %d keys, with %v", len(latest), err)
		}
		for key, got := range latest {
			if got != ts {
				t.Fatalf("%q is at %d, and should be at %d", key, got, ts)
			}
		}
	}
	_, _ = s.follow(merge.Course{})
	for key := range keys {
		var history []byte
		for ts := range uint64(versions) {
			history = change.Append(history, &change.Change{Key: fmt.Append([]byte(row.Range(1).Start), key), CommitTS: ts + 1, Value: make([]byte, 100)})
		}
		_ = s.passChanges(s.sift(history))
	}
	expect(ddl - 1)
	s.pop()
	expect(versions)
	if disk.Used() != 0 {
		t.Errorf("%d bytes are left on the disk", disk.Used())
	}
}

func TestAStreamSaysWhyItCannotHoldChanges(t *testing.T) {
	s := newSequencer(merge.Config{Memory: budget.New(1), Plan: new(pullerv1.Plan)}, nil)
	s.sift(change.Append(nil, &change.Change{Key: []byte(row.Range(1).Start), CommitTS: 1}))
	if course, _ := s.follow(merge.Course{}); !strings.Contains(course.WaitingFor, "there is no disk") {
		t.Errorf("it waits for %q", course.WaitingFor)
	}
}
