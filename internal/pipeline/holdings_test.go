package pipeline

import (
	"errors"
	"math"
	"runtime"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

func TestStreamsAreRefusedOnlyIfTheirOneCopyOfTheDefinitionsDoesNotFit(t *testing.T) {
	defer SetHeapBytes(definitions.heapBytes)
	SetHeapBytes(4 << 20)
	errListed := errors.New("all have their tables")
	var open func(streams int, tables uint64) error
	open = func(streams int, tables uint64) error {
		if streams == 0 {
			return errListed
		}
		return (&creator{last: tables}).stream(t.Context(), tables, budget.New(1<<20), func(event *fairfeedv1.SubscribeResponse) error {
			if event.GetTables() == nil {
				return nil
			}
			return open(streams-1, tables)
		})
	}
	if err := open(1, 50); status.Code(err) != codes.ResourceExhausted || !strings.Contains(err.Error(), "--memory-limit") {
		t.Errorf("a stream of too many tables got %v", err)
	}
	if err := open(10, 15); !errors.Is(err, errListed) {
		t.Errorf("streams of the same tables got %v", err)
	}
	if SetHeapBytes(16 << 20); !errors.Is(open(1, 50), errListed) || definitions.used != 0 {
		t.Errorf("a higher limit does not help, or %d bytes are still counted", definitions.used)
	}
}

func TestADefinitionWeighsAboutWhatItTakes(t *testing.T) {
	for _, build := range []func(int64) *fairfeedv1.Table{wideTable, partitionedFrom} {
		tables, taken := make([]*fairfeedv1.Table, 100), math.MaxInt
		for range 3 { // What earlier tests have left may be freed along with them.
			for i := range tables {
				tables[i] = build(int64(i))
			}
			with := liveBytes()
			clear(tables)
			taken = min(taken, with-liveBytes())
		}
		if weight := len(tables) * int(schema.Weigh(build(0), nil)); weight < taken*9/10 || weight > taken*3/2 {
			t.Errorf("tables of %d bytes weigh %d", taken, weight)
		}
		runtime.KeepAlive(tables)
	}
}

func TestAStreamThatFillsTheRoomEndsNoOther(t *testing.T) {
	room := newDefinitionRoom(16 << 20)
	healthy, greedy := room.open(), room.open()
	create := func(h *holdings, id int64) error {
		ddl := &fairfeedv1.SchemaChange{Tables: []*fairfeedv1.TableChange{{After: wideTable(id)}}}
		send := h.counting(func(*fairfeedv1.SubscribeResponse) error { return nil })
		return send(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_SchemaChange{SchemaChange: ddl}})
	}
	for id := int64(2); create(greedy, id) == nil; id++ {
		if room.used > room.heapBytes {
			t.Fatal("a stream has taken the whole heap")
		}
	}
	if err := create(healthy, 1); err != nil {
		t.Errorf("a stream with one table got %v", err)
	}
	if room.open().keep(wideTable(1), false) == nil {
		t.Error("a new stream has had some of the reserve")
	}
}
