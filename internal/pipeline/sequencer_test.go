package pipeline

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/merge"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/pipeline/sorter"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

func TestNoRowLiesBetweenASchemaChangeAndTheCheckpointBeforeIt(t *testing.T) {
	s := newSequencer(merge.Config{
		Memory: budget.New(1 << 20),
		Plan:   &pullerv1.Plan{ResumeTs: 4}, Changes: func([]byte) error { return nil }, Event: func(*fairfeedv1.SubscribeResponse) error { return nil },
	}, nil)
	s.started, s.pending, s.filter = true, []*schemaChange{{ts: 5}}, func(encoded []byte) []byte { return encoded }
	_ = s.passChanges([]byte("a page of a rolling snapshot"))
	if course, due, _ := s.plot(position.Position{TS: 4}, false); due != nil || !course.Checkpoint {
		t.Fatalf("after some rows, the course is %+v and %v is due", course, due)
	}
	_ = s.passCheckpoint(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Checkpoint{Checkpoint: &fairfeedv1.Checkpoint{ResumeTs: 4}}})
	if _, due, _ := s.plot(position.Position{TS: 4}, false); due == nil {
		t.Fatal("after a checkpoint, nothing is due")
	}
}

// History comes in key order, so most of a long debt arrives before the position can reach a schema change within it.
func TestADebtThatOutgrowsMemoryIsNotReadAgainForASchemaChange(t *testing.T) {
	const rows, versions, ddl = 2000, 10, 3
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
		if _, err := s.follow(merge.Course{}); err != nil || len(latest) != rows {
			t.Fatalf("it has passed on %d keys, with %v", len(latest), err)
		}
		for key, got := range latest {
			if got != ts {
				t.Fatalf("%q is at %d, and should be at %d", key, got, ts)
			}
		}
	}
	_, _ = s.follow(merge.Course{})
	for key := range rows {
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

// A full disk would drop all that is held, and the stream would read that again.
func TestPiecesThatCouldWaitLeaveHalfOfTheDisk(t *testing.T) {
	disk := scratch.Open(t.TempDir(), 4<<20)
	s := newSequencer(merge.Config{Memory: budget.New(64 << 10), Plan: new(pullerv1.Plan)}, disk)
	defer s.held.DropAll()
	for hasRoom := true; hasRoom; _, hasRoom = s.HoldsUp(1) {
		s.sift(change.Append(nil, &change.Change{Key: []byte(row.Range(1).Start), CommitTS: 1, Value: make([]byte, 10<<10)}))
		_, _ = s.follow(merge.Course{})
	}
	if s.overflow != nil || disk.Used() < disk.Limit()/2 {
		t.Errorf("it stopped them with %d bytes on the disk, and %v", disk.Used(), s.overflow)
	}
}

// A client gives up at an error that has no code.
func TestAStreamWhoseDiskLosesItsChangesMayBeTriedAgain(t *testing.T) {
	dir := t.TempDir()
	s := newSequencer(merge.Config{Memory: budget.New(64 << 10), Plan: new(pullerv1.Plan), Changes: func([]byte) error { return nil }}, scratch.Open(dir, 1<<30))
	s.filter = func(encoded []byte) []byte { return encoded }
	for !s.held.Spilled() {
		s.sift(change.Append(nil, &change.Change{Key: []byte(row.Range(1).Start), CommitTS: 1, Value: make([]byte, 10<<10)}))
	}
	files, _ := filepath.Glob(dir + "/*")
	for _, file := range files {
		_ = os.Truncate(file, 0)
	}
	s.resolved = 1
	if _, err := s.follow(merge.Course{}); status.Code(err) != codes.Unavailable {
		t.Errorf("it ends with %v", err)
	}
}

func TestAStreamSaysWhyItCannotHoldChanges(t *testing.T) {
	s := newSequencer(merge.Config{Memory: budget.New(1), Plan: new(pullerv1.Plan)}, nil)
	s.sift(change.Append(nil, &change.Change{Key: []byte(row.Range(1).Start), CommitTS: 1}))
	if course, _ := s.follow(merge.Course{}); !strings.Contains(course.WaitingFor, "there is no disk") {
		t.Errorf("it waits for %q", course.WaitingFor)
	}
}

func TestAStreamThatCouldNotHoldChangesSaysHowLittleKeyOrderWouldGain(t *testing.T) {
	at := func(seconds int) uint64 { return tso.Add(1<<40, time.Duration(seconds)*time.Second) }
	s := newSequencer(merge.Config{Memory: budget.New(1), Plan: &pullerv1.Plan{ResumeTs: at(0)}}, nil)
	s.resolved, s.pending = at(30), []*schemaChange{{ts: at(10)}, {ts: at(20)}}
	if course, _ := s.follow(merge.Course{}); course.KeyOrderGains != 0 {
		t.Errorf("before it lacks room, it would gain only %v", course.KeyOrderGains)
	}
	s.sift(change.Append(nil, &change.Change{Key: []byte(row.Range(1).Start), CommitTS: at(25)}))
	if course, _ := s.follow(merge.Course{Restart: true}); course.KeyOrderGains != 10*time.Second {
		t.Errorf("it would gain %v", course.KeyOrderGains)
	}
}

func TestOnlyAStreamWithRowsAsksToBeToldThatItsTablesAreUnchanged(t *testing.T) {
	a := newAheadStream()
	if a.expect(t, position.Position{TS: 10}, 10, ""); a.schemas.demand.To() != 0 {
		t.Error("an idle stream asks")
	}
	if a.commit(12); a.schemas.demand.To() < 12 {
		t.Error("a row waits, and its stream does not ask")
	}
}

// aheadStream is a sequencer that is resolved to 10, and notes what it passes on.
type aheadStream struct {
	*sequencer
	got []string
}

func newAheadStream() *aheadStream {
	a := new(aheadStream)
	a.sequencer = newSequencer(merge.Config{
		Memory: budget.New(1 << 20), Plan: &pullerv1.Plan{ResumeTs: 10, Ranges: keys.Set{keys.Everything}.Proto()},
		Changes: func(encoded []byte) error {
			for c := range change.All(encoded) {
				a.got = append(a.got, fmt.Sprint(c.CommitTS))
			}
			return nil
		},
		Event: func(event *fairfeedv1.SubscribeResponse) error {
			a.got = append(a.got, fmt.Sprint("rewind to ", event.GetRewind().GetTs()))
			return nil
		},
	}, nil)
	a.started, a.filter, a.schemas.fresh.resolved = true, func(encoded []byte) []byte { return encoded }, 10
	return a
}

func (a *aheadStream) commit(stamps ...uint64) {
	for _, ts := range stamps {
		_ = a.passChanges(a.sift(change.Append(nil, &change.Change{Key: []byte(row.Range(1).Start), CommitTS: ts})))
	}
}

func (a *aheadStream) expect(t *testing.T, at position.Position, limit uint64, got string) merge.Course {
	t.Helper()
	course, due, _ := a.plot(at, false)
	if due != nil {
		a.pop()
		a.got = append(a.got, "ddl")
	}
	if course, _ = a.follow(course); course.Limit != limit || strings.Join(a.got, ", ") != got {
		t.Fatalf("the limit is %d, and it has passed on %q", course.Limit, a.got)
	}
	return course
}

func TestRowsGoAsFarAsTheirTablesAreUnchangedAndPositionsDoNot(t *testing.T) {
	a, at := newAheadStream(), position.Position{TS: 10}
	a.commit(12, 16)
	a.schemas.fresh.unchanged = &pullerv1.Unchanged{AfterTs: 11, ToTs: 20}
	a.expect(t, at, 10, "") // There may be a step at 11.
	a.schemas.fresh.unchanged = &pullerv1.Unchanged{AfterTs: 10, ToTs: 15}
	a.expect(t, position.Position{TS: 10, Unscanned: keys.Set{row.Range(2)}}, 10, "")
	a.expect(t, at, 10, "12")
}

func TestASchemaChangeWithNoDiffTakesBackTheRowsThatPassedIt(t *testing.T) {
	a := newAheadStream()
	a.schemas.fresh.unchanged = &pullerv1.Unchanged{AfterTs: 10, ToTs: 20}
	a.commit(12, 16, 22)
	a.expect(t, position.Position{TS: 10}, 10, "12, 16")
	a.schemas.fresh.resolved, a.schemas.fresh.changes = 18, []*schemaChange{{ts: 15}}
	a.expect(t, position.Position{TS: 10}, 14, "12, 16, rewind to 14")
	a.commit(14, 17)
	a.uncovered = false
	if !a.expect(t, position.Position{TS: 14}, 18, "12, 16, rewind to 14, 14, ddl").Restart {
		t.Fatal("the later rows are not read again")
	}
	a.commit(16, 19)
	a.expect(t, position.Position{TS: 18}, 18, "12, 16, rewind to 14, 14, ddl, 16")
}

func TestRowsThatWentAheadAreNotRepeatedWhenLaterOnesCannotBeHeld(t *testing.T) {
	a := newAheadStream()
	a.schemas.fresh.unchanged = &pullerv1.Unchanged{AfterTs: 10, ToTs: 20}
	a.commit(16)
	a.expect(t, position.Position{TS: 10}, 10, "16")
	a.overflow = errors.New("full")
	if a.expect(t, position.Position{TS: 10}, 10, "16").Restart {
		t.Fatal("it reads them again")
	}
	a.schemas.fresh.resolved = 30
	a.expect(t, position.Position{TS: 10}, 20, "16")
	if !a.expect(t, position.Position{TS: 20}, 30, "16").Restart {
		t.Fatal("it does not read again what it has dropped")
	}
}

func TestALaterSchemaChangeOfItsTableDoesNotExcuseOneWithNoDiff(t *testing.T) {
	a, at := newAheadStream(), position.Position{TS: 10}
	a.byTable = &byTable{tables: map[int64]int64{1: 1}, altered: map[int64]alteration{}, waiting: sorter.New(a.memory, nil)}
	a.schemas.fresh.unchanged = &pullerv1.Unchanged{AfterTs: 10, ToTs: 17}
	a.commit(16)
	a.expect(t, at, 10, "16")
	a.schemas.fresh.unchanged = &pullerv1.Unchanged{AfterTs: 10, ToTs: 20, Altered: map[int64]uint64{1: 19}}
	a.expect(t, at, 10, "16")
	a.schemas.fresh.resolved, a.schemas.fresh.changes = 18, []*schemaChange{{ts: 15, tables: []*fairfeedv1.TableChange{{After: &fairfeedv1.Table{Id: 1}}}}}
	a.expect(t, at, 14, "16, rewind to 14")
}

func TestRowsOfVeryManyRangesAreTakenBackInEventsThatFit(t *testing.T) {
	a := newAheadStream()
	a.part = nil
	for id := range int64(200_000) {
		a.part = append(a.part, row.Range(2*id+1))
	}
	var rewound keys.Set
	a.out.Event = func(event *fairfeedv1.SubscribeResponse) error {
		if rewound = append(rewound, keys.SetFromProto(event.GetRewind().Ranges)...); proto.Size(event) > 4<<20 {
			t.Errorf("an event has %d bytes, which a client of gRPC refuses by default", proto.Size(event))
		}
		return nil
	}
	a.passedTS = 16
	if err := a.takeBack(14); err != nil || !slices.Equal(rewound, a.part) {
		t.Errorf("it took back %d ranges of %d, with %v", len(rewound), len(a.part), err)
	}
}
