package view

import (
	"bytes"
	"compress/flate"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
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
		c.List, c.Lineage = must(must(must(Parse(c.Spec)).Extend(TrailOf(append(steps, Step{TS: steps[len(steps)-1].TS})...))).Encode()), nil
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
				if got != want {
					t.Errorf("line %d: at %d, %s sends %q, and sent %q", line, step.TS, spell(nameOf(table)), got, want)
				}
			}
		}
	}
	if t.Logf("of %d tables, %d were not sent", compared, withheld); withheld == 0 || withheld == compared {
		t.Error("the cases show nothing")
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
