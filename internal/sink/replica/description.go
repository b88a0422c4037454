package replica

import (
	"fmt"
	"slices"
)

// Describing has the queries by which a server describes one table in its own words.
type Describing struct {
	// Flaws gives what unfits a table of its kind for a replica, in words that follow "because".
	Flaws string
	// Columns gives the fields of describedColumn, in the table's order, and Indexes those of describedIndex.
	Columns, Indexes string
	// Partitions gives a text for each partition that says which rows it takes.
	Partitions string
}

type description struct {
	flaws, partitions []string
	columns           []describedColumn
	indexes           []describedIndex
}

type describedColumn struct {
	name, sqlType string
	// manner is whatever else decides how values are stored and compared, such as a collation.
	manner  string
	notNull bool
	// expression is empty unless the column is generated.
	expression string
	virtual    bool
	// rest has no bearing on the rows that the sink writes.
	rest string
}

type describedIndex struct {
	name, shape string
	// constraint is empty unless the index is unique. It is in words that an error can use.
	constraint string
}

// column returns the zero value if there is none of that name, and so does index.
func (d description) column(name string) describedColumn {
	return first(d.columns, func(c describedColumn) bool { return c.name == name })
}

func (d description) index(name string) describedIndex {
	return first(d.indexes, func(index describedIndex) bool { return index.name == name })
}

func first[T any](items []T, matches func(T) bool) (none T) {
	if i := slices.IndexFunc(items, matches); i >= 0 {
		return items[i]
	}
	return none
}

func (w *writer) describe(name Name) (description, error) {
	return describe(w.conn, w.conn.Describe(name))
}

func describe(conn Scanner, queries Describing) (d description, err error) {
	ask := func(query string) (rows [][]string) {
		if err == nil && query != "" {
			rows, err = Query(conn, query)
		}
		return rows
	}
	d.flaws, d.partitions = slices.Concat(ask(queries.Flaws)...), slices.Concat(ask(queries.Partitions)...)
	for _, r := range ask(queries.Columns) {
		d.columns = append(d.columns, describedColumn{r[0], r[1], r[2], r[3] == "1", r[4], r[5] == "1", r[6]})
	}
	for _, r := range ask(queries.Indexes) {
		d.indexes = append(d.indexes, describedIndex{r[0], r[1], r[2]})
	}
	return d, err
}

// modelName is that of an empty table on which the sink tries things out.
func (w *writer) modelName() Name { return Name{ownDatabase, fmt.Sprint("model_", w.turn.ID)} }

// describeModel makes the model by some statements, and drops it again.
func (w *writer) describeModel(statements []string) (description, error) {
	drop := "DROP TABLE IF EXISTS " + w.modelName().SQL(w.conn)
	if err := w.lead.exec(append([]string{drop}, statements...)...); err != nil {
		return description{}, err
	}
	d, err := w.describe(w.modelName())
	if err != nil {
		return d, err
	}
	return d, w.lead.exec(drop)
}

// describeAsCreated has the server put a definition in its own words.
func (w *writer) describeAsCreated(t Table) (description, error) {
	t.Name = w.modelName()
	return w.describeModel(w.conn.Create(&t))
}
