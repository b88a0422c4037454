package postgres

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/replica"
)

func (dialect) Setup() []string {
	own := replica.OwnTables(replica.OwnTypes{Name: `text COLLATE "C"`, Text: "text", Time: "to_timestamp((watermark >> 18) / 1000.0)", Guarded: guarded})
	return append(own, fillGuard)
}

// SetupTurn is also needed because IF NOT EXISTS fails if another session is creating the same.
func (dialect) SetupTurn() (begin, end []string) {
	return []string{"BEGIN", "SELECT pg_advisory_xact_lock(hashtextextended('fairfeed', 0))"}, []string{"COMMIT"}
}

func (dialect) Options(*fairfeedv1.Table) string { return "" }

func (d dialect) define(c replica.Column) string {
	text := d.Quote(c.Name) + " " + c.Type
	if c.NotNull {
		text += " NOT NULL"
	}
	if c.Default != "" {
		text += " DEFAULT " + c.Default
	}
	return text
}

// IndexName must differ from that of every other table's index in the schema.
func (d dialect) IndexName(t *replica.Table, index replica.Index) string {
	return d.Fit(index.Name + "_" + t.Serial)
}

func (d dialect) indexName(t *replica.Table, index replica.Index) string {
	return d.Quote(d.IndexName(t, index))
}

func (d dialect) AdoptIndex(t *replica.Table, index replica.Index, found string) []string {
	return []string{"ALTER INDEX " + d.Quote(t.Database) + "." + d.Quote(found) + " RENAME TO " + d.indexName(t, index)}
}

func (d dialect) Rekey(t *replica.Table, spare string) []string {
	i := slices.IndexFunc(t.Indexes, func(index replica.Index) bool { return index.Primary })
	if i < 0 {
		return nil
	}
	key := replica.Name{Database: t.Database, Table: d.IndexName(t, t.Indexes[i])}
	return []string{"DO " + d.Text(fmt.Sprintf(`BEGIN
		IF EXISTS (SELECT FROM pg_index WHERE indexrelid = to_regclass(%[1]s) AND indrelid <> %[2]s) AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = %[2]s AND indisprimary) THEN
			ALTER INDEX %[3]s RENAME TO %[4]s; %[5]s;
		END IF; END`, d.Text(key.SQL(d)), d.regclass(t.Name), key.SQL(d), d.Quote(spare), d.createIndex(t, t.Indexes[i])))}
}

func (d dialect) createIndex(t *replica.Table, index replica.Index) string {
	parts := replica.Join(index.Parts, func(part replica.IndexPart) string {
		name := d.Quote(t.Column(part.Column).Name)
		if part.Prefix != 0 {
			return fmt.Sprintf("substr(%s, 1, %d)", name, part.Prefix)
		}
		return name
	})
	statement := "CREATE INDEX %s ON %s (%s)"
	switch {
	case index.Primary:
		statement = "ALTER TABLE %[2]s ADD CONSTRAINT %[1]s PRIMARY KEY (%[3]s)"
	case index.Unique:
		statement = "CREATE UNIQUE INDEX %s ON %s (%s)"
	case index.Method != "":
		statement = "CREATE INDEX %s ON %s USING " + index.Method + " (%s)"
	}
	return fmt.Sprintf(statement, d.indexName(t, index), t.SQL(d), parts)
}

func (d dialect) Create(t *replica.Table) []string {
	statements := []string{fmt.Sprintf("CREATE TABLE %s (%s)", t.SQL(d), replica.Join(t.Columns, d.define))}
	for _, index := range t.Indexes {
		statements = append(statements, d.createIndex(t, index))
	}
	return statements
}

func (dialect) CommitsDDL() bool { return false }

func (d dialect) CreateLike(name, model replica.Name) string {
	return "CREATE TABLE " + name.SQL(d) + " (LIKE " + model.SQL(d) + " INCLUDING GENERATED INCLUDING INDEXES)"
}

