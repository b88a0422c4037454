package sqlfront

import (
	"slices"
	"strings"
)

// clauses is what ALTER TABLE says that the definitions before and after it do not show. Names are in lower case.
type clauses struct {
	// columns and indexes give the new name of each that was renamed, and "" for each that was dropped.
	columns, indexes map[string]string
	newName          *name
	// partitionVerb is such as TRUNCATE, or BY for PARTITION BY. It applies to the partitions, and for EXCHANGE to other.
	partitionVerb string
	partitions    []string
	other         name
}

func parseClauses(words tokens, database string) clauses {
	c := clauses{columns: map[string]string{}, indexes: map[string]string{}}
	lower := func(t *tokens) string { return strings.ToLower(t.next()) }
	for _, verb := range []string{"ADD", "DROP", "TRUNCATE", "COALESCE", "REORGANIZE", "EXCHANGE"} {
		if !words.skipPast(verb, "PARTITION") {
			continue
		}
		c.partitionVerb = verb
		for more := !words.take("ALL"); more; more = words.take(",") {
			c.partitions = append(c.partitions, lower(&words))
		}
		if words.take("WITH", "TABLE") {
			c.other = words.table(database)
		}
		return c
	}
	if words.has("PARTITION", "BY") || words.has("REMOVE", "PARTITIONING") {
		c.partitionVerb = "BY"
	}
	for _, w := range words.split() {
		switch {
		case w.take("CHANGE", "COLUMN") || w.take("CHANGE") || w.take("RENAME", "COLUMN"):
			from := lower(&w)
			w.take("TO")
			c.columns[from] = lower(&w)
		case w.take("RENAME", "INDEX") || w.take("RENAME", "KEY"):
			from := lower(&w)
			w.take("TO")
			c.indexes[from] = lower(&w)
		case w.take("RENAME", "TO") || w.take("RENAME", "AS") || w.take("RENAME"):
			c.newName = new(w.table(database))
		case w.take("DROP", "INDEX") || w.take("DROP", "KEY"):
			c.indexes[lower(&w)] = ""
		case w.take("DROP", "PRIMARY") || w.take("DROP", "FOREIGN") || w.take("DROP", "CHECK") || w.take("DROP", "CONSTRAINT"):
		case w.take("DROP", "COLUMN") || w.take("DROP"):
			c.columns[lower(&w)] = ""
		}
	}
	return c
}

// names reports whether the statement lists a partition, or says ALL.
func (c clauses) names(partition string) bool {
	return c.partitions == nil || slices.Contains(c.partitions, partition)
}

// renamed returns what a column or an index is called afterwards.
func renamed(changes map[string]string, old string) string {
	if now, changed := changes[old]; changed {
		return now
	}
	return old
}
