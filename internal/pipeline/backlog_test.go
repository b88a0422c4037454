package pipeline

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/merge"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// creator is a puller whose store has no rows. It creates a wide table at each timestamp up to last, with that for its id.
type creator struct {
	last       uint64
	schemaLegs atomic.Int32
}

func (c *creator) Read(ctx context.Context, _ string, request *pullerv1.ReadRequest, deliver func(*pullerv1.ReadResponse) error) (err error) {
	if selection := request.Leg.Selection; selection.Schemas {
		c.schemaLegs.Add(1)
		defer c.schemaLegs.Add(-1)
		for id := uint64(1); id <= c.last && err == nil; id++ {
			if ts := max(id, selection.FromTs); ts > request.Leg.ProgressTs {
				step, _ := proto.Marshal(&pullerv1.SchemaStep{Step: &pullerv1.SchemaStep_Table{Table: &fairfeedv1.TableChange{After: wideTable(int64(id))}}})
				err = deliver(&pullerv1.ReadResponse{Changes: change.Append(nil, &change.Change{Key: []byte{'m', 'D', 'B', byte(id)}, CommitTS: ts, Value: step}), ResolvedTs: ts - 1})
			}
		}
	}
	if err == nil {
		err = deliver(&pullerv1.ReadResponse{ResolvedTs: c.last})
	}
	if err != nil {
		return err
	}
	<-ctx.Done()
	return ctx.Err()
}

func (*creator) Probe(context.Context, string, *pullerv1.Leg) (*pullerv1.ProbeResponse, error) {
	return new(pullerv1.ProbeResponse), nil
}

func (*creator) Layout(context.Context, uint64) (*pullerv1.Layout, error) {
	return &pullerv1.Layout{Version: 1, Slices: []*fairfeedv1.Slice{{Range: keys.Everything.Proto(), Pullers: []string{"a"}}}}, nil
}

func (c *creator) stream(ctx context.Context, from uint64, memory *budget.Bytes, take func(*fairfeedv1.SubscribeResponse) error) error {
	layout, _ := c.Layout(ctx, 0)
	plan := &pullerv1.Plan{Reader: new(pullerv1.Reader), Tables: true, Ranges: keys.Set{keys.Everything}.Proto(), ResumeTs: from, Layout: layout}
	return Source{Merge: merge.Config{Cluster: c, Memory: memory}}.Run(ctx, new(fairfeedv1.SubscribeRequest), plan, Output{Event: take})
}

func TestSchemaChangesThatWaitForAConsumerCountTowardsItsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		memory, puller, heard := budget.New(2<<20), &creator{last: 50}, uint64(1)
		err := puller.stream(ctx, heard, memory, func(event *fairfeedv1.SubscribeResponse) error {
			synctest.Wait()
			if event.GetTables() != nil && (memory.Used() < 512<<10 || puller.schemaLegs.Load() > 0) || memory.Free() < 0 {
				t.Errorf("while tables of 100 KiB wait, it counts %d bytes and has %d legs of schemas", memory.Used(), puller.schemaLegs.Load())
			}
			if c := event.GetSchemaChange(); c != nil {
				if heard++; c.Ts != heard || len(c.Tables) != 1 || c.Tables[0].Before != nil {
					t.Errorf("schema change %d is at %d, with %d tables", heard, c.Ts, len(c.Tables))
				}
			}
			if event.GetCheckpoint().GetWatermark() == puller.last {
				cancel()
			}
			return nil
		})
		if heard != puller.last || memory.Used() != 0 {
			t.Errorf("it ended with %v after table %d, and keeps %d bytes", err, heard, memory.Used())
		}
	})
}
