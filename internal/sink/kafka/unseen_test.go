package kafka

import (
	"context"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// released is one of the sinks whose registers the program ef3b092d has written to testdata. Each has the table t of its own database.
type released struct {
	database string
	id       uint64
	table    int64
}

var (
	// releasedPlain had no snapshot, and releasedSkipped was also sought past deletes. releasedSought had a snapshot, and that seek.
	releasedPlain   = released{"plain", 471739970241866927, 4}
	releasedSkipped = released{"skipped", 471739970477764857, 8}
	releasedSought  = released{"sought", 471739970874471976, 16}
)

const (
	releasedStore = 2018328040258282817
	scanRemedy    = "seek with a snapshot"
)

func (r released) definition(id int64) *fairfeedv1.Table {
	table := newDefinition(id, "t")
	table.Database, table.Columns[0].Type = r.database, fairfeedv1.Column_INT
	return table
}

// restore makes the topic and its register, whose records get the new topic's name and id.
func (r released) restore(f fixture) {
	name, register := r.database+".t", f.register(r.database+".{table}")
	topic := &description{name: f.prefix + name}
	must(f, f.createTopic(name, 1, nil), f.createTopic(register, 1, map[string]string{"cleanup.policy": "compact"}))
	client := f.client()
	must(f, describe(f.Context(), client, topic))
	stored, err := os.ReadFile("testdata/register-ef3b092d.txt")
	must(f, err)
	for line := range strings.Lines(regexp.MustCompile(`"[\w+/]{22}=="`).ReplaceAllLiteralString(string(stored), `"`+topic.topicID.String()+`"`)) {
		line = strings.ReplaceAll(line, name, topic.name)
		if key, value, _ := strings.Cut(line, " "); strings.Contains(line, r.database) || r == releasedSkipped && strings.HasPrefix(key, rowsKind) {
			must(f, client.ProduceSync(f.Context(), &kgo.Record{Topic: f.prefix + register, Key: []byte(key), Value: []byte(value)}).FirstErr())
		}
	}
}

// open takes the catalog's remedy, which the sink empties if it has seen every row.
func (r released) open(f fixture, params string, remedy *string, amend ...func(*destination.Part)) *tableWriter {
	part := sinktest.Part(1)
	part.Tables, part.Name, part.ID = true, r.database, r.id
	part.Scope = func() destination.Scope { return destination.Scope{UnseenRemedy: *remedy} }
	part.NoteAllSeen = func(context.Context) error { *remedy = ""; return nil }
	for _, a := range amend {
		a(&part)
	}
	w := sinktest.Open(f, f.tableSink(r.database+".{table}?"+params), destination.Environment{StoreID: releasedStore}, part).(*tableWriter)
	w.Begin(8)
	return w
}

func TestAReleasedTopicWithNoSnapshotGoesOnAndAsksBeforeItsRowsGo(t *testing.T) {
	r := releasedPlain
	table := r.definition(r.table)
	define := func(c *fairfeedv1.TableChange) func(*tableWriter) error {
		return func(w *tableWriter) error {
			return w.Define(destination.Schema{TS: 9, Lead: true, Changes: []*fairfeedv1.TableChange{c}})
		}
	}
	for name, step := range map[string]func(*tableWriter) error{
		"a truncation":              define(&fairfeedv1.TableChange{Before: table, After: r.definition(99), Emptied: true}),
		"a column with a value":     define(&fairfeedv1.TableChange{Before: table, After: table, Emptied: true, Snapshot: true, Overwritten: true}),
		"a table with old rows":     define(&fairfeedv1.TableChange{After: newDefinition(99, "u"), Snapshot: true}),
		"a partition with old rows": define(&fairfeedv1.TableChange{Before: newDefinition(98, "u"), After: newDefinition(99, "u"), Snapshot: true}),
		"a removal":                 func(w *tableWriter) error { return w.list() },
		"a rescan": func(w *tableWriter) error {
			sinktest.Owe(&w.part, func() keys.Set { return keys.Set{row.Range(r.table)} })
			return w.list(table)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, remedy := newFixture(t), new(scanRemedy)
			r.restore(f)
			w := r.open(f, "", remedy)
			must(t, w.list(table), w.deliver(edit(r.table, 1, "", "\x01=a")))
			sinktest.Stops(t, step(w), scanRemedy)
			f.expectMessages("plain.t", "INSERT t 1=a")

			w = r.open(f, "", new(""))
			must(t, w.list(table), step(w))
		})
	}
}

func TestNoScanMakesUpForRowsThatTheStoreNoLongerHas(t *testing.T) {
	for name, test := range map[string]struct {
		released
		amend func(*destination.Part)
	}{
		"their deletes were skipped":     {releasedSkipped, withID(releasedSkipped.id)},
		"their subscription was deleted": {releasedPlain, withID(releasedPlain.id + 1)},
	} {
		t.Run(name, func(t *testing.T) {
			f, table := newFixture(t), test.definition(test.table)
			test.restore(f)
			w := test.open(f, "", new(""), test.amend)
			sinktest.Owe(&w.part, func() keys.Set { return keys.Set{keys.Everything} })
			sinktest.Stops(t, w.list(table), "new topics")

			w = test.open(f, "readers=events", new(""), test.amend)
			must(t, w.list(table), w.replace(table, nil))
		})
	}
}

func TestAReleasedTopicThatHadASnapshotIsAskedNothing(t *testing.T) {
	f, r, remedy := newFixture(t), releasedSought, new(scanRemedy)
	r.restore(f)
	w, table := r.open(f, "", remedy), r.definition(r.table)
	must(t, w.list(table), w.deliver(edit(r.table, 1, "", "\x01=a")), w.replace(table, nil))
	if f.expectMessages("sought.t", "INSERT t 1=a", "DELETE t 1=a"); *remedy != "" {
		t.Error("the catalog would still refuse a seek")
	}
}

func TestAClearAsksIfReadersWhoTakeNoNoticesMayHaveUnseenKeys(t *testing.T) {
	f := newFixture(t)
	unseen := func(part *destination.Part) {
		withScope(part, func(s *destination.Scope) { s.UnseenRemedy = scanRemedy })
	}
	w := f.begin(debezium, 8, unseen)
	must(t, deliver(w, "k=1"))
	sinktest.Stops(t, w.Clear(prefix("k"), 0), scanRemedy)
	f.expectOps("put")
}
