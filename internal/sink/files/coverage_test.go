package files

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// lake is a place that each step gives one marker, of a writer of its own.
type lake struct {
	fixture
	epoch, session uint64
	parts          int
	skipped        bool
}

// mark takes rows, and the words "clear", "clear-a" and "watermark".
func (l *lake) mark(number int, words ...string) {
	l.session++
	part, checkpoint, followed := sinktest.Part(l.session), at("1"), keys.Set{{Start: "a", End: "z"}}
	part.Number, part.Count = number, l.parts
	territory := keys.Share{HashedRanges: keys.Set{keys.Everything}, Part: uint32(number), Parts: uint32(l.parts)}
	part.Scope = func() destination.Scope {
		return destination.Scope{Territory: territory, Followed: followed, Skipped: l.skipped}
	}
	w := sinktest.Open(l, l.sink, l.env, part)
	w.Begin(l.epoch)
	for _, word := range words {
		switch word {
		case "clear":
			must(l, w.Clear(territory.Intersect(followed), 0))
		case "clear-a":
			must(l, w.Clear(territory.Intersect(keys.Set{{Start: "a", End: "b"}}), 5))
		case "watermark":
			checkpoint.Watermark = l.session << 40
		default:
			must(l, w.Write(sinktest.Changes(word)))
		}
	}
	must(l, w.Flush(checkpoint))
}

func (l *lake) change(parts int) { l.epoch, l.parts = l.epoch+1, parts }

func (l *lake) find(part, sequence int, ending string) []string {
	paths, err := filepath.Glob(fmt.Sprintf("%s/orders/%s%s", l.env.FileDir, chain{part: part}.stem(uint64(sequence)), ending))
	if must(l, err); len(paths) == 0 {
		l.Fatalf("marker %d of part %d has no %s", sequence, part, ending)
	}
	return paths
}

func (l *lake) lose(part, sequence int, ending string) {
	for _, path := range l.find(part, sequence, ending) {
		must(l, os.Remove(path))
	}
}

func (l *lake) edit(part, sequence int, replacements ...string) {
	path := l.find(part, sequence, ".json")[0]
	text, err := os.ReadFile(path)
	must(l, err, os.WriteFile(path, []byte(strings.NewReplacer(replacements...).Replace(string(text))), 0o600))
}

func TestDuckDBGivesEveryRowOrAnError(t *testing.T) {
	for name, c := range map[string]struct {
		then        func(*lake)
		rows, fails string
	}{
		"nothing":                {then: func(*lake) {}, rows: "a b d e"},
		"an empty marker":        {then: func(l *lake) { l.mark(0) }, rows: "a b d e"},
		"the oldest are deleted": {then: func(l *lake) { l.lose(1, 1, "*") }, fails: "marker 1 of part 1 is missing"},
		"a gap":                  {then: func(l *lake) { l.mark(0, "watermark"); l.lose(0, 2, ".json") }, fails: "marker 2 of part 0 is missing"},
		"a missing file":         {then: func(l *lake) { l.lose(1, 2, "*.parquet") }, fails: "No files found"},
		"a damaged marker":       {then: func(l *lake) { l.edit(1, 2, "}\n", "") }, fails: "JSON"},
		"a marker of no bytes":   {then: func(l *lake) { must(l, os.Truncate(l.find(1, 2, ".json")[0], 0)) }, fails: "no bytes"},
		"a missing part":         {then: func(l *lake) { l.lose(1, 1, "*"); l.lose(1, 2, "*") }, fails: "part 1 has no watermark"},
		"a part behind a change": {then: func(l *lake) { l.change(2); l.mark(0, "watermark") }, fails: "part 1 has no watermark"},
		"a part yet to begin":    {then: func(l *lake) { l.change(3); l.mark(0, "watermark"); l.mark(1, "watermark") }, fails: "part 2 has no watermark"},
		"a scan of added keys":   {then: func(l *lake) { l.change(2); l.mark(0, "f=1"); l.mark(1, "watermark") }, fails: "part 0 has no watermark"},
		"a rescan":               {then: func(l *lake) { l.mark(1, "clear-a") }, fails: "part 1 has no watermark"},
		"a rescan that is over":  {then: func(l *lake) { l.mark(1, "clear-a"); l.mark(1, "watermark") }, rows: "b d e"},
		"an ended part":          {then: func(l *lake) { l.change(1); l.mark(0, "watermark") }, rows: "a b d e"},
		"an ended part is lost": {fails: "marker 2 of part 1 is missing", then: func(l *lake) {
			l.change(1)
			l.mark(0, "watermark")
			l.lose(1, 1, "*")
			l.lose(1, 2, "*")
		}},
		"skipped changes": {fails: "has skipped", then: func(l *lake) {
			l.skipped = true
			l.change(1)
			l.mark(0, "watermark")
		}},
		"deleted before a rescan of some keys": {fails: "marker 1 of part 0 is missing", then: func(l *lake) {
			l.change(2)
			l.mark(0, "clear-a", "watermark")
			l.mark(1, "clear", "watermark")
			l.lose(0, 1, "*")
		}},
		"a change in the midst of a snapshot's clears": {rows: "a d", then: func(l *lake) {
			l.change(2)
			l.mark(0, "clear", "d=2")
			l.change(2)
			l.mark(0, "watermark")
			l.mark(1, "clear", "a=2", "watermark")
			l.expectFromDuckDB("SELECT DISTINCT first_needed FROM markers", "1")
		}},
		"deleted before a new snapshot": {rows: "a c", then: func(l *lake) {
			l.change(1)
			l.mark(0, "clear", "a=2")
			l.mark(0, "c=2", "watermark")
			l.change(1)
			l.mark(0, "watermark")
			l.lose(0, 1, "*.parquet")
			l.lose(0, 2, "*")
			l.lose(1, 2, "*")
		}},
		"a backup's marker in the place of the sink's": {fails: "marker 2 of part 0 is not the one", then: func(l *lake) {
			l.mark(0, "watermark")
			l.edit(0, 2, `"session":2`, `"session":1`)
		}},
		"the sink's marker in the place of a backup's": {fails: "marker 3 of part 0 is not the one", then: func(l *lake) {
			l.mark(0)
			l.mark(0, "watermark")
			l.edit(0, 3, `"session":5,"time"`, `"session":9,"trial_since":9,"time"`, `"session":5`, `"session":9`)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := &lake{fixture: parquetFixture(t, "key-format=text"), epoch: 1 << 40, parts: 2}
			l.mark(0, "d=1")
			l.mark(0, "e=1", "watermark")
			l.mark(1, "a=1", "watermark")
			l.mark(1, "b=1", "watermark")
			c.then(l)
			if c.fails == "" {
				l.expectFromDuckDB("SELECT key FROM rows ORDER BY key", c.rows)
				return
			}
			if got, err := l.duckDB("SELECT 'count' || count(*) FROM rows WHERE key = 'absent'"); err == nil || !strings.Contains(got, c.fails) || strings.Contains(got, "count0") {
				t.Errorf("DuckDB gives %q and %v, want an error that says %q", got, err, c.fails)
			}
		})
	}
}