func (d dialect) Alter(diff replica.Diff) (statements []string) {
	t := diff.After
	alter := func(words ...string) {
		statements = append(statements, "ALTER TABLE "+t.SQL(d)+" "+strings.Join(words, " "))
	}
	for _, index := range diff.DroppedIndexes {
		alter("DROP CONSTRAINT IF EXISTS", d.indexName(t, index))
		statements = append(statements, "DROP INDEX IF EXISTS "+d.Quote(t.Database)+"."+d.indexName(t, index))
	}
	// Renames go by way of another name, since two may swap theirs.
	for i, pair := range diff.RenamedIndexes {
		statements = append(statements, d.renameIndex(t, pair[0], replica.Index{Name: aside(i)}))
	}
	for i, pair := range diff.RenamedIndexes {
		statements = append(statements, d.renameIndex(t, replica.Index{Name: aside(i)}, pair[1]))
	}
	for _, c := range diff.DroppedColumns {
		alter("DROP COLUMN", d.Quote(c.Name))
	}
	for i, c := range t.Columns {
		if old, kept := diff.Kept[c.ID]; kept && old.Name != c.Name {
			alter("RENAME COLUMN", d.Quote(old.Name), "TO", aside(i))
		}
	}
	for i, c := range t.Columns {
		old, kept := diff.Kept[c.ID]
		if kept && old.Name != c.Name {
			alter("RENAME COLUMN", aside(i), "TO", d.Quote(c.Name))
		}
		if !kept {
			alter("ADD COLUMN", d.define(c))
			continue
		}
		if diff.Empty && old.Type != c.Type {
			statements = append(statements, d.spareReferences(t.Name, c.Name))
		}
		for _, action := range alterColumn(old, c, diff.Empty) {
			alter("ALTER COLUMN", d.Quote(c.Name), action)
		}
	}
	for _, index := range diff.AddedIndexes {
		statements = append(statements, d.createIndex(t, index))
	}
	return statements
}

// spareReferences makes the foreign keys that refer to a column NOT VALID. A new type would have them checked while its table is empty.
func (d dialect) spareReferences(name replica.Name, column string) string {
	return "DO " + d.Text(fmt.Sprintf(`DECLARE key record; BEGIN
		FOR key IN SELECT conrelid::regclass AS child, conname, pg_get_constraintdef(oid) AS definition FROM pg_constraint JOIN pg_attribute ON attrelid = confrelid
			WHERE contype = 'f' AND convalidated AND confrelid = %s AND conrelid <> confrelid AND attname = %s AND attnum = ANY (confkey) LOOP
			EXECUTE format('ALTER TABLE %%s DROP CONSTRAINT %%I, ADD CONSTRAINT %%2$I %%3$s NOT VALID', key.child, key.conname, key.definition);
		END LOOP; END`, d.regclass(name), d.Text(column)))
}

func aside(n int) string { return fmt.Sprint("_fairfeed_", n) }

func (d dialect) renameIndex(t *replica.Table, from, to replica.Index) string {
	return "ALTER INDEX IF EXISTS " + d.Quote(t.Database) + "." + d.indexName(t, from) + " RENAME TO " + d.indexName(t, to)
}

func alterColumn(old, c replica.Column, empty bool) (actions []string) {
	if old.Differs {
		actions = []string{"DROP EXPRESSION IF EXISTS"}
	}
	if old.Type != c.Type || old.Differs {
		if actions, old.Default = append(actions, "DROP DEFAULT", "TYPE "+c.Type), ""; empty {
			actions[len(actions)-1] += " USING NULL"
		}
	}
	if old.Default != c.Default {
		actions = append(actions, "SET DEFAULT "+cmp.Or(c.Default, "NULL"))
	}
	if c.NotNull && !old.NotNull {
		actions = append(actions, "SET NOT NULL")
	} else if old.NotNull && !c.NotNull {
		actions = append(actions, "DROP NOT NULL")
	}
	return actions
}

// Rename changes the schema first. The replica does that only under a name that no other table has.
func (d dialect) Rename(moves []replica.Move) (statements []string) {
	for _, m := range moves {
		if m.From.Database != m.To.Database {
			statements = append(statements, "ALTER TABLE "+m.From.SQL(d)+" SET SCHEMA "+d.Quote(m.To.Database))
			m.From.Database = m.To.Database
		}
		statements = append(statements, "ALTER TABLE "+m.From.SQL(d)+" RENAME TO "+d.Quote(m.To.Table))
	}
	return statements
}

// Unpartition is never due, since Describe lists no partitions.
func (dialect) Unpartition(*replica.Table, []*fairfeedv1.Partitioning_Partition) []string { return nil }

// Truncate deletes the rows of a table that a foreign key refers to, since that cannot be truncated.
func (d dialect) Truncate(t *replica.Table) string {
	return "DO " + d.Text(fmt.Sprintf("BEGIN TRUNCATE TABLE %[1]s; EXCEPTION WHEN feature_not_supported THEN DELETE FROM %[1]s; END", t.SQL(d)))
}

func (dialect) Rehearse(replica.Diff, replica.Name) []string { return nil }

func (dialect) Stored(string) string { return "" }

func (dialect) Partition(*replica.Table, *fairfeedv1.Partitioning) []string { return nil }
