package pipeline

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/pipeline/sorter"
)

// playSorted takes events as text, and changes as "KEY START COMMIT KiB". It describes what a consumer receives.
func playSorted(t *testing.T, diskBytes int64, script ...string) (string, error) {
	var got []string
	held := sorter.New(budget.New(1), scratch.Open(t.TempDir(), diskBytes))
	defer held.DropAll()
	out := inTransactions(ToMessages(func(sent *fairfeedv1.SubscribeResponse) error {
		wire, _ := proto.Marshal(sent)
		event := new(fairfeedv1.SubscribeResponse)
		err := proto.Unmarshal(wire, event)
		text := string(event.ProtoReflect().WhichOneof(event.ProtoReflect().Descriptor().Oneofs().Get(0)).Name())
		for _, txn := range event.GetTransactions().GetTransactions() {
			text += fmt.Sprintf(" %d-%d:", txn.StartTs, txn.CommitTs)
			for _, c := range txn.Changes {
				text += string(c.Key)
			}
			text += map[bool]string{true: "+"}[txn.More]
		}
		got = append(got, strings.TrimPrefix(text, "transactions "))
		return err
	}), held, nil)
	var err error
	for i := 0; i < len(script) && err == nil; i++ {
		c, kib, event := change.Change{Op: fairfeedv1.Change_PUT}, 0, new(fairfeedv1.SubscribeResponse)
		if prototext.Unmarshal([]byte(script[i]), event) == nil {
			err = out.Event(event)
		} else if _, err = fmt.Sscan(script[i], &c.Key, &c.StartTS, &c.CommitTS, &kib); err == nil {
			if c.Value = make([]byte, kib<<10); c.StartTS == 0 {
				c.Op = fairfeedv1.Change_SNAPSHOT
			}
			err = out.Changes(change.Append(nil, &c))
		}
	}
	return strings.Join(got, ", "), err
}

func TestTransactionsComeWholeAndOnce(t *testing.T) {
	for want, script := range map[string][]string{
		"4-5:z 1-7:bx 2-7:ay, checkpoint, 3-9:l, checkpoint": {
			"a 2 7 0", "b 1 7 0", "l 3 9 0", "x 1 7 0", "y 2 7 0", "z 4 5 0", "checkpoint{resume_ts:8}", "checkpoint{resume_ts:9}",
		},
		"1-2:a, 3-4:bc, 5-6:de+, 5-6:f+, 5-6:g 7-8:h, checkpoint": {
			"a 1 2 200", "b 3 4 200", "c 3 4 200", "d 5 6 200", "e 5 6 200", "f 5 6 900", "g 5 6 0", "h 7 8 0", "checkpoint{resume_ts:8}",
		},
		"1-2:ba, checkpoint":                            {"a 1 2 0", "b 1 2 0", `rewind{ts:1 ranges{start:"a" end:"b"}}`, "a 1 2 0", "checkpoint{resume_ts:2}"},
		"opened, 1-2:a, checkpoint":                     {"a 1 2 0", "opened{}", "a 1 2 0", "checkpoint{resume_ts:2}"},
		"1-2:a, changes, snapshot_finished, checkpoint": {"r 0 2 0", "a 1 2 0", "snapshot_finished{}", "checkpoint{resume_ts:2}"},
	} {
		if got, err := playSorted(t, 1<<30, script...); got != want || err != nil {
			t.Errorf("got %q and %v, want %q", got, err, want)
		}
	}
}

func TestATransactionThatOutgrowsTheDiskEndsTheStream(t *testing.T) {
	if got, err := playSorted(t, 300<<10, "a 1 2 200", "b 1 2 200", "checkpoint{resume_ts:2}"); got != "" || status.Code(err) != codes.ResourceExhausted {
		t.Errorf("got %q and %v", got, err)
	}
}

func TestHeartbeatsGoOnWhileChangesAreHeldBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		heartbeats := 0
		_, keepAlive := timed(Output{Event: func(*fairfeedv1.SubscribeResponse) error { heartbeats++; return nil }})
		hold := keepAlive(func([]byte) error { return nil })
		for range 50 {
			time.Sleep(100 * time.Millisecond)
			_ = hold(nil)
		}
		if heartbeats != 5 {
			t.Errorf("%d heartbeats in 5 s", heartbeats)
		}
	})
}
