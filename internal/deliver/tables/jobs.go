package tables

import (
	"errors"
	"fmt"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// IMPORT INTO commits a row of this table before it writes any data.
const jobsDatabase, jobsTable = "mysql", "tidb_import_jobs"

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
	// running has the id of each job's table, by the key of its row.
	running map[string]int64
}

// define takes the table's next definition, or nil. It returns the jobs that have gone with its former keys.
func (j *jobs) define(d *schema.Definition) (ended []string) {
	if j.keys = nil; d != nil {
		j.table, j.keys = d.Table, row.Ranges(schema.PhysicalIDs(d.Table))
		j.decoder, j.err = row.NewDecoder(d.Table)
	}
	for key := range j.running {
		if !j.keys.Contains(key) {
			ended = append(ended, key)
			delete(j.running, key)
		}
	}
	return ended
}

// write notes in imports what a row's new value means, which is empty after a delete.
func (j *jobs) write(imports map[string]*schema.Import, key, value []byte) error {
	number, tableID, err := j.decode(key, value)
	switch name := string(key); tableID {
	case j.running[name]:
	case 0:
		imports[name] = nil
		delete(j.running, name)
	default:
		imports[name], j.running[name] = &schema.Import{What: fmt.Sprintf("job %d of IMPORT INTO", number), FirstID: tableID, LastID: tableID}, tableID
	}
	return err
}

// decode returns no table's id for a job that has ended.
func (j *jobs) decode(key, value []byte) (number, tableID int64, _ error) {
	if len(value) == 0 || j.err != nil {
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
		return 0, 0, errors.New("it has no id, table_id or status")
	}
	if slices.Contains(endedStatuses, text["status"]) {
		return number, 0, nil
	}
	return number, tableID, nil
}
