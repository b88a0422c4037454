package pipeline

import (
	"testing"

	"github.com/fairfeed/fairfeed/internal/merge"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

func TestAStreamThatLosesItsLastTableGoesOnFromThere(t *testing.T) {
	const dropped, droppedAt = 7, 100
	stream := &tableStream{sequencer: &sequencer{part: keys.Set{row.AllTables}}, tables: keys.Set{row.Range(dropped)}, leaving: []int64{dropped}}
	var course merge.Course
	stream.reselect(droppedAt, &course)
	if from := course.Added.Min(course.Ranges); from != droppedAt {
		t.Errorf("its keys %q are read from %d", course.Ranges, from)
	}
}
