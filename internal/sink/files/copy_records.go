package files

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"

	"github.com/parquet-go/jsonlite"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

var errNoRow = errors.New("it has something that is no row of this sink")

// openFile is one that is being read.
type openFile struct {
	*io.SectionReader
	close func()
}

// recordFormat reads one kind of file back. It belongs to one goroutine.
type recordFormat interface {
	// digest returns what read should give for a row of the store.
	digest(c *change.Change, table *fairfeedv1.Table, values []row.Value) uint64
	// read gives a table's rows the columns that tableOf has for them.
	read(file openFile, columnIDs map[string]int64, tableOf func([]byte) *fairfeedv1.Table, visit func(key []byte, r record)) error
}

func (f *files) newRecordFormat(source destination.Source) recordFormat {
	switch {
	case source.Tables && f.format == parquetFormat:
		return &tableParquet{columns: map[*fairfeedv1.Table][]readColumn{}}
	case source.Tables:
		return new(tableLines)
	case f.format == parquetFormat:
		return keyParquet{f.encoding}
	}
	return keyLines{f.encoding}
}

func eachLine(file io.Reader, visit func(line []byte) (ok bool)) error {
	lines := bufio.NewScanner(file)
	lines.Buffer(make([]byte, writeBytes), math.MaxInt)
	for number := 1; lines.Scan(); number++ {
		if !visit(lines.Bytes()) && lines.Err() == nil {
			return fmt.Errorf("%w, on line %d", errNoRow, number)
		}
	}
	return lines.Err()
}

type keyLines struct{ encoding.Options }

func (k keyLines) digest(c *change.Change, _ *fairfeedv1.Table, _ []row.Value) uint64 {
	var compact bytes.Buffer
	if k.Values == encoding.JSON && json.Compact(&compact, c.Value) == nil {
		return destination.Digest(compact.Bytes())
	}
	return destination.Digest(c.Value)
}

func (k keyLines) read(file openFile, _ map[string]int64, _ func([]byte) *fairfeedv1.Table, visit func([]byte, record)) error {
	return eachLine(file, func(line []byte) bool {
		c, ok := k.ReadJSON(line)
		visit(c.Key, record{rowVersion{commitTS: c.CommitTS}, destination.Digest(c.Value), c.Op == fairfeedv1.Change_DELETE})
		return ok
	})
}

type tableLines struct{ content []byte }

func (t *tableLines) digest(_ *change.Change, table *fairfeedv1.Table, values []row.Value) uint64 {
	t.content = t.content[:0]
	for i, c := range table.Columns {
		start := len(t.content)
		t.content = values[i].AppendJSON(t.content)
		t.endValue(c, start)
	}
	return destination.Digest(t.content)
}

func (t *tableLines) endValue(c *fairfeedv1.Column, start int) {
	t.content = append(t.content[:start+len(trimTime(c, t.content[start:]))], ',')
}

// trimTime drops a time's last zeros, and any quote after them, since its column can gain digits with no rewrite.
func trimTime(c *fairfeedv1.Column, text []byte) []byte {
	if c.Type != fairfeedv1.Column_DATETIME && c.Type != fairfeedv1.Column_TIMESTAMP && c.Type != fairfeedv1.Column_TIME {
		return text
	}
	if text = bytes.TrimSuffix(text, []byte(`"`)); bytes.IndexByte(text, '.') < 0 {
		return text
	}
	return bytes.TrimSuffix(bytes.TrimRight(text, "0"), []byte("."))
}

func (t *tableLines) read(file openFile, columnIDs map[string]int64, tableOf func([]byte) *fairfeedv1.Table, visit func([]byte, record)) error {
	byID, absent := map[int64]string{}, map[*fairfeedv1.Column]string{}
	return eachLine(file, func(text []byte) bool {
		line, err := jsonlite.Parse(string(text))
		if err != nil || line.Kind() != jsonlite.Object {
			return false
		}
		member := func(name string) string {
			if v := line.Lookup(name); v != nil && v.Kind() == jsonlite.String {
				return v.String()
			}
			return ""
		}
		key, keyErr := base64.StdEncoding.DecodeString(member("key"))
		commitTS, err := strconv.ParseUint(member("commit_ts"), 10, 64)
		values := line.Lookup("row")
		if keyErr != nil || err != nil || values == nil || values.Kind() != jsonlite.Object {
			return false
		}
		clear(byID)
		for name, value := range values.Object {
			byID[columnIDs[storedName(name)]] = value.JSON()
		}
		t.content = t.content[:0]
		for _, c := range tableOf(key).GetColumns() {
			if byID[c.Id] == "" && absent[c] == "" {
				_, v := row.Describe(c)
				absent[c] = string(v.AppendJSON(nil))
			}
			start := len(t.content)
			t.content = append(t.content, cmp.Or(byID[c.Id], absent[c])...)
			t.endValue(c, start)
		}
		visit(key, record{rowVersion{commitTS: commitTS}, destination.Digest(t.content), member("op") == "delete"})
		return true
	})
}
