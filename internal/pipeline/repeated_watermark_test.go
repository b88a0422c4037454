package pipeline

import (
	"testing"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/merge"
)

func TestAWatermarkIsNotRepeatedOverRowsThatMayHaveBeenEmptied(t *testing.T) {
	table := &fairfeedv1.Table{Id: 1}
	rewrite := []*fairfeedv1.TableChange{{Before: table, After: table, Emptied: true, Snapshot: true}}
	rawScan := []*pullerv1.SchemaStep{{Step: &pullerv1.SchemaStep_Scanned{Scanned: []byte("t")}}}
	for name, c := range map[string]struct {
		floor, resolved, want uint64
		pending               []*schemaChange
	}{
		"the first time":           {3, 9, 4, []*schemaChange{{ts: 5, tables: rewrite}}},
		"before a rewrite":         {4, 9, 0, []*schemaChange{{ts: 5, tables: rewrite}}},
		"before a scan of keys":    {4, 9, 0, []*schemaChange{{ts: 5, raw: rawScan}}},
		"before what is not known": {4, 4, 0, nil},
		"before another DDL":       {4, 9, 4, []*schemaChange{{ts: 5, tables: []*fairfeedv1.TableChange{{Before: table, After: table}}}}},
		"before nothing":           {4, 9, 4, nil},
	} {
		s := newSequencer(merge.Config{
			Memory: budget.New(1 << 20), Plan: &pullerv1.Plan{ResumeTs: 2, WatermarkFloor: c.floor}, Event: func(*fairfeedv1.SubscribeResponse) error { return nil },
		}, nil)
		s.pending, s.resolved = c.pending, c.resolved
		checkpoint := &fairfeedv1.Checkpoint{ResumeTs: 4, Watermark: 4}
		if err := s.passCheckpoint(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Checkpoint{Checkpoint: checkpoint}}); err != nil || checkpoint.Watermark != c.want {
			t.Errorf("%s: the watermark is %d, want %d: %v", name, checkpoint.Watermark, c.want, err)
		}
	}
}
