package mysql

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/sink/replica"
)

// TakeDeletes has nothing to take. A trigger here would run for each row, and creating one takes SUPER.
func (dialect) TakeDeletes(uint64) string { return "" }

func (dialect) Comments(condition string) string {
	return "SELECT table_schema, table_name, table_comment, 1 FROM information_schema.tables WHERE table_type = 'BASE TABLE' AND " + condition
}

func (c *conn) Mark(name replica.Name, comment string) (locked bool, _ error) {
	done, err := c.execWithin(time.Second, "ALTER TABLE "+name.SQL(c)+" COMMENT "+c.Text(comment)+", ALGORITHM = INPLACE")
	if _, refused := errors.AsType[*replica.Refusal](err); refused || slices.Contains(ofPrivileges, number(err)) {
		return false, nil
	}
	return !done, err
}

// Additions leaves out views and grants, which go by the name.
func (d dialect) Additions(t *replica.Table) string {
	return fmt.Sprintf(`SELECT 1 FROM DUAL WHERE (SELECT count(*) FROM information_schema.columns WHERE %[1]s) > %[2]d
		OR (SELECT count(DISTINCT index_name) FROM information_schema.statistics WHERE %[1]s) > %[3]d
		OR EXISTS (SELECT 1 FROM information_schema.table_constraints WHERE %[1]s AND constraint_type IN ('FOREIGN KEY', 'CHECK'))
		OR EXISTS (SELECT 1 FROM information_schema.triggers WHERE event_object_schema = %[4]s AND event_object_table = %[5]s)
		OR EXISTS (SELECT 1 FROM information_schema.referential_constraints WHERE unique_constraint_schema = %[4]s AND referenced_table_name = %[5]s)`,
		t.Condition(d), len(t.Columns), len(t.Indexes), d.Text(t.Database), d.Text(t.Table))
}

// Retire has nothing to do, since each table has its own names for indexes.
func (dialect) Retire(replica.Name, string) []string { return nil }
