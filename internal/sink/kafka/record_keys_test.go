package kafka

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

const (
	jsonKeys    = "protocol=debezium&key-format=json"
	withSchemas = debezium + "&schemas=true"
)

// fromEarlierRelease gives a part an identity that does not say how keys are written.
func fromEarlierRelease(part *destination.Part) { part.Identity.Place = "a topic" }

func withScope(part *destination.Part, edit func(*destination.Scope)) {
	scope := part.Scope()
	edit(&scope)
	part.Scope = func() destination.Scope { return scope }
}

func named(name, followed string) func(*destination.Part) {
	return func(part *destination.Part) {
		part.Name, part.ID = name, uint64(len(name))
		withScope(part, func(s *destination.Scope) { s.Followed = prefix(followed).Ranges })
	}
}

func TestAClearDeletesAPredecessorsRowsWithSchemas(t *testing.T) {
	f := newFixture(t)
	must(t, deliver(f.begin(withSchemas, 80, named("first", "k")), "k1=1", "k2=1"))
	records := f.records()
	kept := records[slices.IndexFunc(records, func(record *kgo.Record) bool { return strings.Contains(string(record.Key), "k2") })].Key
	// A neighbour buries those rows, and its name must not be taken for theirs.
	must(t, deliver(f.begin(withSchemas, 81, named("neighbour", "n")), slices.Repeat([]string{"n=1"}, 2*searchOffsets)...))
	w := f.begin(withSchemas, 90, named("successor-2", "k"))
	must(t, w.Clear(prefix("k"), 0), deliver(w, "k2=2"))
	must(t, f.begin(withSchemas, 91, named("neighbour", "n")).Clear(prefix("n"), 0))
	f.expectRows(string(kept))
}

func TestAClearDeletesTheRowsOfTwoPredecessorsWithSchemas(t *testing.T) {
	f := newFixture(t)
	must(t, deliver(f.begin(withSchemas, 70, named("neighbour", "n")), "n=1"))
	kept := f.records()[0].Key
	must(t, deliver(f.begin(withSchemas, 80, named("first", "k1")), "k1=1"), deliver(f.begin(withSchemas, 81, named("second", "k2")), "k2=1"))
	for range 2 {
		must(t, f.begin(withSchemas, 90, named("successor-2", "k")).Clear(keys.Share{Ranges: keys.Set{keys.Everything}}, 0))
	}
	f.expectRows(string(kept))
	// Each has its envelope and its tombstone.
	f.expectOps("put", "put", "put", deleteOp, deleteOp, deleteOp, deleteOp)
}

func TestAnHeirWithNoSnapshotStopsAtRowsUnderTwoNames(t *testing.T) {
	f := newFixture(t)
	must(t, deliver(f.begin(withSchemas, 80, named("first", "k1")), "k1=1"))
	must(t, deliver(f.begin(withSchemas, 81, named("second", "k2")), slices.Repeat([]string{"k2=1"}, 2*searchOffsets)...))
	heir := func(followed string) destination.Part {
		part := sinktest.Part(1)
		named("successor-2", followed)(&part)
		withScope(&part, func(s *destination.Scope) { s.Skipped = true })
		return part
	}
	_, err := f.sink(withSchemas).Open(t.Context(), noEnv, heir("k"))
	sinktest.Stops(t, err, "seek with a snapshot")
	for followed, name := range map[string]string{"k1": "first", "k2": "second", "n": ""} {
		if got := sinktest.Open(t, f.sink(withSchemas), noEnv, heir(followed)).Identity().SchemaName; got != name {
			t.Errorf("the heir of %s has the name %q, want %q", followed, got, name)
		}
	}
}

func TestKeysAddedWithNoScanStopAtRowsUnderAnotherName(t *testing.T) {
	f := newFixture(t)
	must(t, deliver(f.begin(withSchemas, 80, named("first", "k1")), "k1=1"))
	must(t, deliver(f.begin(withSchemas, 81, named("second", "k2")), "k2/gone=1", "k2/live=1", "k2/gone"))
	var taken keys.Set
	w := f.begin(withSchemas, 90, named("first", "k1"), func(part *destination.Part) {
		part.TakenUnscanned = func(context.Context) (keys.Set, error) { return taken, nil }
	})
	taken = prefix("k1").Ranges.Union(prefix("k2/gone").Ranges)
	w.Begin(91)
	must(t, deliver(w, "k2/gone=2"))
	before := f.ops()
	taken = prefix("k2/").Ranges
	w.Begin(92)
	sinktest.Stops(t, w.Flush(nowhere), "seek with a snapshot")
	sinktest.Stops(t, deliver(w, "k2/live"), "seek with a snapshot")
	w.Close()
	f.expectOps(before...)
}

func TestKeysInJSONThatDifferOnlyInSpaces(t *testing.T) {
	f := newFixture(t)
	must(t, deliver(f.begin(jsonKeys, 8), `[1,2]=1`))
	must(t, deliver(f.begin(debezium, 8, named("neighbour", "n")), "n=1"))
	must(t, deliver(f.begin(jsonKeys, 9, named("successor-2", "[")), `[1, 2]=2`, `[1,  2]=3`, `[1,  2]`))
	f.expectRows(`{"key":[1,2]}`, `{"key":[1, 2]}`, `{"key":"n"}`)
}

func TestASinkThatIsNewToAnEarlierReleasesTopicLeavesKeysInJSONAsTheyAre(t *testing.T) {
	for _, earlier := range []string{`[1,2]`, `[1, 2]`} {
		t.Run(earlier, func(t *testing.T) {
			f := newFixture(t)
			must(t, f.createTopic("orders", 3, nil), deliver(f.begin(jsonKeys, 8, fromEarlierRelease), earlier+"=1"))
			must(t, deliver(f.begin(jsonKeys, 9, withID(9)), `[3, 4]=1`))
			f.expectRows(`{"key":[1,2]}`, `{"key":[3,4]}`)
		})
	}
}

// The deleted rows are the later ones, and outgrow the memory.
func TestAnHeirWithNoSnapshotGoesPastDeletedRowsOfAnotherName(t *testing.T) {
	f := newFixture(t)
	must(t, deliver(f.begin(withSchemas, 80, named("first", "k1")), "k1=1"))
	must(t, deliver(f.begin(withSchemas, 81, named("second", "k2")), slices.Concat(numbered("k2/%d=1", 500), numbered("k2/%d", 500))...))
	for followed, name := range map[string]string{"k": "first", "k2": "second"} {
		part, sink := sinktest.Part(1), f.sink(withSchemas)
		named("successor-2", followed)(&part)
		withScope(&part, func(s *destination.Scope) { s.Skipped = true })
		sink.(*kafka).tallyBytes = 32 << 10
		if got := sinktest.Open(t, sink, noEnv, part).Identity().SchemaName; got != name {
			t.Errorf("the heir of %s has the name %q, want %q", followed, got, name)
		}
	}
}
