package view

import (
	"encoding/json"
	"flag"
	"os"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

var lineages = flag.String("lineages", "testdata/ef3b092d.jsonl", "the file of lineages that release ef3b092d has made")

// releasedCase is a lineage that the release made of a random history, with the last steps of that.
type releasedCase struct {
	Spec
	Steps []struct {
		TS      uint64
		Changes [][]byte
		// Sent is what shown gave in that release, by table id.
		Sent map[int64]string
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

func TestAMigratedLineageSendsWhatItsReleaseDid(t *testing.T) {
	file := must(os.Open(*lineages))
	defer file.Close()
	compared, withheld := 0, 0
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
		c.List, c.Lineage = must(must(Parse(c.Spec)).Extend(TrailOf(append(steps, Step{TS: steps[len(steps)-1].TS})...))), nil
		rules, tables := must(Parse(c.Spec)), make(map[int64]*fairfeedv1.Table)
		for i, step := range steps {
			for _, change := range step.Changes {
				delete(tables, change.Before.GetId())
			}
			for _, change := range step.Changes {
				if change.After != nil {
					tables[change.After.Id] = change.After
				}
			}
			for id, table := range tables {
				got, want := shown(rules.At(step.TS), table), c.Steps[i].Sent[id]
				if compared++; want == "" {
					withheld++
				}
				// A tool's table is no longer sent unnamed, and has its original's terms.
				isLess := within(strings.Fields(got), strings.Fields(want)) && (got == "" || strings.HasSuffix(got, "where") == strings.HasSuffix(want, "where"))
				if got != want && (!isLess || !isToolsTable(nameOf(table))) {
					t.Errorf("line %d: at %d, %s sends %q, and sent %q", line, step.TS, spell(nameOf(table)), got, want)
				}
			}
		}
	}
	if t.Logf("of %d tables, %d were not sent", compared, withheld); withheld == 0 || withheld == compared {
		t.Error("the cases show nothing")
	}
}
