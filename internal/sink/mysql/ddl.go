package mysql

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/replica"
)

// needsExpression matches the types whose default cannot be a bare constant.
var needsExpression = regexp.MustCompile(`^(\w*(text|blob)|json)\b`)

func (d dialect) define(c replica.Column) string {
	text := d.Quote(c.Name) + " " + c.Type
	if c.Generated != "" {
		text += " AS " + c.Generated
	}
	if c.NotNull {
		text += " NOT NULL"
	}
	switch {
	case c.Default == "" || strings.HasPrefix(c.Extra, " AUTO_INCREMENT"):
	case needsExpression.MatchString(c.Type):
		text += " DEFAULT (" + c.Default + ")"
	default:
		text += " DEFAULT " + c.Default
	}
	return text + c.Extra
}

func (d dialect) defineIndex(t *replica.Table, index replica.Index) string {
	kind := "KEY " + d.Quote(index.Name)
	if index.Primary {
		kind = "PRIMARY KEY"
	} else if index.Unique {
		kind = "UNIQUE " + kind
	}
	return kind + " (" + replica.Join(index.Parts, func(part replica.IndexPart) string {
		name := d.Quote(t.Column(part.Column).Name)
		switch {
		case part.Expression != "":
			return "(" + part.Expression + ")"
		case part.Prefix != 0:
			return fmt.Sprintf("%s(%d)", name, part.Prefix)
		}
		return name
	}) + ")"
}

func (d dialect) Create(t *replica.Table) []string {
	parts := []string{replica.Join(t.Columns, d.define)}
	for _, index := range t.Indexes {
		parts = append(parts, d.defineIndex(t, index))
	}
	return []string{fmt.Sprintf("CREATE TABLE %s (%s) ENGINE=InnoDB ROW_FORMAT=DYNAMIC %s", t.SQL(d), strings.Join(parts, ", "), t.Options)}
}

func (dialect) CommitsDDL() bool { return true }

func (d dialect) CreateLike(name, model replica.Name) string {
	return "CREATE TABLE " + name.SQL(d) + " LIKE " + model.SQL(d)
}

func (d dialect) Alter(diff replica.Diff) []string {
	var clauses []string
	for _, index := range diff.DroppedIndexes {
		clauses = append(clauses, "DROP KEY "+d.indexName(index))
	}
	for _, pair := range diff.RenamedIndexes {
		clauses = append(clauses, "RENAME KEY "+d.indexName(pair[0])+" TO "+d.indexName(pair[1]))
	}
	for _, c := range diff.DroppedColumns {
		clauses = append(clauses, "DROP COLUMN "+d.Quote(c.Name))
	}
	// unplaced has the columns that stay, in their old order. One that is next there need not move.
	unplaced := slices.DeleteFunc(slices.Clone(diff.Before.Columns), func(c replica.Column) bool { return slices.Contains(diff.DroppedColumns, c) })
	place := " FIRST"
	for _, c := range diff.After.Columns {
		old, kept := diff.Kept[c.ID]
		switch c.ID = old.ID; {
		case !kept:
			clauses = append(clauses, "ADD COLUMN "+d.define(c)+place)
		case old != unplaced[0]:
			clauses = append(clauses, "CHANGE COLUMN "+d.Quote(old.Name)+" "+d.define(c)+place)
		case old != c:
			clauses = append(clauses, "CHANGE COLUMN "+d.Quote(old.Name)+" "+d.define(c))
		}
		unplaced, place = slices.DeleteFunc(unplaced, func(other replica.Column) bool { return other == old }), " AFTER "+d.Quote(c.Name)
	}
	for _, index := range diff.AddedIndexes {
		clauses = append(clauses, "ADD "+d.defineIndex(diff.After, index))
	}
	if diff.After.Options != diff.Before.Options {
		clauses = append(clauses, diff.After.Options)
	}
	if len(clauses) == 0 {
		return nil
	}
	return d.rewriting(diff, "ALTER TABLE "+diff.After.SQL(d)+" "+strings.Join(clauses, ", "))
}

func (d dialect) indexName(index replica.Index) string {
	if index.Primary {
		return "`PRIMARY`"
	}
	return d.Quote(index.Name)
}

func (d dialect) Rename(moves []replica.Move) []string {
	return []string{"RENAME TABLE " + replica.Join(moves, func(m replica.Move) string { return m.From.SQL(d) + " TO " + m.To.SQL(d) })}
}

func (d dialect) Unpartition(t *replica.Table, partitions []*fairfeedv1.Partitioning_Partition) (statements []string) {
	var unchanged string
	for _, c := range t.Columns {
		if strings.HasPrefix(c.Extra, " ON UPDATE") {
			unchanged += fmt.Sprintf(", %[1]s = %[1]s", d.Quote(c.Name))
		}
	}
	for _, p := range partitions {
		statements = append(statements, fmt.Sprintf("UPDATE %s PARTITION (%s) SET %s = %d%s", t.SQL(d), d.Quote(p.Name), t.PartitionColumn(), p.Id, unchanged))
	}
	return append(statements, "ALTER TABLE "+t.SQL(d)+" REMOVE PARTITIONING")
}

func (d dialect) Truncate(t *replica.Table) string { return "TRUNCATE TABLE " + t.SQL(d) }

func (d dialect) Rehearse(diff replica.Diff, copied replica.Name) []string {
	model := *diff.After
	model.Name, diff.After = copied, &model
	statements := d.Alter(diff)
	if len(statements) == 0 {
		return nil
	}
	return append([]string{d.CreateLike(copied, diff.Before.Name)}, statements...)
}

func (d dialect) Stored(expression string) string { return d.expression(expression) + " STORED" }

func (d dialect) Partition(t *replica.Table, p *fairfeedv1.Partitioning) []string {
	if p == nil {
		return nil
	}
	by := p.Method.String() + " (" + p.Expression + replica.Join(p.Columns, d.Quote) + ")"
	if p.Expression == "" && p.Method != fairfeedv1.Partitioning_KEY {
		by = strings.Replace(by, " ", " COLUMNS ", 1)
	}
	return []string{fmt.Sprintf("ALTER TABLE %s PARTITION BY %s (%s)", t.SQL(d), by, replica.Join(p.Partitions, func(one *fairfeedv1.Partitioning_Partition) string {
		if one.Values == "" {
			return "PARTITION " + d.Quote(one.Name)
		}
		return "PARTITION " + d.Quote(one.Name) + " VALUES " + one.Values
	}))}
}
