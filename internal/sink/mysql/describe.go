package mysql

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/fairfeed/fairfeed/internal/sink/replica"
)

const (
	errNoSuchDatabase = 1049
	errNoSuchTable    = 1146
)

// counter is the part of a definition that rows change.
var counter = regexp.MustCompile(`(?m)^(\) ENGINE=\w+) AUTO_INCREMENT=\d+`)

func (c *conn) Fingerprint(name replica.Name) (string, error) {
	rows, err := replica.Query(c, "SHOW CREATE TABLE "+name.SQL(c))
	switch {
	case number(err) == errNoSuchDatabase || number(err) == errNoSuchTable:
		return "", nil
	case err != nil:
		return "", err
	}
	return fmt.Sprintf("%x", sha256.Sum256([]byte(counter.ReplaceAllString(rows[0][1], "$1")))), nil
}

func (d dialect) Describe(name replica.Name) replica.Describing {
	its := " WHERE " + name.Condition(d)
	expression := "expression"
	if d.mariaDB {
		expression = "''"
	}
	index := `concat(lower(index_name), ' (', group_concat(
		coalesce(convert(lower(column_name) USING utf8mb4), convert(` + expression + ` USING utf8mb4)), coalesce(concat('(', sub_part, ')'), '') ORDER BY seq_in_index), ')')`
	return replica.Describing{
		Flaws: "SELECT 'it lacks the engine InnoDB' FROM information_schema.tables" + its + " AND NOT (engine <=> 'InnoDB')",
		Columns: `SELECT lower(column_name), column_type, concat_ws(' ', collation_name, lower(extra) LIKE '%on update%'), is_nullable = 'NO',
			generation_expression, extra LIKE '%VIRTUAL%', concat_ws(' ', hex(column_default), extra, hex(column_comment))
			FROM information_schema.columns` + its + " ORDER BY ordinal_position",
		Indexes: fmt.Sprintf(`SELECT lower(index_name), concat(non_unique, %[1]s), IF(non_unique, '', concat('the unique key ', %[1]s))
			FROM information_schema.statistics%[2]s GROUP BY index_name, non_unique`, index, its),
		Partitions: `SELECT concat_ws(' ', lower(partition_name), partition_method, lower(partition_expression), hex(partition_description))
			FROM information_schema.partitions` + its + " AND partition_name IS NOT NULL ORDER BY partition_ordinal_position",
	}
}

func (d dialect) ViewText(name replica.Name) string {
	return "SELECT view_definition FROM information_schema.views WHERE view_definition <> '' AND " + name.Condition(d)
}

func (dialect) IndexName(_ *replica.Table, index replica.Index) string {
	if index.Primary {
		return "primary"
	}
	return strings.ToLower(index.Name)
}

// AdoptIndex has nothing to do, since an index's name is part of its shape.
func (dialect) AdoptIndex(*replica.Table, replica.Index, string) []string { return nil }

// hindered has the errors that name a foreign key, or the index that one needs.
var hindered = []uint16{1553, 1828, 1829, 1832, 1833, 3780}

func (c *conn) Hindrances(altered replica.Name, refusal error) (map[replica.Name]string, error) {
	if !slices.Contains(hindered, number(refusal)) {
		return nil, nil
	}
	indexes, err := replica.Query(c, "SELECT index_name, column_name FROM information_schema.statistics WHERE seq_in_index = 1 AND "+altered.Condition(c))
	if err != nil {
		return nil, err
	}
	keys, err := replica.Query(c, fmt.Sprintf(`
		SELECT table_schema, table_name, constraint_name, column_name FROM information_schema.key_column_usage WHERE referenced_table_name IS NOT NULL AND %s
		UNION SELECT table_schema, table_name, constraint_name, referenced_column_name FROM information_schema.key_column_usage
			WHERE referenced_table_schema = %s AND referenced_table_name = %s`, altered.Condition(c), c.Text(altered.Database), c.Text(altered.Table)))
	named := func(name string) bool {
		return strings.Contains(refusal.Error(), "'"+name+"'") || strings.Contains(refusal.Error(), "/"+name+"'")
	}
	drops := make(map[replica.Name]string)
	for _, key := range keys {
		needsIndex := func(index []string) bool { return named(index[0]) && strings.EqualFold(index[1], key[3]) }
		if child := (replica.Name{Database: key[0], Table: key[1]}); named(key[2]) || slices.ContainsFunc(indexes, needsIndex) {
			drops[child] = "ALTER TABLE " + child.SQL(c) + " DROP FOREIGN KEY " + c.Quote(key[2])
		}
	}
	return drops, err
}

// References finds none, since every session switches foreign keys off.
func (*conn) References() ([][2]replica.Name, error) { return nil, nil }

// Rekey is never due, since each table has its own names for indexes.
func (dialect) Rekey(*replica.Table, string) []string { return nil }
