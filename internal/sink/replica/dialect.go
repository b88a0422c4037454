package replica

import (
	"context"
	"iter"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// Server is a database that can hold replicas.
type Server interface {
	// Connect returns a session that works until ctx ends. It tells report what a slow statement waits for.
	Connect(ctx context.Context, env destination.Environment, name string, report func(error)) (Conn, error)
}

// Conn is one session, which never reconnects. An error about the statement itself is a *Refusal.
type Conn interface {
	Dialect
	Reading
	// Exec returns the number of rows that the statement matched.
	Exec(statement string) (int64, error)
	// Write stores all of some rows from AppendRow, or else none. The transaction can go on after a Refusal.
	Write(t *Table, rows [][]byte, how WriteMode) error
	// Copy runs an INSERT … SELECT between columns of the same types, and returns the number of rows. It takes every row that Write does.
	Copy(statement string) (int64, error)
	// ScanAll sends statements as one request, which stops at an error. It numbers the queries among them from 0.
	ScanAll(statements []string, visit func(query int, cells [][]byte)) error
	// Lock takes a lock for as long as the session lasts. It ends a session that has it, once confirm agrees,
	// but first lets that finish a Redefine.
	Lock(name string, confirm func() error) error
	// Fingerprint changes whenever a statement that commits by itself creates, alters or drops a table. It is empty if there is none.
	Fingerprint(Name) (string, error)
	// Glance reports whether a query has a row. It needs a transaction, which can go on if it gives up after a moment.
	Glance(query string) (found, answered bool, _ error)
	// Redefine runs DDL within a transaction. If it waits so long for a lock, it gives way and returns what is left to run.
	// Where a lost connection would undo the DDL, it sends record along, if there is one, and the server commits both by itself.
	Redefine(statements, record []string, patience time.Duration) (left []string, _ error)
	// RenewGuard keeps every snapshot that is now open from reading a watermark. It reports
	// false if it has waited so long for the transactions that have read one. None of its own may be open.
	RenewGuard(patience time.Duration) (bool, error)
	// Unsynced is as in destination.Lazy.
	Unsynced() (await func(context.Context) error, _ error)
	// Hindrances returns, by their tables, statements that drop the foreign keys for which the server has refused to alter a table.
	Hindrances(altered Name, refusal error) (map[Name]string, error)
	// Mark sets a table's comment, and any trigger for TakeDeletes. It commits by itself, leaves out what
	// the server will not allow, and gives up after a moment if the table is locked.
	Mark(name Name, comment string) (locked bool, _ error)
	// References returns the foreign keys that the server enforces on the sink, each as a table and the one that it refers to.
	References() ([][2]Name, error)
	// CheckCascades fails if what the transaction has written to these tables may have changed others.
	CheckCascades([]Name) error
}

// WriteMode says what becomes of the rows that are in the way of new ones.
type WriteMode int

const (
	// Load expects none.
	Load WriteMode = iota
	// Upsert overwrites the row that has the same key.
	Upsert
)

// Likeness says which values match.
type Likeness bool

const (
	// Equal ones are those that the server's unique indexes cannot tell apart.
	Equal Likeness = false
	// Identical ones have the same characters, whatever a collation says.
	Identical Likeness = true
)

// Dialect writes a server's SQL.
type Dialect interface {
	// Fit returns what the server calls a database or a table of that name.
	Fit(name string) string
	Quote(name string) string
	// Text returns a string's literal.
	Text(string) string
	// Holder returns a query that has a row while a session has a Conn's Lock.
	Holder(name string) string
	// Setup creates the sink's own tables and view, unless they exist. Like Create and Rename, it needs their database.
	Setup() []string
	// SetupTurn goes around Setup, where a sink that repeats that can deadlock with another.
	SetupTurn() (begin, end []string)
	// ViewText returns a query for a view's definition. It has no row if the user may not see that.
	ViewText(Name) string

	// Column reports false if the server goes without it. It leaves the ID and any constant default to its caller.
	Column(source *fairfeedv1.Table, c *fairfeedv1.Column, virtual bool) (Column, bool)
	// HasVirtualColumns reports whether Column takes any.
	HasVirtualColumns() bool
	// Index returns the nearest that the server has to an index over these columns. It reports false if there is none.
	Index(t *Table, index Index) (Index, bool)
	// Narrow changes the types and indexes that are too wide for the server. sources has the origin of each of its columns.
	Narrow(t *Table, sources []*fairfeedv1.Column)
	// Widenings returns those that a table needs for its own definition, for some rows, and to get past a refusal. Both may be nil.
	Widenings(source *fairfeedv1.Table, refusal error, rows iter.Seq[[]row.Value]) Widenings
	// Inherited returns those that virtual columns need for what they read, once a table has some.
	Inherited(source *fairfeedv1.Table, has Widenings) Widenings
	// Widen returns the definition to follow in the place of the source's.
	Widen(source *fairfeedv1.Table, _ Widenings) *fairfeedv1.Table
	// Recollate has an expression compare texts as the source does, whichever of them have been widened.
	Recollate(source *fairfeedv1.Table, _ Widenings, computed string) string
	// ReadsBareBytes reports whether a column's text is taken for a character in each byte if it is not UTF-8.
	ReadsBareBytes(*fairfeedv1.Column) bool
	// Respell has a generated column's functions of bytes see the source's. spelling names the column that says how another is spelled.
	Respell(source *fairfeedv1.Table, generated string, spelling func(*fairfeedv1.Column) string) string
	// Rounding returns any size that Column drops from a type, and the condition that a value stored under it may have been altered.
	Rounding(*fairfeedv1.Column) (size, doubtful string)
	// Options returns what follows the columns in CREATE TABLE.
	Options(source *fairfeedv1.Table) string

	// Describe returns queries about a table that exists.
	Describe(Name) Describing
	// Comments returns a query for the table_schema, table_name and table_comment of the tables that meet
	// a condition on those. A fourth column is 1 unless the table lacks Mark's trigger.
	Comments(condition string) string
	// TakeDeletes returns a query that removes the parts which that trigger has added, and gives their progress. It may be empty.
	TakeDeletes(subscriptionID uint64) string
	// Additions returns a query that has a row if others have added something to a table which a rename would take along.
	Additions(*Table) string
	// Retire comes before a table is moved aside. It may use names that begin with prefix.
	Retire(name Name, prefix string) []string
	// IndexName returns an index's as those give it.
	IndexName(*Table, Index) string
	// AdoptIndex gives that name to an index which others have made. No statement commits by itself.
	AdoptIndex(t *Table, index Index, found string) []string
	// Rekey adds a table's primary key if it has none and another table's index has that name. That one is renamed to spare.
	Rekey(t *Table, spare string) []string
	// Stored returns Column.Generated for one of the source's expressions, and Partition
	// divides a table as the source's is divided. Each returns nothing if the server cannot.
	Stored(expression string) string
	Partition(*Table, *fairfeedv1.Partitioning) []string

	// CommitsDDL reports whether a DDL commits by itself.
	CommitsDDL() bool
	Create(*Table) []string
	// CreateLike makes an empty table with the columns and indexes that another has at the server.
	CreateLike(name, model Name) string
	// Truncate may commit by itself.
	Truncate(*Table) string
	// Rehearse tries Alter on an empty copy of the table. It returns nothing if a refusal would roll Truncate back anyway.
	Rehearse(diff Diff, copied Name) []string
	// Alter has no statement if the server's table is to stay as it is. Only one may commit by itself, and none after it changes the table.
	Alter(Diff) []string
	// Rename has the effect of each move in turn. Only its last statement may commit by itself.
	Rename([]Move) []string
	// Unpartition notes each row's partition in an adopted table, and then merges them. Only its last statement may commit by itself.
	Unpartition(t *Table, partitions []*fairfeedv1.Partitioning_Partition) []string

	// CheckKey fails for a value that the server could not tell from another of its column.
	CheckKey(c *fairfeedv1.Column, v row.Value) error
	// AppendMatch appends the literal by which In and DeleteByKey find a value, or whatever may have been written in its place.
	AppendMatch(dst []byte, c *fairfeedv1.Column, v row.Value) []byte
	// AppendValue appends a default's literal. Like AppendRow, it fails for a value that the server can never hold.
	AppendValue(dst []byte, c *fairfeedv1.Column, v row.Value) ([]byte, error)
	// AppendRow takes the values of the columns that are not generated at the server.
	AppendRow(dst []byte, columns []*fairfeedv1.Column, values []row.Value) ([]byte, error)
	// Literal returns an expression that writes the value of a key's column as a literal.
	Literal(Column) string
	// In returns the condition that some columns match one of several tuples of literals.
	In(columns []Column, tuples [][]string, how Likeness) string
	// DeleteByKey returns a statement that deletes and locks only the rows whose keys are Identical to one of some tuples.
	// Each ends with its values for the table's Spellings.
	DeleteByKey(t *Table, tuples [][]string) string
	// Counted returns statements that run a DELETE, of which the last has a row if that has deleted any.
	Counted(statement string) []string
	// Upsert returns the statement that Write would run for some rows, or nothing if they need more than that.
	Upsert(t *Table, rows [][]byte) []string
	// LimitLockWaits returns a statement after which the session waits for no lock for over a second.
	LimitLockWaits() string
	// Digest returns an expression that makes 32 hex digits of a row's key. A widening does not change them.
	Digest(*Table) string
	// InsertNew returns an INSERT of those rows of a query that a table lacks.
	InsertNew(table, query string) string
}

// Move renames a table.
type Move struct{ From, To Name }

// Query returns each value as text, and NULL as "".
func Query(conn Scanner, query string) (rows [][]string, _ error) {
	err := conn.Scan(query, func(cells [][]byte) {
		texts := make([]string, len(cells))
		for i, cell := range cells {
			texts[i] = string(cell)
		}
		rows = append(rows, texts)
	})
	return rows, err
}

// execAll stops at the first error.
func execAll(conn Conn, statements ...string) error {
	for _, statement := range statements {
		if _, err := conn.Exec(statement); err != nil {
			return err
		}
	}
	return nil
}

// AppendEscaped puts a backslash and a letter in the place of each byte that has one in escapes.
func AppendEscaped(dst, text []byte, escapes *[256]byte) []byte {
	start := 0
	for i, b := range text {
		if escapes[b] != 0 {
			dst, start = append(append(dst, text[start:i]...), '\\', escapes[b]), i+1
		}
	}
	return append(dst, text[start:]...)
}
