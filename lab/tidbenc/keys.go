package tidbenc

import "strconv"

// AppendTablePrefix writes what begins every key of a table, or of a partition.
func AppendTablePrefix(b []byte, id int64) []byte { return appendOrderedInt(append(b, 't'), id) }

// AppendRecordPrefix writes what comes before the handle in a row's key.
func AppendRecordPrefix(b []byte, id int64) []byte { return append(AppendTablePrefix(b, id), "_r"...) }

// AppendIntHandle writes the handle of a row with an integer primary key or a hidden row id.
func AppendIntHandle(b []byte, handle int64) []byte { return appendOrderedInt(b, handle) }

func plainKey(name string) []byte {
	return be.AppendUint64(appendOrderedBytes([]byte("m"), name), 's')
}

func fieldKey(name, field string) []byte {
	return appendOrderedBytes(be.AppendUint64(appendOrderedBytes([]byte("m"), name), 'h'), field)
}

func numbered(kind string, n int64) string { return kind + ":" + strconv.FormatInt(n, 10) }

// DatabaseKey holds a Database.
func DatabaseKey(database int64) []byte { return fieldKey("DBs", numbered("DB", database)) }

// TableKey holds a Table.
func TableKey(database, table int64) []byte {
	return fieldKey(numbered("DB", database), numbered("Table", table))
}

// RowIDKey holds the last row id that has been reserved for a table, as decimal text.
func RowIDKey(database, table int64) []byte {
	return fieldKey(numbered("DB", database), numbered("TID", table))
}

// NextGlobalIDKey holds, despite its name, the last id given to a database, table, partition or job, as decimal text.
func NextGlobalIDKey() []byte { return plainKey("NextGlobalID") }

// SchemaVersionKey holds the number of steps that all DDL has taken, as decimal text.
func SchemaVersionKey() []byte { return plainKey("SchemaVersionKey") }

// DiffKey holds JSON that says which table a step changed.
func DiffKey(version int64) []byte { return plainKey(numbered("Diff", version)) }

// JobHistoryKey holds a finished DDL job, as JSON.
func JobHistoryKey(job int64) []byte {
	return fieldKey("DDLJobHistory", string(be.AppendUint64(nil, uint64(job))))
}
