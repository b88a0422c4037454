package tables

import (
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

func TestAJobThatCannotBeReadHoldsEveryTableUntilItsRowIsDeleted(t *testing.T) {
	j, imports, key := jobs{running: make(map[string]*schema.Import)}, make(map[string]*schema.Import), row.Range(4).Start+"12345678"
	j.define(&schema.Definition{Table: &fairfeedv1.Table{Id: 4}})
	if j.write(imports, []byte(key), []byte("\x80")); imports[key] == nil || imports[key].FirstID != 1 || imports[key].LastID != schema.MaxGivenID {
		t.Errorf("it holds %v", imports[key])
	}
	if j.write(imports, []byte(key), nil); imports[key] != nil {
		t.Errorf("with no row, it holds %v", imports[key])
	}
}
