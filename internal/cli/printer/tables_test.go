package printer

import (
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

func TestTextSaysWhichPartitionsASchemaChangeEmpties(t *testing.T) {
	var out strings.Builder
	p, table := New(&out, Format{Encoding: Text}), &fairfeedv1.Table{Database: "shop", Name: "orders"}
	p.SchemaChange([]*fairfeedv1.TableChange{{Before: table, After: table, EmptiedPartitions: []int64{7, 9}}}, ts)
	if err := p.Flush(); err != nil || !strings.HasSuffix(out.String(), "\tclear_ids\t7 9\n") {
		t.Errorf("it printed %q (error: %v)", out.String(), err)
	}
}
