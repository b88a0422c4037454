package pipeline

import (
	"fmt"
	"runtime"
	"testing"

	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/merge"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// hear gives r a schema change of one table, as its leg would.
func hear(t *testing.T, r *schemaReader, ts uint64, c *fairfeedv1.TableChange) {
	t.Helper()
	step, err := proto.Marshal(&pullerv1.SchemaStep{Step: &pullerv1.SchemaStep_Table{Table: c}})
	if err == nil {
		err = r.collect(change.Append(nil, &change.Change{Key: []byte("m"), CommitTS: ts, Value: step}))
	}
	if err == nil {
		err = r.handle(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Checkpoint{Checkpoint: &fairfeedv1.Checkpoint{ResumeTs: ts}}})
	}
	if err != nil {
		t.Fatal(err)
	}
}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func wideTable(id int64) *fairfeedv1.Table {
	table := &fairfeedv1.Table{Id: id}
	for column := range int64(500) {
		table.Columns = append(table.Columns, &fairfeedv1.Column{Id: column, Name: fmt.Sprint("c", column), Type: fairfeedv1.Column_INT})
	}
	return table
}

func partitionedFrom(first int64) *fairfeedv1.Table {
	p := new(fairfeedv1.Partitioning)
	for id := first; id < first+1000; id++ {
		p.Partitions = append(p.Partitions, &fairfeedv1.Partitioning_Partition{Id: id, Name: fmt.Sprint("p", id)})
	}
	return &fairfeedv1.Table{Id: 1, Partitioning: p}
}

// One copy of either kind of table takes about 100 KiB.
func TestStreamsKeepOneCopyOfWhatTheirDefinitionsHaveInCommon(t *testing.T) {
	const streams, ddls = 8, 16
	for name, c := range map[string]struct {
		ddl       func(n int64) *fairfeedv1.TableChange
		bytesEach int
	}{
		"many tables": {func(n int64) *fairfeedv1.TableChange { return &fairfeedv1.TableChange{After: wideTable(n)} }, 300 << 10},
		"many DDLs": {func(n int64) *fairfeedv1.TableChange {
			return &fairfeedv1.TableChange{Before: partitionedFrom(n), After: partitionedFrom(n + 1)}
		}, 50 << 10},
	} {
		before, readers := liveBytes(), make([]*schemaReader, streams)
		for i := range readers {
			readers[i] = newSchemaReader(merge.Config{Memory: budget.New(1 << 30), Plan: new(pullerv1.Plan)})
			for n := range int64(ddls) {
				hear(t, readers[i], uint64(n+1), c.ddl(n+1))
			}
		}
		if each := (liveBytes() - before) / ddls; each > c.bytesEach {
			t.Errorf("%s: each takes %d bytes", name, each)
		}
		runtime.KeepAlive(readers)
	}
}

func TestAStreamAddsValuesWithoutChangingWhatOthersShare(t *testing.T) {
	after := wideTable(1)
	after.Columns = append(after.Columns, &fairfeedv1.Column{Id: 500, Type: fairfeedv1.Column_INT, OriginalDefault: new("7")})
	after = schema.Share(after, nil)
	c := &fairfeedv1.TableChange{Before: wideTable(1), After: after}
	if err := setAddedValues(c); err != nil || c.After.Columns[500].AddedValue == nil || withOriginalValues(after) != c.After {
		t.Errorf("the added column is %v (error: %v)", c.After.Columns[500], err)
	}
	if after.Columns[500].AddedValue != nil {
		t.Error("the shared definition has changed")
	}
}
