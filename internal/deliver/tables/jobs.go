package tables

import (
	"fmt"
	"reflect"
	"slices"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// IMPORT INTO commits a row of this table before it writes any data.
const jobsDatabase, jobsTable = "mysql", "tidb_import_jobs"

// jobColumns are all that is decoded of it.
var jobColumns = []string{"id", "table_id", "status"}

// endedStatuses has those of jobs that did not finish too, since they can leave rows.
var endedStatuses = []string{"finished", "failed", "cancelled", "canceled"}

func definesJobs(d *schema.Definition) bool {
	return d != nil && d.Database == jobsDatabase && d.Name == jobsTable
}

// jobs reads the rows of IMPORT INTO's jobs.
type jobs struct {
	table *fairfeedv1.Table
	keys  keys.Set
	// decoder is nil if err is not.
	decoder *row.Decoder
	err     error
	// running has what each job fills, by the key of its row.
	running map[string]*schema.Import
}

// define takes the table's next definition, or nil. It returns the jobs that have gone with its former keys.
func (j *jobs) define(d *schema.Definition) (ended []string) {
	if j.keys = nil; d != nil {
		j.table, j.keys = proto.CloneOf(d.Table), row.Ranges(schema.PhysicalIDs(d.Table))
		j.table.Columns = slices.DeleteFunc(j.table.Columns, func(c *fairfeedv1.Column) bool { return !slices.Contains(jobColumns, c.Name) })
		j.decoder, j.err = row.NewDecoder(j.table)
	}
	for key := range j.running {
		if !j.keys.Contains(key) {
			ended = append(ended, key)
			delete(j.running, key)
		}
	}
	return ended
}

// write notes in imports what a row's new value means, which is empty after a delete. A job that cannot be read may be filling any table.
func (j *jobs) write(imports map[string]*schema.Import, key, value []byte) {
	var next *schema.Import
	switch number, tableID, err := j.decode(key, value); {
	case err != nil:
		what := fmt.Sprintf("a job of IMPORT INTO that cannot be read (%v); once it has ended, delete its row from %s.%s", err, jobsDatabase, jobsTable)
		next = &schema.Import{What: what, FirstID: 1, LastID: schema.MaxGivenID}
	case tableID != 0:
		next = &schema.Import{What: fmt.Sprintf("job %d of IMPORT INTO", number), FirstID: tableID, LastID: tableID}
	}
	name := string(key)
	if reflect.DeepEqual(next, j.running[name]) {
		return
	}
	if imports[name], j.running[name] = next, next; next == nil {
		delete(j.running, name)
	}
}

// decode returns no table's id for a job that has ended.
func (j *jobs) decode(key, value []byte) (number, tableID int64, _ error) {
	if len(value) == 0 {
		return 0, 0, nil
	}
	if j.err != nil {
		return 0, 0, j.err
	}
	values, err := j.decoder.Decode(new(row.Buffer), key, value)
	if err != nil {
		return 0, 0, err
	}
	text := make(map[string]string)
	for i, column := range j.table.Columns {
		text[column.Name] = values[i].String()
	}
	if _, err := fmt.Sscan(text["id"]+" "+text["table_id"], &number, &tableID); err != nil || text["status"] == "" {
		return 0, 0, fmt.Errorf("the row with id %q has no table_id or no status", text["id"])
	}
	if slices.Contains(endedStatuses, text["status"]) {
		return number, 0, nil
	}
	return number, tableID, nil
}
