package view

import (
	"bytes"
	"compress/flate"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
)

var (
	lineages = flag.String("lineages", "testdata/ef3b092d.jsonl", "the file of lineages that release ef3b092d has made")
	lists    = flag.String("lists", "testdata/5f0f7990.jsonl", "the file of lists that release 5f0f7990 has made")
)

// releasedCase is a lineage or a list that a release made of a random history, with the last steps of that.
type releasedCase struct {
	Spec
	Steps []struct {
		TS      uint64
		Changes [][]byte
		// Sent is what shown gave in that release, by table id.
		Sent map[int64]string
		// Secret has the columns with a value that its model took for secret, each with "where" if a condition would withhold that.
		Secret map[int64][]string `json:",omitempty"`
	}
}

// shown returns the columns that are sent of a table, and "where" if it has a condition.
func shown(rules *Rules, table *fairfeedv1.Table) string {
	v := rules.of(table)
	if !v.sent {
		return ""
	}
	words := columnNames(rules.Narrowed(table))
	if len(v.conditions()) > 0 {
		words = append(words, "where")
	}
	return strings.Join(words, " ")
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// eachReleased plays the cases of a file, each with its steps and the last of them once more, as the end of a trail.
func eachReleased(t *testing.T, path string, play func(line int, c releasedCase, trail Trail)) {
	file := must(os.Open(path))
	defer file.Close()
	compared, sent := 0, 0
	for line, decoder := 1, json.NewDecoder(file); decoder.More(); line++ {
		var c releasedCase
		if err := decoder.Decode(&c); err != nil {
			t.Fatal(err)
		}
		steps := make([]Step, len(c.Steps))
		for i, step := range c.Steps {
			for _, encoded := range step.Changes {
				change := new(fairfeedv1.TableChange)
				steps[i].Changes = append(steps[i].Changes, must(change, proto.Unmarshal(encoded, change)))
			}
			steps[i].TS = step.TS
		}
		trail := TrailOf(append(steps, Step{TS: steps[len(steps)-1].TS})...)
		c.each(trail, func(_ uint64, _ *fairfeedv1.Table, want string) { compared, sent = compared+1, sent+min(len(want), 1) })
		play(line, c, trail)
	}
	if t.Logf("of %d tables, %d were sent", compared, sent); sent == 0 || sent == compared {
		t.Error("the cases show nothing")
	}
}

// each calls use with every table at every time, and what the release sent of it.
func (c releasedCase) each(trail Trail, use func(ts uint64, table *fairfeedv1.Table, want string)) {
	tables := make(map[int64]*fairfeedv1.Table)
	for i, released := range c.Steps {
		changes := trail[i]().Changes
		for _, change := range changes {
			delete(tables, change.Before.GetId())
		}
		for _, change := range changes {
			if change.After != nil {
				tables[change.After.Id] = change.After
			}
		}
		for id, table := range tables {
			use(released.TS, table, released.Sent[id])
		}
	}
}

func TestAMigratedLineageSendsWhatItsReleaseDid(t *testing.T) {
	eachReleased(t, *lineages, func(line int, c releasedCase, trail Trail) {
		c.List, c.Lineage = must(must(must(Parse(c.Spec)).Extend(trail)).Encode()), nil
		rules := must(Parse(c.Spec))
		c.each(trail, func(ts uint64, table *fairfeedv1.Table, want string) {
			if got := shown(rules.At(ts), table); got != want {
				t.Errorf("line %d: at %d, %s sends %q, and sent %q", line, ts, spell(nameOf(table)), got, want)
			}
		})
	})
}

// Before a list's first time, that release guessed. A replay may differ there, if it sends no secret and has a status for what it lacks.
func TestAListOfTheLastReleaseSendsWhatItDid(t *testing.T) {
	eachReleased(t, *lists, func(line int, c releasedCase, trail Trail) {
		stored := must(Parse(c.Spec))
		extended, spec := stored, c.Spec
		if !stored.Answers(trail[0]().TS) {
			extended = must(stored.Extend(trail))
		}
		if stored.AdmitsByOldRule() {
			spec.NewTables = filter.Append(spec.NewTables, filter.EveryTable)
		}
		resolved, err := must(Propose(spec)).Resolve(trail, Command{Former: extended, CheckedTS: stored.SettledTS()})
		if spec.List = resolved.List; err != nil || len(resolved.NewlySent)+len(resolved.LeftOut) > 0 {
			t.Errorf("line %d: its upgrade gives %q, %q and %v", line, resolved.NewlySent, resolved.LeftOut, err)
			return
		}
		upgraded, skipped := must(Parse(spec)), extended.Status(nil, nil).Skipped
		c.each(trail, func(ts uint64, table *fairfeedv1.Table, want string) {
			got, name := shown(extended.At(ts), table), spell(nameOf(table))
			isMissed := func(word string) bool {
				return !slices.Contains(strings.Fields(got), word) && word != "where" && max(skipped[name], skipped[name+"."+word]) <= ts
			}
			isLeaked := func(secret string) bool {
				column, isTested := strings.CutSuffix(secret, " where")
				return slices.Contains(strings.Fields(got), column) && (!isTested || !strings.HasSuffix(got, "where"))
			}
			leaks := slices.ContainsFunc(c.Steps[ts-c.Steps[0].TS].Secret[table.Id], isLeaked)
			if got != want && (stored.Answers(ts) || leaks || slices.ContainsFunc(strings.Fields(want), isMissed)) {
				t.Errorf("line %d: at %d, %s sends %q, and sent %q", line, ts, name, got, want)
			}
			if later := shown(upgraded.At(ts), table); later != got {
				t.Errorf("line %d: at %d, %s sends %q after the upgrade, and %q before", line, ts, name, later, got)
			}
		})
	})
}

func TestAReplayBeforeAReleasedListHasTheDroppedColumnsOfAWholeTable(t *testing.T) {
	spec, listed := specOf("||!shop.cards"), &catalogv1.ListedTable{Name: joinName("shop", "t"), Listed: true, Id: 1}
	spec.List = must(compress(nil, &catalogv1.AllowList{SinceTs: 3, Ts: 3, Tables: []*catalogv1.ListedTable{listed}}))
	if sent, _ := sentAt(must(Parse(spec)), stepsOf("> 1 t a b; 1 t a b > 1 t a"), 1); sent != "t(a b)" {
		t.Errorf("it sends %s", sent)
	}
}

func withLineage(spec Spec, lineage *catalogv1.Lineage) *Rules {
	var encoded bytes.Buffer
	compressor := must(flate.NewWriter(&encoded, flate.BestSpeed))
	must(compressor.Write(must(proto.Marshal(lineage))))
	spec.Lineage = must(&encoded, compressor.Close()).Bytes()
	return must(Parse(spec))
}

func TestALineageSettlesNoDDLThatItHasOnlyTraced(t *testing.T) {
	if ts := withLineage(specOf("shop.t: !b"), &catalogv1.Lineage{RulesTs: 3, TracedTs: 9}).SettledTS(); ts != 3 {
		t.Errorf("it has settled those up to %d", ts)
	}
}

func TestALineageOfTooManyTablesTakesItsRemedy(t *testing.T) {
	t.Parallel()
	step := Step{TS: 1}
	for id := range 30_000 {
		step.Changes = append(step.Changes, &fairfeedv1.TableChange{After: tableOf(fmt.Sprintf("%d t%x a", id+1, sha256.Sum256(fmt.Append(nil, id))))})
	}
	former := must(withLineage(specOf("||!shop.cards"), &catalogv1.Lineage{RulesTs: 1}).Extend(TrailOf(step, Step{TS: 1})))
	if _, err := former.Encode(); err == nil || !strings.Contains(err.Error(), "--new-tables") {
		t.Errorf("storing its list gives %v", err)
	}
	rules, err := resolve(specOf("||!shop.cards|shop.*"), Command{Former: former, CheckedTS: 1}, step, Step{TS: 2})
	if err != nil || !rules.At(1).Sends(step.Changes[0].After) {
		t.Errorf("after the remedy it sends nothing (error: %v)", err)
	}
}
